#include "memory/store/scan/page_reader.h"

#include <absl/container/inlined_vector.h>

#include <forward_list>

#include "common/base/check.h"
#include "common/base/hash.h"
#include "common/base/rows.h"
#include "memory/store/merge/heap.h"
#include "memory/store/scan/memtable_walk.h"
#include "memory/store/scan/run_cursor.h"
#include "weir/types.h"

namespace weir::store {
namespace {

// What passing an entry counts as beyond its key, so that short dead keys end a page too.
constexpr size_t kPassedSize = 32;
constexpr uint64_t kDeadCountIgnored = 64;
constexpr size_t kShortPageSize = 24 * kKiB;

// The hash of the group that all keys of the interval are in, if they are.
std::optional<uint64_t> SoleGroup(const Bounds& interval) {
  const std::string_view start = interval.start;
  const std::string_view end = interval.end;
  if (start.find('}', start.find('{')) == std::string_view::npos) return std::nullopt;
  const std::string_view group = GroupOf(start);
  const bool ends_after_group = end.size() == group.size() && end.back() == '}' + 1 &&
                                end.starts_with(group.substr(0, group.size() - 1));
  return end.starts_with(group) || ends_after_group ? std::optional(Hash(group)) : std::nullopt;
}

// The run's files that overlap the interval.
std::span<const FilePtr> FilesIn(const Run& run, const Bounds& interval) {
  const auto first = std::ranges::partition_point(
      run.files(), [&](const FilePtr& file) { return file->last_key() < interval.start; });
  return {first, std::partition_point(first, run.files().end(), [&](const FilePtr& file) {
            return interval.end.empty() || file->first_key() < interval.end;
          })};
}

// One attempt at a page.
class PageBuilder {
 public:
  PageBuilder(const ScanInputs& inputs, const PageQuery& query, Access access)
      : inputs_(inputs), query_(query), scan_{SoleGroup(query.interval), access} {}

  absl::StatusOr<Page> Build() {
    WEIR_TRY(StartWalks());
    while (HasKey()) {
      WEIR_TRY(TakeKey());
      if (row_count_ >= query_.row_count_max || bytes_ >= query_.bytes_max) break;
    }
    if (hidden_ == query_.interval && !inputs_.leapt) return damage_;
    page_.rest = hidden_;
    if (HasKey()) {
      page_.rest = query_.reverse ? Bounds{query_.interval.start, key_}
                                  : Bounds{std::string(heap_.front().key), query_.interval.end};
    }
    if (dead_count_ > kDeadCountIgnored + row_count_) inputs_.reports->dead_count += dead_count_;
    const Bounds& interval = query_.interval;
    if (query_.reverse) {
      EndDeadSpan(page_.rest ? page_.rest->end : interval.start);
    } else {
      EndDeadSpan(page_.rest ? page_.rest->start : interval.end);
    }
    return std::move(page_);
  }

 private:
  struct Head {
    std::string_view key;
    size_t age;  // Its walk's index.
  };

  auto Order() const {
    return [reverse = query_.reverse](const Head& a, const Head& b) {
      const int order = a.key.compare(b.key);
      return order != 0 ? (order < 0) != reverse : a.age < b.age;
    };
  }

  // The query for one memtable or run; null if the cut leaves nothing of the interval.
  const PageQuery* QueryUpTo(const Cut& cut) {
    const Bounds& interval = query_.interval;
    if (cut.key.empty() || (!interval.end.empty() && interval.end <= cut.key)) return &query_;
    if (!cut.Spares(interval.start)) return nullptr;
    clipped_.emplace_front(query_).interval.end = cut.key;
    return &clipped_.front();
  }

