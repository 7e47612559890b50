#include "commands/backup/continuous/ages.h"

namespace weir::backup {
namespace {

constexpr Duration kSavePeriod = 30s;
// An age is known to within one part in this many.
constexpr uint64_t kPrecision = 100;

}  // namespace

Ages::Ages(const Folder& folder, const std::string& share)
    : folder_(folder),
      name_(names::Ages(share)),
      samples_(folder.Read<std::vector<Sample>>(name_).value_or(std::vector<Sample>{})) {}

absl::Status Ages::Note(UnixMs point, Instant now) {
  {
    const std::lock_guard lock(mutex_);
    if (!samples_.empty() && point == samples_.back().point) return absl::OkStatus();
    // Times begin anew if the folder's points were removed by hand.
    if (!samples_.empty() && point < samples_.back().point) samples_.clear();
    const Duration passed = now - std::exchange(noted_at_, now).value_or(now);
    for (Sample sample : std::exchange(samples_, {})) {
      sample.age_ms += passed / 1ms;
      if (samples_.size() >= 2 &&
          samples_[samples_.size() - 2].age_ms - sample.age_ms < sample.age_ms / kPrecision) {
        samples_.pop_back();
      }
      samples_.push_back(sample);
    }
    samples_.push_back({point});
    unsaved_ += passed;
    if (unsaved_ < kSavePeriod) return absl::OkStatus();
  }
  return Save();
}

absl::Status Ages::Save() {
  const std::lock_guard lock(mutex_);
  unsaved_ = {};
  return folder_.Write(name_, samples_);
}

UnixMs Ages::LastOlderThan(Duration age) const {
  const std::lock_guard lock(mutex_);
  const auto younger = std::ranges::find_if(
      samples_, [&](const Sample& sample) { return std::cmp_less(sample.age_ms, age / 1ms); });
  return younger == samples_.begin() ? 0 : std::prev(younger)->point;
}

}  // namespace weir::backup
