#pragma once

// A prototype of two layouts in which merges move only keys. Trees hold addresses, and values lie
// in files of their own. It has no checkpoints, splits, catch-up or repair, and one thread runs it.

#include <deque>
#include <map>

#include "io/disk.h"
#include "store/record.h"
#include "store/tree.h"

namespace weir::store {

class ValueStore {
 public:
  enum class Mode : uint8_t {
    kAtFlush,    // Each flush writes its values, in key order, to a file of its tree.
    kInJournal,  // All trees' writes go to one log as they arrive, and values stay there.
  };
  using Rows = std::vector<std::pair<std::string, std::string>>;

  struct Counts {
    uint64_t first_bytes = 0;  // Of the files that values were first written to.
    uint64_t moved_bytes = 0;
    uint64_t collection_read_bytes = 0;
    uint64_t read_count = 0;  // For users.
    uint64_t disk_bytes = 0;
  };

  ValueStore(io::Disk& disk, pool::Arena& arena, Mode mode, size_t file_size)
      : disk_(disk), arena_(arena), mode_(mode), file_size_(file_size) {}

  // Versions never fall, over all trees.
  void Write(Tree& tree, std::string_view key, std::optional<std::string_view> value,
             Position version);
  void Retain(const Retention& retention);
  // Comes before each flush of the tree.
  void BeforeFlush(Tree& tree);
  // Moves the live values out of the files with the most garbage, until `bytes` can be freed.
  void Collect(uint64_t bytes);

  std::optional<std::string> Get(Tree& tree, std::string_view key, Position at);
  Rows Scan(Tree& tree, const PageQuery& query);

  const Counts& counts() const { return counts_; }

 private:
  struct Address {
    uint32_t file;
    uint32_t offset;
    uint32_t size;  // Without the checksum that follows.

    auto operator<=>(const Address&) const = default;
  };

  struct ValueFile {
    std::unique_ptr<io::File> file;  // Null while it is being filled.
    std::string filling;
    uint64_t size = 0;
    // Reads from this position on do not need it.
    std::optional<Position> emptied_at;
  };

  // A file that is being filled, and the count that it adds to.
  struct Stream {
    uint64_t& written_bytes;
    std::optional<uint32_t> file;
  };

  Address Append(Stream& stream, size_t header_size, std::string_view value);
  void Close(Stream& stream);
  std::string_view Keep(std::string_view bytes);
  void Insert(Tree& tree, std::string_view key, std::optional<std::string_view> stored);
  void Insert(Tree& tree, std::string_view key, const Address& address);
  std::string Read(uint32_t file, uint64_t begin, uint64_t end);
  void Resolve(std::span<std::string*> stored);
  void RemoveEmptied();

  io::Disk& disk_;
  pool::Arena& arena_;
  const Mode mode_;
  const size_t file_size_;
  Counts counts_;
  Stream first_{counts_.first_bytes};
  Stream moved_{counts_.moved_bytes};
  std::map<uint32_t, ValueFile> files_;
  uint32_t next_file_ = 0;
  std::vector<Tree*> trees_;
  // What has been written to each tree since its last flush.
  std::map<Tree*, std::vector<Record>> unflushed_;
  Retention retention_;
  Position version_ = 0;
  pool::Block block_;
  size_t block_used_ = 0;
};

}  // namespace weir::store
