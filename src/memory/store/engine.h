#pragma once

#include <functional>

#include "common/io/disk/disk.h"
#include "common/io/loop/executor.h"
#include "memory/store/tree.h"

namespace weir::store {

// From this level on, a node may store packed chunks.
inline constexpr uint32_t kPackingLevel = 4;

// What a replica has on disk: files, and the caller's note on where they stand in the log.
struct Checkpoint {
  std::shared_ptr<const FileSet> files;
  std::string note;
};

// Receives another node's FileSet. Its calls block. Dropping it unfinished discards its files.
class Import {
 public:
  struct Piece {
    uint64_t file = 0;
    uint64_t offset = 0;
    uint64_t size = 0;   // At most 1 MiB.
    bool as_is = false;  // Not verified, and with zeros for what cannot be read.
  };

  virtual ~Import() = default;
  // The piece to get from the source's ReadPiece() next; nothing once all have been added.
  std::optional<Piece> Next() const { return Ahead(0); }
  // The one that comes so many after it.
  virtual std::optional<Piece> Ahead(size_t count) const = 0;
  // What it has yet to copy.
  virtual uint64_t missing_bytes() const = 0;
  // Before any piece is added. Takes what an unfinished import of this engine has copied of the
  // same files, after which that one can only be dropped. It does not block.
  virtual void Inherit(Import& earlier) = 0;
  virtual absl::Status Add(std::string_view bytes) = 0;
  // Every checksum has been verified when this succeeds, and only files taken as is may have
  // failed.
  virtual absl::StatusOr<std::shared_ptr<const FileSet>> Finish() = 0;
};

// The sorted files and checkpoints of one memory node, and the part of them held in memory.
// Thread-safe. It must outlive all that it hands out. A file is removed, in the background, once no
// saved checkpoint names it and nothing pins it.
class Engine {
 public:
  struct Options {
    // Merges cut their output into files of about this size, unpacked.
    size_t file_size = 64 * kMiB;
    // Flushes wait at this many. A tree whose reads pay much for each run keeps far fewer.
    size_t run_count_max = 192;
    // Asked for each new file, on any thread: whether its chunks may be compressed.
    std::function<bool()> may_pack = [] { return false; };
    // Runs, on any thread, when a file is first found damaged.
    std::function<void()> on_damage = [] {};
    // These ranges have had checkpoints, so they are lost if they have none.
    std::vector<RangeId> expected;
    // Otherwise Open() leaves that to a call of Tidy().
    bool tidies = true;
    // For a checkpoint that is lost for its files' sake, as a later start may find it usable. An
    // error fails Open().
    std::function<absl::Status(RangeId, std::string_view note, const Bounds&)> check_note;
  };

  struct Recovered {
    RangeId range = 0;
    Checkpoint checkpoint;
  };

  struct Scrubbed {
    uint64_t bytes = 0;
    std::optional<RangeId> checkpoint;  // Whose it read, if not a piece of a file.
    bool checkpoint_damaged = false;    // Saving it again mends it.
  };

  // Blocks. Loads every checkpoint, and tidies the folder. A file that is missing or has
  // lost its metadata stays in its set, as a damaged one. An unknown format is an error.
  static absl::StatusOr<std::unique_ptr<Engine>> Open(io::Disk& disk, pool::Arena& arena,
                                                      io::Executor& background,
                                                      const Options& options,
                                                      std::vector<Recovered>& recovered);
  virtual ~Engine() = default;

  // Blocks. Makes both copies of each checkpoint the same, and removes the files that none names.
  // That destroys the newer data if a checkpoint is an old one. Before any other change.
  virtual absl::Status Tidy() = 0;

  // The ranges whose checkpoints could not be loaded. Their files cannot be told from strays, so
  // none of those is removed until each of these ranges has been saved again.
  virtual std::vector<RangeId> LostRanges() = 0;

  // The seed varies the moments at which the replicas of one range want to merge.
  virtual std::unique_ptr<Tree> NewTree(const Bounds& bounds, uint64_t seed) = 0;
  virtual std::unique_ptr<Tree> OpenTree(std::shared_ptr<const FileSet> files, uint64_t seed) = 0;

  // Blocks. Atomically replaces the range's checkpoint. One call at a time for each range.
  virtual absl::Status Save(RangeId range, const Checkpoint& checkpoint) = 0;
  // Likewise, for one that names no files. A crash may bring it back.
  virtual absl::Status Remove(RangeId range) = 0;

  // The listing from which another node can import the set.
  virtual std::string Describe(const FileSet& files) const = 0;
  // The ids of the set's files that have been found damaged.
  virtual std::vector<uint64_t> DamagedFiles(const FileSet& files) const = 0;
  // Blocks. The bytes are verified, unless they are wanted as is.
  virtual absl::StatusOr<std::string> ReadPiece(const FileSet& files,
                                                const Import::Piece& piece) = 0;
  // Files that an earlier import has put in `held` are not copied again. Those whose ids are in
  // `as_is` come with their damage, so that the same reads fail here as at the source.
  virtual absl::StatusOr<std::unique_ptr<Import>> BeginImport(
      std::string_view listing, const FileSet* held = nullptr,
      std::span<const uint64_t> as_is = {}) = 0;

  // Blocks; one call at a time. Verifies, on the disk, the next checkpoint or the next MiB of the
  // files that they name, round and round. After a restart it goes on from the last saved place.
  virtual Scrubbed ScrubNext(bool save_place) = 0;

  // Blocks. Whether both copies of the range's checkpoint can be read from the disk.
  virtual bool HasSoundCheckpoint(RangeId range) = 0;

  // Of sorted files, unfinished ones and those that wait to be removed too.
  virtual uint64_t disk_bytes() const = 0;
  // About what the indexes of memtables take, outside the arena.
  virtual uint64_t memtable_heap_bytes() const = 0;
};

}  // namespace weir::store
