#include "control/view/upgrade.h"

#include <fmt/format.h>

#include <cstring>

#include "control/membership/cluster.h"

namespace weir::control {
namespace {

bool IsOlder(const Member& a, const Member& b) {
  return std::tuple(a.known_level, a.wire_version,
                    strverscmp(a.release.c_str(), b.release.c_str())) <
         std::tuple(b.known_level, b.wire_version, 0);
}

}  // namespace

Upgrade Upgrade::Of(const ClusterState& state, const Survey& survey) {
  Upgrade upgrade{.level = state.record ? state.record->level : kFirstLevel};
  // etcd may have been restored from before the upgrade was finished.
  for (const auto& [name, inventory] : survey.inventories) {
    if (inventory.reply) upgrade.level = std::max<uint32_t>(upgrade.level, inventory.reply->level);
  }
  for (const LaneAnswer& lane : survey.lanes) {
    if (!lane.reply) continue;
    for (const wire::OwnedRange& range : lane.reply->ranges)
      upgrade.level = std::max<uint32_t>(upgrade.level, range.level);
  }
  for (const auto& [name, member] : state.members) {
    if (!member.lost && IsOlder(upgrade.newest, member)) upgrade.newest = member;
  }
  for (const Role role : {Role::kMemory, Role::kCompute}) {
    for (const auto& [name, member] : state.members) {
      if (member.lost || member.role != role || !IsOlder(member, upgrade.newest)) continue;
      upgrade.older.push_back(name);
    }
  }
  for (const auto& [name, inventory] : survey.inventories) {
    if (inventory.reply && inventory.reply->level < upgrade.level)
      upgrade.folders_behind.push_back(name);
  }
  for (const LaneAnswer& lane : survey.lanes) {
    if (!lane.reply) continue;
    upgrade.logs_behind +=
        std::ranges::count_if(lane.reply->ranges, [&](const wire::OwnedRange& range) {
          return range.serving && range.level < upgrade.level;
        });
  }
  return upgrade;
}

std::string Upgrade::NextStep(const std::string& local_dir) const {
  if (!older.empty()) {
    return fmt::format("restart these one at a time, with the program that {} runs: {}",
                       newest.name, NameSome(older));
  }
  const std::string finish = Command("upgrade finish", local_dir);
  if (level < newest.known_level) {
    return "all nodes run the new program, and may still go back. To end that, and allow the new "
           "formats: " +
           finish;
  }
  if (folders_behind.empty() && logs_behind == 0) return "";
  return fmt::format("level {} has yet to reach all data. If this lasts: {}", level, finish);
}

std::string NameSome(const std::vector<std::string>& names) {
  const auto shown = std::min<ptrdiff_t>(std::ssize(names), 3);
  const std::string first = fmt::to_string(fmt::join(names.begin(), names.begin() + shown, ", "));
  return shown == std::ssize(names) ? first
                                    : fmt::format("{} and {} more", first, names.size() - shown);
}

}  // namespace weir::control
