#include "commands/local/settings.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "commands/local/layout.h"
#include "common/base/check.h"
#include "common/base/units.h"
#include "control/etcd/records.h"

namespace weir::local {

namespace {

// Separate lanes carry more Redis commands for less CPU: see journal/redis-window.md.
constexpr uint64_t kCoresForRespLanes = 12;

}  // namespace

Settings WithDefaults(Settings settings, const Machine& machine) {
  // emplace() keeps what was given.
  settings.emplace("compute", machine.core_count >= 8 ? "3" : "2");
  settings.emplace("memory", "3");
  settings.emplace("etcd", "1");
  settings.emplace("base-port", "7000");
  settings.emplace("ack", "disk");

  const uint64_t memory_count = std::max<uint64_t>(NumberIn(settings, "memory"), 1);
  const uint64_t node_count = NumberIn(settings, "compute") + memory_count;
  // Half the cores: the rest go to the nodes' other threads and to clients. Lanes beyond what the
  // load needs make batches smaller, and so cost CPU.
  const uint64_t lane_count =
      std::clamp<uint64_t>((machine.core_count / node_count + 1) / 2, 1, control::kLaneCountMax);
  const auto args = settings.find("compute-args");
  const bool has_lanes =
      settings.contains("compute-lanes") ||
      (args != settings.end() && absl::StrContains(args->second, "--resp-lanes"));
  if (!has_lanes && machine.core_count >= kCoresForRespLanes)
    settings.emplace("resp-lanes", std::to_string(lane_count));
  settings.emplace("compute-lanes", std::to_string(lane_count));
  settings.emplace("memory-lanes", std::to_string(lane_count));
  if (settings.contains("proxies")) settings.emplace("proxy-lanes", std::to_string(lane_count));

  const uint64_t pool_size = machine.memory_size / 10 * 4 / memory_count / kMiB * kMiB;
  settings.emplace("pool-size", ExactSize(std::max(pool_size, 64 * kMiB)));
  return settings;
}

absl::Status CheckSettings(const Settings& settings) {
  struct Bound {
    std::string name;
    uint64_t min;
    uint64_t max;
    std::string_view reason;
  };
  uint64_t port_count = 0;
  for (const Role role : kRoles) {
    const uint64_t count = std::min(NumberIn(settings, CountSettingOf(role)), NodeCountMax(role));
    port_count = std::max(port_count, PortsNeeded(role, count));
  }
  const std::string ports_needed = fmt::format(": this cluster takes {} ports", port_count);
  const Bound bounds[] = {
      {"compute", 1, NodeCountMax(Role::kCompute), ""},
      {"memory", 3, NodeCountMax(Role::kMemory), ": every range has three copies"},
      {"etcd", 1, NodeCountMax(Role::kEtcd), ""},
      {"proxies", 0, NodeCountMax(Role::kProxy), ""},
      {"base-port", 1, UINT16_MAX + 1 - port_count, ports_needed},
  };
  for (const auto& [name, min, max, reason] : bounds) {
    const uint64_t number = NumberIn(settings, name);
    const bool negative = settings.contains(name) && settings.at(name).starts_with('-');
    if (!negative && number >= min && number <= max) continue;
    return absl::InvalidArgumentError(
        fmt::format("--{} must be from {} to {}{}", name, min, max, reason));
  }
  return absl::OkStatus();
}

absl::Status CheckPools(const Settings& settings, const Machine& machine) {
  const uint64_t pool_size = ParseSize(settings.at("pool-size")).value_or(0);
  const uint64_t count = NumberIn(settings, "memory");
  WEIR_TRY(CheckPoolFits(pool_size, machine));
  if (pool_size * count > machine.memory_size) {
    spdlog::warn("{} pools of {} will not fit in this machine's {} of memory once they fill", count,
                 FormatSize(pool_size), FormatSize(machine.memory_size));
  }
  return absl::OkStatus();
}

absl::Status CheckAgreement(const Settings& given, const Settings& saved) {
  for (const auto& [name, value] : given) {
    const auto kept = saved.find(name);
    if (kept != saved.end() && kept->second == value) continue;
    const std::string has = kept == saved.end() ? fmt::format("without --{}", name)
                                                : fmt::format("with --{} {}", name, kept->second);
    return absl::InvalidArgumentError(fmt::format(
        "this folder holds a cluster made {}, which --{} {} contradicts. Leave the flag out{}", has,
        name, value,
        name == "compute" || name == "memory" ? "; `weir local add` adds a node"
                                              : ", or use another folder"));
  }
  return absl::OkStatus();
}

uint64_t NumberIn(const Settings& settings, const std::string& name) {
  const auto found = settings.find(name);
  uint64_t number = 0;
  return found != settings.end() && absl::SimpleAtoi(found->second, &number) ? number : 0;
}

}  // namespace weir::local
