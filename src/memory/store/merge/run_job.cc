#include "memory/store/merge/run_job.h"

#include "common/base/check.h"
#include "common/base/counter.h"
#include "memory/store/merge/heap.h"

namespace weir::store {
namespace {

Counter flushes("weir_store_flushes_total", "Flushes finished.");
Counter flush_written("weir_store_flush_written_bytes_total", "Bytes that flushes wrote.");
Counter merges("weir_store_merges_total", "Merges finished.");
Counter merge_written("weir_store_merge_written_bytes_total", "Bytes that merges wrote.");
Counter merge_read("weir_store_merge_read_bytes_total", "Bytes that merges read from the disk.");
Counter witnessed("weir_store_merge_witnessed_bytes_total",
                  "Bytes of newer runs that merges passed only to drop what they hide.");
Counter merge_moved("weir_store_merge_moved_bytes_total", "Bytes that merges did not rewrite.");

}  // namespace

class RunJob::Work {
 public:
  Work(Folder& folder, RunWriter::Setting setting) : writer(folder, std::move(setting)) {}

  // Takes in about `budget` bytes of records.
  absl::Status Run(size_t budget) {
    while (budget > 0 && !stretches.empty()) {
      Stretch& stretch = stretches.front();
      if (started_count_ < stretch.sources.size()) {
        WEIR_TRY(Start(*stretch.sources[started_count_], budget));
      } else if (!heap_.empty()) {
        WEIR_TRY(Merge(budget));
      } else {
        WEIR_TRY(EndStretch());
      }
    }
    return stretches.empty() ? writer.FinishFile() : absl::OkStatus();
  }

  uint64_t read_bytes() const {
    uint64_t bytes = ended_read_bytes_;
    if (stretches.empty()) return bytes;
    for (const auto& source : stretches.front().sources) bytes += source->disk_bytes();
    return bytes + stretches.front().witnesses.disk_bytes();
  }

  std::deque<Stretch> stretches;
  RunWriter writer;
  uint64_t witnessed_bytes = 0;

 private:
  struct Head {
    uint64_t word;  // Of the key, after the stretch's prefix.
    size_t age;
    Source* source;

    bool operator<(const Head& other) const {
      if (word != other.word) return word < other.word;
      const int order = source->record()->key.compare(other.source->record()->key);
      return order != 0 ? order < 0 : age < other.age;
    }
  };

  static uint64_t WordOf(const Source& source, size_t prefix_size) {
    // Only a file that misstates its first or last key has a shorter one.
    const std::string_view key = source.record()->key;
    return LeadingWord(key.substr(std::min(prefix_size, key.size())));
  }

  // Starting sorts a memtable or reads a chunk, so it takes a good part of a step.
  absl::Status Start(Source& source, size_t& budget) {
    budget /= 2;
    WEIR_TRY(source.Advance());
    if (source.record()) {
      const Head head{WordOf(source, stretches.front().prefix_size), started_count_, &source};
      heap_.insert(std::upper_bound(heap_.begin(), heap_.end(), head), head);
    }
    ++started_count_;
    return absl::OkStatus();
  }

  absl::Status Merge(size_t& budget) {
    Stretch& stretch = stretches.front();
    while (budget > 0 && !heap_.empty()) {
      Source& source = *heap_.front().source;
      const Record& record = *source.record();
      size_t size = BlockBuilder::UsualSize(record);
      Position newer = kNewest;
      if (!stretch.witnesses.empty()) {
        WEIR_TRY(stretch.witnesses.FindNewer(record, writer.retention(), newer));
        const size_t passed_size = stretch.witnesses.TakePassedSize();
        witnessed_bytes += passed_size;
        size += passed_size;
      }
      budget -= std::min(budget, size);
      WEIR_TRY(writer.Add(record, newer));
      if (writer.key_written()) source.ExpectValues();
      WEIR_TRY(source.Advance());
      if (source.record()) {
        if (heap_.size() > 1) heap_.front().word = WordOf(source, stretch.prefix_size);
        if (!source.coming_tombstone().empty()) writer.ExpectTombstone(source.coming_tombstone());
      } else {
        heap_.front() = heap_.back();
        heap_.pop_back();
      }
      SiftDown(std::span(heap_), std::less<>());
    }
    return absl::OkStatus();
  }

  absl::Status EndStretch() {
    if (FilePtr& moved = stretches.front().moved) {
      WEIR_TRY(writer.FinishFile());
      merge_moved.Add(moved->ref().size());
      writer.Adopt(std::move(moved));
    }
    ended_read_bytes_ = read_bytes();
    stretches.pop_front();
    started_count_ = 0;
    return absl::OkStatus();
  }

  std::vector<Head> heap_;
  size_t started_count_ = 0;
  uint64_t ended_read_bytes_ = 0;
};

RunJob::RunJob(Folder& folder, RunWriter::Setting setting, Change change)
    : folder_(folder), change_(std::move(change)) {
  change_.retention = setting.retention;
  work_ = std::make_unique<Work>(folder, std::move(setting));
}

RunJob::~RunJob() {
  if (work_) folder_.background_tasks.Dispose(std::move(work_));
}

void RunJob::Add(Stretch stretch) { work_->stretches.push_back(std::move(stretch)); }

void RunJob::Expect(uint64_t bytes) { work_->writer.Expect(bytes); }

absl::StatusOr<Job::Progress> RunJob::Step() {
  if (done_) return Progress{.done = true};
  const uint64_t read_before = work_->read_bytes();
  const uint64_t written_before = work_->writer.disk_bytes();
  WEIR_TRY(work_->Run(std::clamp(folder_.options.file_size, kKiB, kChunkSize)));
  const uint64_t read = work_->read_bytes() - read_before;
  const uint64_t written = work_->writer.disk_bytes() - written_before;

  const bool flush = change_.is_flush();
  (flush ? flush_written : merge_written).Add(written);
  merge_read.Add(read);
  witnessed.Add(std::exchange(work_->witnessed_bytes, 0));
  if (work_->stretches.empty()) {
    (flush ? flushes : merges).Add();
    change_.files = std::move(work_->writer.files());
    work_ = nullptr;
    done_ = true;
  }
  return Progress{read + written, written, done_};
}

Change RunJob::TakeChange() {
  WEIR_CHECK(done_);
  return std::move(change_);
}

}  // namespace weir::store