  absl::Status StartWalks() {
    const std::optional<uint64_t> group = scan_.group_hash;
    absl::InlinedVector<std::pair<std::span<const FilePtr>, const PageQuery*>, 32> runs;
    const std::vector<Run::Probe>& probes = inputs_.files->sole_probes;
    for (const Run::Probe& probe : probes) {
      if (group && probe.file != nullptr) PrefetchLine(&probe.LineFor(*group));
    }
    for (size_t i = 0; i < probes.size(); ++i) {
      if (group && probes[i].file != nullptr && !probes[i].LineFor(*group).MayContain(*group))
        continue;
      const RunPtr& run = inputs_.files->runs[i];
      const PageQuery* query = QueryUpTo(run->cut());
      if (query == nullptr) continue;
      const std::span<const FilePtr> files = FilesIn(*run, query->interval);
      if (files.empty()) continue;
      if (group) files.front()->filter().Prefetch(*group);
      runs.emplace_back(files, query);
    }
    for (const auto& [memtable, count, cut] : inputs_.memtables) {
      if (const PageQuery* query = QueryUpTo(cut)) {
        walks_.push_back(WalkMemtable(*memtable, count, *query, scan_));
      }
    }
    memtable_count_ = walks_.size();
    for (const auto& [files, query] : runs) {
      if (group && files.size() == 1 && !files.front()->filter().MayContain(*group)) continue;
      walks_.push_back(WalkFiles(files, *query, scan_.access));
    }
    for (bool more = true; std::exchange(more, false);) {
      PrefetchBurst burst;
      for (const auto& walk : walks_) more |= walk->StepPrefetch(burst);
    }
    for (size_t age = 0; age < walks_.size(); ++age) {
      KeyWalk& walk = *walks_[age];
      if (const absl::Status moved = walk.Advance({}); !moved.ok()) {
        WEIR_TRY(StopShortOfUnread(walk, query_.interval, moved));
      } else if (walk.key()) {
        heap_.push_back({*walk.key(), age});
      }
    }
    std::ranges::sort(heap_, Order());
    ReportRunCost();
    return absl::OkStatus();
  }

  // Even a single run would take one seek.
  void ReportRunCost() const {
    uint64_t cost = inputs_.files->runs.size() * RunCost::kFilterProbe;
    for (size_t age = memtable_count_ + 1; age < walks_.size(); ++age) cost += walks_[age]->Cost();
    inputs_.reports->run_cost += cost;
  }

  bool HasKey() const {
    return !heap_.empty() && !(hidden_ && hidden_->Contains(heap_.front().key));
  }

  // A walk has failed on its way to these keys. If for damage, the page ends before them, so that
  // another replica can go on from there.
  absl::Status StopShortOf(const Bounds& keys, const absl::Status& failure) {
    if (!absl::IsDataLoss(failure)) return failure;
    if (keys.empty()) return absl::OkStatus();
    Bounds rest = query_.reverse ? Bounds{query_.interval.start, keys.end}
                                 : Bounds{keys.start, query_.interval.end};
    if (!hidden_ || rest.Intersect(*hidden_) == *hidden_) {
      hidden_ = std::move(rest);
      damage_ = failure;
    }
    return absl::OkStatus();
  }

  absl::Status StopShortOfUnread(const KeyWalk& walk, const Bounds& ahead,
                                 const absl::Status& failure) {
    const std::optional<Bounds> unread = walk.Unread();
    return unread ? StopShortOf(unread->Intersect(ahead), failure) : failure;
  }

  // Moves every walk past the next key, and adds its row if it has one.
  absl::Status TakeKey() {
    previous_key_.swap(key_);
    key_ = heap_.front().key;
    const uint64_t earlier_row_count = row_count_;
    const bool in_memtable = heap_.front().age < memtable_count_;
    std::optional<Record> found;
    do {
      KeyWalk& walk = *walks_[heap_.front().age];
      const absl::Status resolved = found ? absl::OkStatus() : walk.Resolve(key_, found);
      if (!resolved.ok()) {
        heap_.clear();  // The page ends here, and the walk's key is gone.
        return StopShortOf({key_, key_ + '\0'}, resolved);
      }
      if (found && found->value &&
          !(inputs_.timeline && inputs_.timeline->Hides(*found, query_.at))) {
        MakeRoom(found->size());
        PutRow(page_.rows, key_, *found->value, found->deadline);
        ++row_count_;
        bytes_ += key_.size() + found->value->size();
      } else {
        bytes_ += key_.size() + kPassedSize;
        if (!in_memtable) ++dead_count_;
      }
      if (found) found->value.reset();
      const absl::Status moved = walk.Advance(key_);
      if (!moved.ok()) {
        const Bounds beyond = query_.reverse ? Bounds{"", key_} : Bounds{key_ + '\0', ""};
        WEIR_TRY(StopShortOfUnread(walk, beyond, moved));
      }
      if (moved.ok() && walk.key()) {
        heap_.front().key = *walk.key();
      } else {
        heap_.front() = heap_.back();
        heap_.pop_back();
      }
      SiftDown(std::span(heap_), Order());
    } while (!heap_.empty() && heap_.front().key == key_);
    if (row_count_ == earlier_row_count) {
      ExtendDeadSpan();
    } else if (span_.key_count > 0) {
      EndDeadSpan(query_.reverse ? key_ + '\0' : key_);
    }
    return absl::OkStatus();
  }

