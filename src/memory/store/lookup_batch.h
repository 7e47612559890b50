#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "memory/store/file_set.h"
#include "memory/store/scan/dead_spans.h"

namespace weir::store {

class Memtables;

// A tree at one moment, but for its memtables. It needs no lock.
struct LookupSources {
  Lookup Shown(const Record& record) const {
    return timeline->Hides(record, at) ? Lookup{} : Lookup{record.value, record.deadline};
  }
  // Ends a search of the files. The value lasts as long as the reader's block.
  Lookup Find(RunSearch& search, std::string_view key, BlockReader& reader) const;

  std::shared_ptr<const FileSet> files;
  TimelinePtr timeline;
  std::shared_ptr<ScanReports> reports;
  Position at = kNewest;
};

// Lookups, of any trees, that take their cache misses side by side.
//
// Add() some keys, and give the batch to their Tree::Get(), which answers what its memtables hold.
// The others go on in the files as they were then, and Finish() answers those.
class LookupBatch {
 public:
  static constexpr size_t kSizeMax = 64;

  // The value lasts until it returns. It must not use the batch or the tree, but for key().
  using Answer = absl::FunctionRef<void(size_t number, Lookup& found)>;

  // Returns the lookup's number, which is below kSizeMax. The key is copied.
  size_t Add(std::string_view key);
  size_t added_count() const { return size_ - begun_count_; }
  bool full() const { return size_ == kSizeMax; }
  std::string_view key(size_t number) const { return items_[number].key; }

  // For a tree, with the keys that were added since the last such call.
  void Begin(Memtables& memtables, LookupSources sources, Answer answer);
  // Leaves the batch empty.
  void Finish(Answer answer);

 private:
  struct Item {
    std::string key;
    uint64_t hash = 0;
    size_t source = 0;
    std::optional<RunSearch> search;
  };
  // Of some items.
  struct Numbers {
    void Add(size_t number) { all[count++] = static_cast<uint8_t>(number); }
    const uint8_t* begin() const { return all.data(); }
    const uint8_t* end() const { return all.data() + count; }

    size_t count = 0;
    std::array<uint8_t, kSizeMax> all = {};
  };

  std::vector<LookupSources> sources_;  // They outlast the searches' pins.
  std::array<Item, kSizeMax> items_;
  size_t size_ = 0;
  size_t begun_count_ = 0;
  Numbers in_files_;
  BlockReader reader_{Access::kResident};
};

}  // namespace weir::store
