#include "memory/store/middle_key.h"

namespace weir::store {
namespace {

constexpr uint64_t kFileSampleCount = 256;

struct Sample {
  std::string key;
  uint64_t bytes;
};

// Blocks differ in size by a factor of hundreds, so the stride is in bytes.
void SampleFiles(const FileSet& files, std::vector<Sample>& samples) {
  uint64_t bytes = 0;
  for (const RunPtr& run : files.runs) {
    for (const FilePtr& file : run->files()) bytes += BytesInside(*file, run->bounds());
  }
  const uint64_t stride = bytes / kFileSampleCount;
  for (const RunPtr& run : files.runs) {
    for (const FilePtr& file : run->files()) {
      const auto [first, end] = file->BlocksIn(run->bounds());
      for (size_t block = first; block < end;) {
        const uint64_t offset = file->OffsetOf(block);
        const size_t next = PartitionPoint(block + 1, end, [&](size_t later) {
          return file->OffsetOf(later + 1) <= offset + stride;
        });
        samples.push_back({file->StartOf((block + next) / 2), file->OffsetOf(next) - offset});
        block = next;
      }
      if (run->cut().Spares(file->last_key())) samples.push_back({file->last_key(), 0});
    }
  }
}

}  // namespace

std::string FindMiddleKey(const FileSet& files, const Memtables& memtables) {
  std::vector<Sample> samples;
  SampleFiles(files, samples);
  memtables.Sample([&](const Entry& entry, size_t weight) {
    samples.push_back({std::string(entry.key()), entry.record().size() * weight});
  });
  for (Sample& sample : samples) sample.key.resize(GroupOf(sample.key).size());
  std::erase_if(samples, [&](const Sample& sample) { return !files.bounds.Contains(sample.key); });
  std::ranges::sort(samples, {}, &Sample::key);

  uint64_t total = 0;
  for (const Sample& sample : samples) total += sample.bytes;
  std::string_view best;
  uint64_t best_gap = UINT64_MAX;
  uint64_t below = 0;
  for (size_t i = 1; i < samples.size(); ++i) {
    below += samples[i - 1].bytes;
    const uint64_t gap = std::max(2 * below, total) - std::min(2 * below, total);
    if (samples[i].key != samples[i - 1].key && gap < best_gap) {
      best = samples[i].key;
      best_gap = gap;
    }
  }
  return std::string(best);
}

}  // namespace weir::store
