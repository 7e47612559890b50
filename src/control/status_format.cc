#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "control/status.h"

namespace weir::control {
namespace {

using nlohmann::json;
using Table = std::vector<std::vector<std::string>>;

constexpr size_t kRangeRowCountMax = 40;

json NodeJson(const NodeStatus& node) {
  json value = ToJson(node.member);
  value.update({{"up", node.up},
                {"lost", node.member.lost},
                {"draining", node.draining},
                {"ranges", node.ranges}});
  if (node.member.role == Role::kMemory) {
    value.update({{"pool_bytes_used", node.pool_bytes_used},
                  {"pool_bytes_max", node.pool_bytes_max},
                  {"disk_bytes_used", node.disk_bytes_used},
                  {"debt_bytes", node.debt_bytes},
                  {"memtables", node.memtables}});
  }
  return value;
}

json RangeJson(const RangeStatus& range) {
  json value = ToJson(range.route);
  value.update({{"owner", range.serving ? json(range.route.owner.node) : json()},
                {"lane", range.serving ? json(range.route.owner.lane) : json()},
                {"caught_up", range.caught_up},
                {"bytes", range.bytes},
                {"debt_bytes", range.debt_bytes}});
  return value;
}

std::string Align(const Table& table) {
  std::vector<size_t> widths(table.front().size());
  for (const auto& row : table) {
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  for (const auto& row : table) {
    text += '\n';
    for (size_t i = 0; i < row.size(); ++i) text += fmt::format("{:{}}  ", row[i], widths[i]);
    text.erase(text.find_last_not_of(' ') + 1);
  }
  return text + '\n';
}

std::string Headline(const ClusterStatus& status) {
  uint64_t bytes = 0;
  uint64_t debt_bytes = 0;
  for (const RangeStatus& range : status.ranges) {
    bytes += range.bytes;
    debt_bytes += range.debt_bytes;
  }
  return fmt::format(
      "{}: {} of {} nodes up, {} of {} ranges served, {} stored, merge debt {}\n",
      status.healthy ? "Healthy" : "NOT HEALTHY",
      std::ranges::count(status.nodes, true, &NodeStatus::up),
      std::ranges::count_if(status.nodes, [](const auto& node) { return !node.member.lost; }),
      std::ranges::count(status.ranges, true, &RangeStatus::serving), status.ranges.size(),
      FormatSize(bytes), FormatSize(debt_bytes));
}

Table NodeTable(const ClusterStatus& status) {
  Table table = {{"NODE", "STATE", "ADDRESS", "RANGES", "RESP", "POOL", "DISK", "DEBT"}};
  for (const NodeStatus& node : status.nodes) {
    const Member& member = node.member;
    std::string up = !node.draining ? "up" : node.ranges > 0 ? "draining" : "drained";
    if (member.name == status.planner) up += ", planner";
    auto& row = table.emplace_back();
    const char* down = member.lost ? "lost" : "DOWN";
    row = {member.name, node.up ? up : down, member.address};
    if (!node.up) continue;
    row.insert(row.end(), {std::to_string(node.ranges), member.resp});
    if (member.role == Role::kCompute) continue;
    row.insert(row.end(),
               {FormatSize(node.pool_bytes_used) + " of " + FormatSize(node.pool_bytes_max),
                FormatSize(node.disk_bytes_used), FormatSize(node.debt_bytes)});
  }
  return table;
}

Table RangeTable(std::span<const RangeStatus> ranges) {
  Table table = {{"OWNER", "REPLICAS", "SIZE", "DEBT", "RANGE FROM"}};
  for (const RangeStatus& range : ranges) {
    const Route& route = range.route;
    std::vector<std::string> replicas = route.range.replicas;
    for (std::string& node : replicas) {
      if (std::ranges::count(range.caught_up, node) == 0) node = fmt::format("({})", node);
    }
    table.push_back(
        {range.serving ? fmt::format("{}/{}", route.owner.node, route.owner.lane) : "NONE",
         fmt::format("{}", fmt::join(replicas, " ")), FormatSize(range.bytes),
         FormatSize(range.debt_bytes), Printable(route.range.bounds.start)});
  }
  return table;
}

}  // namespace

std::string FormatJson(const ClusterStatus& status) {
  json value = {{"healthy", status.healthy},
                {"planner", status.planner.empty() ? json() : json(status.planner)},
                {"nodes", json::array()},
                {"ranges", json::array()},
                {"problems", json::array()}};
  if (!status.record.id.empty()) {
    value.update({{"cluster_id", status.record.id}, {"ack", AckName(status.record.ack_disk)}});
  }
  for (const NodeStatus& node : status.nodes) value["nodes"].push_back(NodeJson(node));
  for (const RangeStatus& range : status.ranges) value["ranges"].push_back(RangeJson(range));
  for (const Problem& problem : status.problems) {
    value["problems"].push_back({{"cause", problem.cause}, {"remedy", problem.remedy}});
  }
  return value.dump(-1, ' ', false, json::error_handler_t::replace) + '\n';
}

std::string FormatText(const ClusterStatus& status) {
  std::string text = Headline(status);
  for (const Problem& problem : status.problems) {
    text += fmt::format("  ! {}\n    to mend: {}\n", problem.cause, problem.remedy);
  }
  text += Align(NodeTable(status));
  const size_t shown = std::min(status.ranges.size(), kRangeRowCountMax);
  if (shown > 0) text += Align(RangeTable(std::span(status.ranges).first(shown)));
  if (shown < status.ranges.size()) {
    text += fmt::format("and {} more ranges; --json lists all\n", status.ranges.size() - shown);
  }
  return text;
}

}  // namespace weir::control
