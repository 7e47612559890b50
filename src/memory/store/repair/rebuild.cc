#include "memory/store/repair/rebuild.h"

#include <set>

#include "common/base/check.h"

namespace weir::store {
namespace {

absl::Status InDoubt() { return absl::DataLossError("No source is sure of the next key"); }

// Files have dropped nothing that is seen from their own position on, whatever floor they knew.
Retention UpTo(Retention retention, Position position) {
  retention.floor = std::min(retention.floor, position);
  std::erase_if(retention.pins, [&](Position pin) { return pin >= retention.floor; });
  return retention;
}

}  // namespace

bool RunRebuild::Offer::Doubts(Position version) const {
  return std::ranges::any_of(salvage.doubts, [&](const Doubt& one) { return one.Covers(version); });
}

RunRebuild::RunRebuild(Folder& folder, std::shared_ptr<const FileSet> files, Position position,
                       RunWriter::Setting setting)
    : folder_(folder),
      files_(std::move(files)),
      rest_({files_->bounds, position, setting.retention}),
      rebuilt_{.change = {.rank_max = files_->runs.front()->rank(), .retention = setting.retention},
               .position = position},
      writer_(std::make_unique<RunWriter>(folder, std::move(setting))) {}

absl::StatusOr<uint64_t> RunRebuild::AddOwn() {
  offers_.clear();
  const absl::StatusOr<std::string> salvage = ReadSalvage(*files_, *rest_);
  WEIR_TRY(salvage.status());
  return Add(*salvage, rest_->version_max);
}

absl::StatusOr<uint64_t> RunRebuild::Add(std::string_view salvage, Position position) {
  Offer& offer = offers_.emplace_back(Offer{.position = position});
  if (!Parse(salvage, offer)) {
    offers_.pop_back();
    return absl::DataLossError("A salvage is malformed");
  }
  // One without damage needs no other.
  while (offer.salvage.doubts.empty() && offers_.size() > 1) offers_.pop_front();
  return OffersNameEveryKey() ? WriteOffers() : InDoubt();
}

bool RunRebuild::Parse(std::string_view salvage, Offer& offer) const {
  if (!Decode(salvage, offer.salvage)) return false;
  const Bounds& rest = rest_->interval;
  const std::optional<std::string>& next = offer.salvage.next;
  const Bounds covered{rest.start, next.value_or(rest.end)};
  bool sound = offer.position >= rest_->version_max &&
               (!next || (*next > rest.start && rest.Contains(*next))) &&
               std::ranges::is_sorted(offer.salvage.allowed.pins) &&
               std::ranges::is_sorted(offer.salvage.served.pins);
  const bool decoded = DecodeEach<SalvagedKey>(offer.salvage.keys, [&](const SalvagedKey& one) {
    sound = sound && covered.Contains(one.key) &&
            (offer.keys.empty() || offer.keys.rbegin()->first < one.key);
    auto& [sure, versions] = offer.keys.try_emplace(offer.keys.end(), one.key)->second;
    sure = one.sure;
    const bool whole = DecodeEach<SalvagedVersion>(one.versions, [&](const SalvagedVersion& older) {
      sound = sound && older.version <= rest_->version_max &&
              (versions.empty() || older.version < versions.back().version);
      versions.push_back(older);
    });
    sound = sound && whole;
  });
  return decoded && sound;
}

// If all doubt some version, they all doubt the first of one doubt.
bool RunRebuild::OffersNameEveryKey() const {
  for (const Offer& offer : offers_) {
    for (const Doubt& doubt : offer.salvage.doubts) {
      const auto doubts_first = [&](const Offer& other) { return other.Doubts(doubt.above + 1); };
      if (doubt.above < rest_->version_max && std::ranges::all_of(offers_, doubts_first)) {
        return false;
      }
    }
  }
  return true;
}

const std::vector<SalvagedVersion>* RunRebuild::VersionsOf(std::string_view key) const {
  static const std::vector<SalvagedVersion> kNone;
  bool dead = true;
  for (const Offer& offer : offers_) {
    const auto found = offer.keys.find(key);
    if (found == offer.keys.end()) continue;
    if (found->second.sure) return &found->second.versions;
    // A value is dead if some source lacks it, and not for damage.
    for (const SalvagedVersion& one : found->second.versions) {
      const auto lacks = [&](const Offer& other) {
        return !other.keys.contains(key) && !other.Doubts(one.version);
      };
      dead = dead && (!one.value || std::ranges::any_of(offers_, lacks));
    }
  }
  return dead ? &kNone : nullptr;
}

absl::StatusOr<uint64_t> RunRebuild::WriteOffers() {
  std::optional<std::string> next;
  std::set<std::string_view> keys;
  for (const Offer& offer : offers_) {
    if (offer.salvage.next && (!next || *offer.salvage.next < *next)) next = offer.salvage.next;
    for (const auto& entry : offer.keys) keys.insert(keys.end(), entry.first);
  }
  uint64_t bytes = 0;
  for (const std::string_view key : keys) {
    if (next && key >= *next) break;
    const std::vector<SalvagedVersion>* versions = VersionsOf(key);
    if (versions == nullptr) {
      next = key;
      break;
    }
    for (const auto& [version, value, deadline] : *versions) {
      const Record record{key, value, version, deadline};
      WEIR_TRY(writer_->Add(record));
      bytes += record.size();
    }
  }
  if (next == rest_->interval.start) return InDoubt();

  Retention& served = rebuilt_.change.retention;
  for (const Offer& offer : offers_) {
    served = Intersect(served, UpTo(offer.salvage.served, offer.position));
    rebuilt_.allowed = Intersect(rebuilt_.allowed, UpTo(offer.salvage.allowed, offer.position));
    rebuilt_.position = std::max(rebuilt_.position, offer.position);
  }
  offers_.clear();
  if (next) {
    rest_->interval.start = *next;
  } else {
    WEIR_TRY(writer_->FinishFile());
    rest_.reset();
  }
  return bytes;
}

Rebuilt RunRebuild::Take() {
  WEIR_CHECK(!rest_);
  rebuilt_.change.files = std::move(writer_->files());
  return std::move(rebuilt_);
}

}  // namespace weir::store