  // In at most two steps for most pages, where doubling would copy them twice.
  void MakeRoom(size_t row_size) {
    const size_t size = row_size + 2 * kVarintSizeMax;
    if (page_.rows.capacity() - page_.rows.size() >= size) return;
    const size_t left = query_.bytes_max - std::min(bytes_, query_.bytes_max);
    const size_t bytes = std::min(left, row_count_ == 0 ? kShortPageSize : kMiB) / 8 * 9;
    page_.rows.Reserve(size * std::min(query_.row_count_max - row_count_, bytes / size + 1));
  }

  void ExtendDeadSpan() {
    if (span_.key_count++ > 0) return;
    if (query_.reverse) {
      span_.keys.end = row_count_ > 0 ? previous_key_ : query_.interval.end;
    } else {
      span_.keys.start = row_count_ > 0 ? previous_key_ + '\0' : query_.interval.start;
    }
  }

  void EndDeadSpan(std::string_view bound) {
    if (span_.key_count > kDeadCountIgnored) {
      (query_.reverse ? span_.keys.start : span_.keys.end) = bound;
      inputs_.reports->Add(span_);
    }
    span_.key_count = 0;
  }

  const ScanInputs& inputs_;
  const PageQuery& query_;
  std::forward_list<PageQuery> clipped_;
  MemtableScan scan_;
  size_t memtable_count_ = 0;
  absl::InlinedVector<std::unique_ptr<KeyWalk>, 16> walks_;  // Newest first.
  absl::InlinedVector<Head, 16> heap_;
  std::string key_;
  std::string previous_key_;
  DeadSpan span_{.since = query_.at, .reverse = query_.reverse};  // Since the last row.
  std::optional<Bounds> hidden_;  // The interval, from the first key that damage may hide.
  absl::Status damage_;
  Page page_;
  uint64_t row_count_ = 0;
  uint64_t dead_count_ = 0;
  size_t bytes_ = 0;
};

class TreePageReader final : public PageReader {
 public:
  TreePageReader(ScanInputs inputs, PageQuery query)
      : inputs_(std::move(inputs)), query_(std::move(query)) {}

  std::optional<Page> ReadIfResident() override {
    absl::StatusOr<Page> page = PageBuilder(inputs_, query_, Access::kResident).Build();
    if (!page.ok()) return std::nullopt;
    return *std::move(page);
  }

  absl::StatusOr<Page> Read() override {
    return PageBuilder(inputs_, query_, Access::kBlocking).Build();
  }

  // Each run holds a block. Together they read ahead twice what they have passed. The last row may
  // be of any size, and the page may be moved to make room for it.
  ReadCost Cost() const override {
    ReadCost cost{query_.bytes_max, 4 * query_.bytes_max + 2 * kValueSizeMax};
    for (const RunPtr& run : inputs_.files->runs) {
      size_t block_size = 0;
      bool packed = false;  // Then it holds a block in both forms.
      for (const FilePtr& file : FilesIn(*run, query_.interval)) {
        block_size = std::max(block_size, file->BlockSizeMaxIn(query_.interval));
        packed |= file->stored_share() < 1;
      }
      cost.reply_size = std::max(cost.reply_size, query_.bytes_max + block_size);
      cost.memory_size += (packed ? 2 : 1) * block_size + sizeof(RunCursor) +
                          RunCursor::kRestSizeMax + 2 * io::kSectorSize;
    }
    return cost;
  }

 private:
  const ScanInputs inputs_;
  const PageQuery query_;
};

}  // namespace

std::unique_ptr<PageReader> NewPageReader(ScanInputs inputs, PageQuery query) {
  return std::make_unique<TreePageReader>(std::move(inputs), std::move(query));
}

}  // namespace weir::store
