#include "compute/owner/uses/use_memory.h"

#include <algorithm>
#include <ranges>

namespace weir::owner {
namespace {

// A search may have to look into each.
constexpr size_t kVolumeCountMax = 128;

}  // namespace

Instant UseMemory::LastNotBy(uint64_t hash, Sender sender, Instant since) const {
  Instant last = forgotten_.LastNotBy(sender);
  const auto search = [&](const Volume& volume) {
    if (volume.any.LastNotBy(sender) < std::max(since, last)) return;
    if (const auto found = volume.uses.find(hash); found != volume.uses.end())
      last = std::max(last, found->second.LastNotBy(sender));
  };
  search(open_);
  for (const Volume& volume : std::views::reverse(closed_)) {
    if (volume.any.last() < std::max(since, last)) break;
    search(volume);
  }
  return last;
}

std::vector<Fixed64> UseMemory::VolumeIds() const {
  std::vector<Fixed64> ids;
  ids.reserve(closed_.size());
  for (const Volume& volume : closed_) ids.push_back(volume.id);
  return ids;
}

bool UseMemory::Export(Instant since, Instant until, std::span<const Fixed64> known,
                       wire::RecallUses::Reply& reply, Use& rest) {
  if (open_.began <= until) CloseVolume();
  rest.Merge(forgotten_);
  for (const Volume& volume : closed_) {
    const auto is_this = [&](Fixed64 id) { return id.value == volume.id; };
    if (volume.began > until || std::ranges::any_of(known, is_this)) continue;
    if (volume.any.last() < since) {
      rest.Merge(volume.any);
      continue;
    }
    const Instant now = loop_.ExactNow();
    reply.volume = volume.id;
    reply.keys.reserve(volume.uses.size());
    for (const auto& [hash, use] : volume.uses) reply.keys.push_back({hash, use.ToWire(now)});
    // The table's order differs from run to run, and a simulation's bytes must not.
    std::ranges::sort(reply.keys, {}, [](const auto& key) { return key.hash.value; });
    return true;
  }
  return false;
}

void UseMemory::Import(const wire::RecallUses::Reply& reply) {
  if (std::ranges::count(closed_, reply.volume.value, &Volume::id) > 0) return;
  const Instant now = loop_.ExactNow();
  Volume volume{.id = reply.volume.value, .began = Instant::min()};
  volume.uses.reserve(reply.keys.size());
  for (const auto& [hash, past_use] : reply.keys) {
    const Use use = Use::FromWire(past_use, now);
    volume.any.Merge(use);
    volume.uses[hash.value].Merge(use);
  }
  Shelve(std::move(volume));
}

size_t UseMemory::SizeOf(const Volume& volume) {
  return volume.uses.capacity() * (sizeof(uint64_t) + sizeof(Use) + 1);
}

void UseMemory::CloseVolume() {
  const bool is_full = open_.uses.size() == kKeyCountMax;
  open_.id = loop_.Random() | 1;
  Shelve(std::exchange(open_, {}));
  if (is_full) open_.uses.reserve(kKeyCountMax);
}

void UseMemory::Shelve(Volume volume) {
  const auto last_use = [](const Volume& each) { return each.any.last(); };
  closed_size_ += SizeOf(volume);
  const auto place = std::ranges::upper_bound(closed_, last_use(volume), {}, last_use);
  closed_.insert(place, std::move(volume));
  for (; closed_size_ > size_max_ || closed_.size() > kVolumeCountMax; closed_.pop_front()) {
    closed_size_ -= SizeOf(closed_.front());
    forgotten_.Merge(closed_.front().any);
  }
}

}  // namespace weir::owner
