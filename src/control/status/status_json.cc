#include <nlohmann/json.hpp>

#include "control/status/secondary.h"
#include "control/status/status.h"

namespace weir::control {
namespace {

using nlohmann::json;

json NodeJson(const NodeStatus& node) {
  json value = ToJson(node.member);
  value.update({{"up", node.up},
                {"lost", node.member.lost},
                {"draining", node.draining},
                {"drained", node.drained()},
                {"ranges", node.ranges}});
  if (node.member.role == Role::kMemory) {
    value.update({{"pool_bytes_used", node.pool_bytes_used},
                  {"pool_bytes_max", node.pool_bytes_max},
                  {"log_bytes_used", node.log_bytes_used},
                  {"log_bytes_max", node.log_bytes_max},
                  {"disk_bytes_used", node.disk_bytes_used},
                  {"disk_bytes_max", node.disk_bytes_usable},
                  {"disk_bytes_room", node.disk_bytes_for_puts},
                  {"full", node.full},
                  {"debt_bytes", node.debt_bytes},
                  {"memtables", node.memtables}});
  } else {
    value["links"] = node.links;
  }
  if (const std::optional<Rates>& rates = node.rates) {
    value.update({{"writes_per_s", rates->writes},
                  {"late_writes_per_s", rates->late_writes},
                  {"refused_writes_per_s", rates->refused_writes},
                  {"reads_per_s", rates->reads},
                  {"failed_guards_per_s", rates->failed_guards},
                  {"aborts_per_s", rates->aborts},
                  {"lock_waits_per_s", rates->lock_waits}});
  }
  return value;
}

json RangeJson(const RangeStatus& range) {
  json value = ToJson(range.route);
  value.update({{"owner", range.serving ? json(range.route.owner.node) : json()},
                {"lane", range.serving ? json(range.route.owner.lane) : json()},
                {"caught_up", range.caught_up},
                {"witnesses", range.witnesses},
                {"full", range.full},
                {"bytes", range.bytes},
                {"debt_bytes", range.debt_bytes}});
  return value;
}

json BusyJson(const BusyRange& range) {
  json keys = json::array();
  for (const auto& [key, count] : range.hot.keys) {
    keys.push_back(
        {{"key_hex", Hex(key)}, {"share", static_cast<double>(count) / range.hot.sample_count}});
  }
  return {{"id", RangeName(range.route.range.id)},
          {"writes_per_s", range.rates.writes},
          {"reads_per_s", range.rates.reads},
          {"hot_keys", keys}};
}

}  // namespace

std::string FormatJson(const ClusterStatus& status) {
  json value = {{"healthy", status.healthy},
                {"complete", status.complete()},
                {"time", status.time.time_since_epoch() / 1ms / 1e3},
                {"planner", status.planner.empty() ? json() : json(status.planner)},
                {"nodes", json::array()},
                {"ranges", json::array()},
                {"problems", json::array()}};
  if (!status.record.id.empty()) {
    value.update({{"cluster_id", status.record.id},
                  {"ack", AckName(status.record.ack_disk)},
                  {"level", status.record.level}});
  }
  for (const NodeStatus& node : status.nodes) value["nodes"].push_back(NodeJson(node));
  for (const RangeStatus& range : status.ranges) value["ranges"].push_back(RangeJson(range));
  for (const BusyRange& range : status.busiest) value["busiest"].push_back(BusyJson(range));
  value["read_only"] = status.secondary.has_value();
  if (const std::optional<log::Phase>& phase = status.secondary; phase && phase->follows()) {
    const std::optional<Duration> lag = SecondaryLag(status);
    value["secondary"] = {{"primary_id", phase->primary},
                          {"point", lag ? json(phase->point.time / 1e3) : json()},
                          {"lag_s", lag ? json(*lag / 1.0s) : json()}};
  }
  if (!status.upgrade_step.empty()) value["upgrade_step"] = status.upgrade_step;
  for (const Problem& problem : status.problems) {
    value["problems"].push_back({{"cause", problem.cause}, {"remedy", problem.remedy}});
  }
  return value.dump(-1, ' ', false, json::error_handler_t::replace) + '\n';
}

}  // namespace weir::control
