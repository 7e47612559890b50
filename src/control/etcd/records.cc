#include "control/etcd/records.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "common/base/format_version.h"

namespace weir::control {
namespace {

using nlohmann::json;

constexpr int kVersion = 1;
const std::string kMemberPrefix = kKeyPrefix + "members/";
const std::string kLivePrefix = kKeyPrefix + "live/";
const std::string kRoutePrefix = kKeyPrefix + "ranges/";
const std::string kRecoveryOrderPrefix = kKeyPrefix + "decrees/";
const std::string kAssignmentPrefix = kKeyPrefix + "pins/";
const std::string kDrainPrefix = kKeyPrefix + "drains/";
const std::string kSpreadPrefix = kKeyPrefix + "spreads/";
const std::string kWaitingPrefix = kKeyPrefix + "waiting/";

std::string Versioned(json value) {
  value["version"] = kVersion;
  return value.dump(-1, ' ', false, json::error_handler_t::replace);
}

// The parsers throw; ClusterState::Apply() turns that into a status.

struct OtherVersion {
  uint64_t found = 0;
};

json Parse(const std::string& text) {
  json value = json::parse(text);
  if (const uint64_t found = value.at("version"); found != kVersion) throw OtherVersion{found};
  return value;
}

std::string Unhex(const std::string& hex) {
  if (hex.size() % 2 != 0 || hex.find_first_not_of("0123456789abcdef") != std::string::npos) {
    throw std::invalid_argument("not hexadecimal");
  }
  return absl::HexStringToBytes(hex);
}

Bounds ParseBounds(const std::string& name) {
  const size_t dash = name.find('-');
  if (dash == std::string::npos) throw std::invalid_argument("no end key");
  return {Unhex(name.substr(0, dash)), Unhex(name.substr(dash + 1))};
}

RangeId ParseRangeName(const std::string& name) { return std::stoull(name, nullptr, 16); }

json ToJson(const Descriptor& range) {
  return {{"id", RangeName(range.id)},
          {"start_hex", Hex(range.bounds.start)},
          {"end_hex", Hex(range.bounds.end)},
          {"replicas", range.replicas},
          {"joined", range.joined}};
}

Descriptor ParseDescriptor(const json& value) {
  return {ParseRangeName(value.at("id")),
          {Unhex(value.at("start_hex")), Unhex(value.at("end_hex"))},
          value.at("replicas"),
          value.value("joined", Epoch{0})};
}

json ToJson(const RecoveryId& recovery) {
  return {{"epoch", recovery.epoch}, {"draw", recovery.draw}};
}

RecoveryId ParseRecovery(const json& value) { return {value.at("epoch"), value.at("draw")}; }

ClusterRecord ParseRecord(const json& value) {
  ClusterRecord record{.id = value.at("id"),
                       .ack_disk = value.at("ack") == AckName(true),
                       .formed = value.at("state") != "forming",
                       .level = value.value("level", kFirstLevel)};
  record.setbacks = value.value("setbacks", uint64_t{0});
  if (value.contains("first_range")) record.first_range = ParseDescriptor(value["first_range"]);
  for (const json& recovery : value.value("lineage", json::array()))
    record.lineage.recoveries.insert(ParseRecovery(recovery));
  if (!value.contains("survivors")) return record;
  const json& survivors = value["survivors"];
  record.lineage.named = ParseRecovery(survivors);
  if (!record.lineage.recoveries.contains(record.lineage.named))
    throw std::out_of_range("the survivors are of no listed recovery");
  for (const auto& [name, memory] : survivors.at("nodes").items())
    record.lineage.survivors.push_back({name, std::stoull(memory.get<std::string>(), nullptr, 16)});
  return record;
}

Member ParseMember(const json& value) {
  Member member{.name = value.at("name"),
                .role = value.at("role") == NameOf(Role::kMemory) ? Role::kMemory : Role::kCompute,
                .address = value.at("address"),
                .resp = value.value("resp", ""),
                .metrics = value.at("metrics"),
                .lanes = value.at("lanes"),
                .zone = value.at("zone"),
                .lost = value.value("lost", false),
                // Only the first release left these out.
                .release = value.value("release", "0.1.0"),
                .wire_version = value.value("wire_version", 6U),
                .known_level = value.value("known_level", kFirstLevel),
                .start = value.value("start", uint64_t{0})};
  if (member.lanes == 0 || member.lanes > kLaneCountMax) throw std::out_of_range("bad lane count");
  return member;
}

Route ParseRoute(const json& value) {
  const json& owner = value.at("owner");
  return {ParseDescriptor(value),
          value.at("epoch"),
          {owner.at("node"), owner.at("lane"), owner.at("address")}};
}

Spread ParseSpread(const std::string& prefix, const json& value) {
  Spread spread{prefix, Unhex(value.at("alphabet_hex"))};
  if (!spread.IsValid()) throw std::invalid_argument("bad prefix or alphabet");
  return spread;
}

log::Phase ParsePhase(const json& value) {
  using enum log::Phase::Kind;
  return {.number = value.at("number"),
          .kind = value.at("read_only") ? kShown : kWritable,
          .primary = value.at("primary"),
          .folder = value.at("folder"),
          .term = value.at("term"),
          .mended = value.at("mended")};
}

std::string ParseNode(const json& value) { return value.at("node"); }

template <class Map, class Parser>
void Update(Map& map, const typename Map::key_type& key, const std::optional<std::string>& value,
            Parser parse) {
  if (value) {
    map.insert_or_assign(key, parse(Parse(*value)));
  } else {
    map.erase(key);
  }
}

}  // namespace

absl::Status ClusterState::Apply(const std::string& key, const std::optional<std::string>& value,
                                 int64_t lease) try {
  if (key == kClusterKey) {
    record = value ? std::optional(ParseRecord(Parse(*value))) : std::nullopt;
  } else if (key == kPlannerKey) {
    planner = value ? ParseNode(Parse(*value)) : "";
  } else if (key == kFeedKey) {
    feed_disks = value ? Parse(*value).at("disks").get<std::string>() : "";
  } else if (key == kPhaseKey) {
    phase = value ? ParsePhase(Parse(*value)) : log::Phase{};
  } else if (key.starts_with(kMemberPrefix)) {
    Update(members, key.substr(kMemberPrefix.size()), value, ParseMember);
  } else if (key.starts_with(kLivePrefix)) {
    Update(leases, key.substr(kLivePrefix.size()), value, [&](const json&) { return lease; });
  } else if (key.starts_with(kRoutePrefix)) {
    Update(routes, ParseRangeName(key.substr(kRoutePrefix.size())), value, ParseRoute);
  } else if (key.starts_with(kRecoveryOrderPrefix)) {
    recovery_orders.Set(ParseBounds(key.substr(kRecoveryOrderPrefix.size())),
                        value ? Parse(*value).at("epoch").get<Epoch>() : 0);
  } else if (key.starts_with(kAssignmentPrefix)) {
    Update(assignments, Unhex(key.substr(kAssignmentPrefix.size())), value, ParseNode);
  } else if (key.starts_with(kDrainPrefix)) {
    Update(drains, key.substr(kDrainPrefix.size()), value, ParseNode);
  } else if (key.starts_with(kSpreadPrefix)) {
    const std::string prefix = Unhex(key.substr(kSpreadPrefix.size()));
    Update(spreads, prefix, value, [&](const json& one) { return ParseSpread(prefix, one); });
  } else if (key.starts_with(kWaitingPrefix)) {
    Update(waiting, key.substr(kWaitingPrefix.size()), value, ParseRecord);
  }
  return absl::OkStatus();
} catch (const OtherVersion& version) {
  return CheckVersion(Printable(key) + " in etcd", version.found, kVersion);
} catch (const std::exception& error) {
  return absl::DataLossError(
      fmt::format("cannot read {} in etcd: {}", Printable(key), Printable(error.what())));
}

std::string_view NameOf(Role role) { return role == Role::kCompute ? "compute" : "memory"; }
std::string_view AckName(bool ack_disk) { return ack_disk ? "disk" : "memory"; }

std::string MemberKey(const std::string& name) { return kMemberPrefix + name; }
std::string LiveKey(const std::string& name) { return kLivePrefix + name; }
std::string DrainKey(const std::string& name) { return kDrainPrefix + name; }
std::string JournalKey(const std::string& name) { return kKeyPrefix + "journals/" + name; }
std::string LineageKey(const std::string& name) { return kKeyPrefix + "lineages/" + name; }
std::string WaitingKey(const std::string& name) { return kWaitingPrefix + name; }
std::string RouteKey(RangeId range) { return kRoutePrefix + RangeName(range); }
std::string RecoveryOrderKey(const Bounds& bounds) {
  return kRecoveryOrderPrefix + Hex(bounds.start) + "-" + Hex(bounds.end);
}
std::string AssignmentKey(std::string_view key) { return kAssignmentPrefix + Hex(key); }
std::string SpreadKey(std::string_view prefix) { return kSpreadPrefix + Hex(prefix); }

std::string ToValue(const Spread& spread) {
  return Versioned({{"alphabet_hex", Hex(spread.alphabet)}});
}

std::string ToValue(const log::Phase& phase) {
  return Versioned({{"number", phase.number},
                    {"read_only", phase.read_only()},
                    {"primary", phase.primary},
                    {"folder", phase.folder},
                    {"term", phase.term},
                    {"mended", phase.mended}});
}

std::string ToValue(const ClusterRecord& record) {
  json value = {{"id", record.id},
                {"ack", AckName(record.ack_disk)},
                {"state", record.formed ? "formed" : "forming"},
                {"level", record.level}};
  if (record.first_range) value["first_range"] = ToJson(*record.first_range);
  if (record.setbacks != 0) value["setbacks"] = record.setbacks;
  const Lineage& lineage = record.lineage;
  for (const RecoveryId& one : lineage.recoveries) value["lineage"].push_back(ToJson(one));
  if (lineage.named != RecoveryId()) {
    json& nodes = (value["survivors"] = ToJson(lineage.named))["nodes"] = json::object();
    for (const auto& [name, memory] : lineage.survivors)
      nodes[name] = fmt::format("{:016x}", memory.value);
  }
  return Versioned(value);
}

json ToJson(const Member& member) {
  json value = {{"name", member.name},
                {"role", NameOf(member.role)},
                {"address", member.address},
                {"metrics", member.metrics},
                {"lanes", member.lanes},
                {"zone", member.zone},
                {"release", member.release},
                {"wire_version", member.wire_version},
                {"known_level", member.known_level}};
  if (!member.resp.empty()) value["resp"] = member.resp;
  if (member.lost) value["lost"] = true;
  return value;
}

json ToJson(const Route& route) {
  json value = ToJson(route.range);
  value["epoch"] = route.epoch;
  value["owner"] = {
      {"node", route.owner.node}, {"lane", route.owner.lane}, {"address", route.owner.address}};
  return value;
}

std::string ToValue(const Member& member) {
  json value = ToJson(member);
  value["start"] = member.start;
  return Versioned(value);
}

std::string ToValue(const Route& route) { return Versioned(ToJson(route)); }
std::string ToValue(const RecoveryId& recovery) { return Versioned(ToJson(recovery)); }
std::string RecoveryOrderValue(Epoch epoch) { return Versioned({{"epoch", epoch}}); }
std::string FeedValue(const std::string& disks) { return Versioned({{"disks", disks}}); }

std::string NodeValue(const std::string& name) { return Versioned({{"node", name}}); }

std::string Hex(std::string_view bytes) {
  return absl::BytesToHexString({bytes.data(), bytes.size()});
}

std::string RangeName(RangeId range) { return fmt::format("{:016x}", range); }

}  // namespace weir::control
