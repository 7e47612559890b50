#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <span>

#include "common/base/lists.h"
#include "common/base/units.h"
#include "control/status/secondary.h"
#include "control/status/status.h"

namespace weir::control {
namespace {

using Table = std::vector<std::vector<std::string>>;
using Nodes = std::vector<const NodeStatus*>;

constexpr size_t kWidth = 100;
// Of a summary.
constexpr size_t kProblemCountMax = 5;
constexpr size_t kRowCountMax = 6;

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

// For a table whose last column holds keys, so that a long one is all that is cut.
std::string AlignAndCut(const Table& table) {
  std::vector<std::string> lines = absl::StrSplit(Align(table), '\n');
  for (std::string& line : lines) {
    if (line.size() > kWidth) line.replace(kWidth - 3, line.size(), "...");
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

// A command, which runs from "weir" to the end of its clause, stays whole so that it can be copied.
std::string Wrap(std::string text, std::string_view words) {
  constexpr std::string_view kBreak = "\n      ";
  size_t column = text.size();
  while (!words.empty()) {
    const size_t size = words.starts_with("weir ")
                            ? std::min(words.find("; "), words.size() - 1) + 1
                            : std::min({words.find(' '), words.size(), kWidth - kBreak.size()});
    const bool fits = column + 1 + size <= kWidth;
    text.append(fits ? " " : kBreak).append(words.substr(0, size));
    column = (fits ? column + 1 : kBreak.size() - 1) + size;
    words.remove_prefix(std::min(words.find_first_not_of(' ', size), words.size()));
  }
  return text + '\n';
}

// Three digits. Only 0 is shown as 0.
std::string FormatRate(double rate) {
  if (rate >= 999'500) return fmt::format("{:.3g}M", rate / 1e6);
  if (rate >= 999.5) return fmt::format("{:.3g}k", rate / 1e3);
  return fmt::format("{:.0f}", rate > 0 ? std::max(rate, 1.0) : 0);
}

double Share(uint64_t used, uint64_t limit) {
  return static_cast<double>(used) / static_cast<double>(std::max<uint64_t>(limit, 1));
}

std::string FormatUse(uint64_t used, uint64_t limit) {
  return fmt::format("{:.0f}% of {}", 100 * Share(used, limit), FormatSize(limit));
}

std::string Verdict(const ClusterStatus& status) {
  if (status.other_version) return "VERSION MISMATCH";
  if (!status.healthy) return "NOT HEALTHY";
  // Whoever restarts nodes in turn waits for the word "healthy".
  if (!status.complete()) return "DEGRADED";
  if (std::ranges::any_of(status.ranges, &RangeStatus::full)) return "Healthy, but REFUSING PUTS";
  return status.problems.empty() ? "Healthy" : "Healthy, but see below";
}

std::string Headline(const ClusterStatus& status) {
  if (status.nodes.empty()) return "NO REPORT\n";
  uint64_t bytes = 0;
  for (const RangeStatus& range : status.ranges) bytes += range.bytes;
  return fmt::format(
      "{}: {} of {} nodes up, {} of {} ranges served, {} stored\n", Verdict(status),
      std::ranges::count(status.nodes, true, &NodeStatus::up),
      std::ranges::count_if(status.nodes, [](const auto& node) { return !node.member.lost; }),
      std::ranges::count(status.ranges, true, &RangeStatus::serving), status.ranges.size(),
      FormatSize(bytes));
}

std::string Contention(const Rates& total) {
  if (total.failed_guards + total.aborts + total.lock_waits == 0) return "";
  return fmt::format("Transactions: {} failed guards/s, {} aborts/s, {} waits for locks/s\n",
                     FormatRate(total.failed_guards), FormatRate(total.aborts),
                     FormatRate(total.lock_waits));
}

std::string Traffic(const ClusterStatus& status) {
  if (status.nodes.empty()) return "";
  Rates total;
  uint64_t debt_bytes = 0;
  for (const NodeStatus& node : status.nodes) {
    total += node.rates.value_or(Rates{});
    debt_bytes += node.debt_bytes;
  }
  if (std::ranges::none_of(status.nodes, [](const auto& node) { return node.rates.has_value(); })) {
    return fmt::format("Merge debt {}\n", FormatSize(debt_bytes));
  }
  return fmt::format("{} writes/s ({} over 50 ms, {} refused), {} reads/s, merge debt {}\n{}",
                     FormatRate(total.writes), FormatRate(total.late_writes),
                     FormatRate(total.refused_writes), FormatRate(total.reads),
                     FormatSize(debt_bytes), Contention(total));
}

std::string Problems(std::span<const Problem> problems, Detail detail) {
  const size_t shown =
      detail == Detail::kAll ? problems.size() : std::min(problems.size(), kProblemCountMax);
  std::string text = problems.empty() ? "" : "\n";
  for (const Problem& problem : problems.first(shown)) {
    text += Wrap("  !", problem.cause) + Wrap("    to mend:", problem.remedy);
  }
  if (shown == problems.size()) return text;
  return text + fmt::format("  ! and {} more; --all lists them\n", problems.size() - shown);
}

std::string StateOf(const NodeStatus& node, const ClusterStatus& status) {
  if (node.refuses) return "NO ACCESS";
  if (!node.up) return node.member.lost ? "lost" : "DOWN";
  if (node.full) return "FULL";
  if (node.draining) return node.drained() ? "drained" : "draining";
  return node.member.name == status.planner ? "up, planner" : "up";
}

std::string VersionOf(const Member& member) {
  if (member.release.empty()) return "?";
  return fmt::format("{}/{}", absl::CHexEscape(member.release), member.wire_version);
}

std::vector<std::string> NodeRow(const NodeStatus& node, const ClusterStatus& status) {
  const bool computes = node.member.role == Role::kCompute;
  std::vector row = {node.member.name, StateOf(node, status), VersionOf(node.member),
                     computes ? node.member.resp : node.member.address};
  if (!node.up) return row;
  row.push_back(std::to_string(node.ranges));
  if (const std::optional<Rates>& rates = node.rates) {
    row.insert(row.end(), {FormatRate(rates->writes), FormatRate(rates->late_writes),
                           FormatRate(rates->refused_writes), FormatRate(rates->reads)});
  } else if (!computes) {
    row.insert(row.end(), {FormatUse(node.log_bytes_used, node.log_bytes_max),
                           FormatSize(node.disk_bytes_used), FormatSize(node.disk_bytes_for_puts),
                           FormatSize(node.debt_bytes)});
  }
  return row;
}

// A summary shows those in trouble, and then the busiest or the fullest.
auto Urgency(const NodeStatus* node) {
  const Rates rates = node->rates.value_or(Rates{});
  return std::tuple(!node->member.lost, !node->up, node->full, node->draining,
                    rates.refused_writes + rates.late_writes, rates.writes + rates.reads,
                    std::max(Share(node->log_bytes_used, node->log_bytes_max),
                             1 - Share(node->disk_bytes_for_puts, node->disk_bytes_usable)));
}

std::string NodeTable(const ClusterStatus& status, Role role, Detail detail) {
  Nodes nodes;
  for (const NodeStatus& node : status.nodes) {
    if (node.member.role == role) nodes.push_back(&node);
  }
  if (nodes.empty()) return "";
  std::string rest;
  if (detail == Detail::kSummary && nodes.size() > kRowCountMax) {
    std::ranges::stable_sort(nodes, std::greater(), Urgency);
    const std::span hidden = std::span(nodes).subspan(kRowCountMax - 1);
    rest = fmt::format("and {} more, {} of them up, none {}; --all lists them\n", hidden.size(),
                       std::ranges::count(hidden, true, &NodeStatus::up),
                       role == Role::kCompute ? "worse off" : "fuller");
    nodes.resize(kRowCountMax - 1);
  }
  Table table(1);
  if (role == Role::kCompute) {
    table[0] = {"COMPUTE",  "STATE",     "VERSION", "RESP",   "RANGES",
                "WRITES/S", "OVER 50MS", "REFUSED", "READS/S"};
  } else {
    table[0] = {"MEMORY",        "STATE", "VERSION", "ADDRESS",   "COPIES",
                "POOL FOR LOGS", "DISK",  "ROOM",    "MERGE DEBT"};
  }
  for (const NodeStatus* node : nodes) table.push_back(NodeRow(*node, status));
  return Align(table) + rest;
}

std::string RangeTable(std::span<const RangeStatus> ranges, Detail detail) {
  if (ranges.empty()) return "";
  if (detail == Detail::kSummary && ranges.size() > kRowCountMax) {
    return fmt::format("\n{} ranges, the largest {}; --all lists them\n", ranges.size(),
                       FormatSize(std::ranges::max(ranges, {}, &RangeStatus::bytes).bytes));
  }
  Table table = {{"OWNER", "REPLICAS", "SIZE", "DEBT", "RANGE FROM"}};
  for (const RangeStatus& range : ranges) {
    const Route& route = range.route;
    std::vector<std::string> replicas = route.range.replicas;
    for (std::string& node : replicas) {
      if (!Has(range.caught_up, node)) node = fmt::format("({})", node);
    }
    table.push_back(
        {range.serving ? fmt::format("{}/{}", route.owner.node, route.owner.lane) : "NONE",
         fmt::format("{}", fmt::join(replicas, " ")), FormatSize(range.bytes),
         FormatSize(range.debt_bytes), Printable(route.range.bounds.start)});
  }
  return AlignAndCut(table);
}

std::string BusyTable(std::span<const BusyRange> ranges, Detail detail) {
  if (ranges.empty()) return "";
  Table table = {{"BUSIEST", "WRITES/S", "READS/S", "RANGE FROM"}};
  for (const auto& [route, rates, hot] : ranges) {
    table.push_back({fmt::format("{}/{}", route.owner.node, route.owner.lane),
                     FormatRate(rates.writes), FormatRate(rates.reads),
                     Printable(route.range.bounds.start)});
    for (const auto& [key, count] : hot.keys) {
      table.push_back({"", "", "",
                       fmt::format("about {:.0f}% for the key {}",
                                   100 * Share(count, hot.sample_count), Printable(key))});
      if (detail == Detail::kSummary) break;
    }
  }
  return AlignAndCut(table);
}

}  // namespace

std::string FormatText(const ClusterStatus& status, Detail detail) {
  const std::string problems = Problems(status.problems, detail);
  if (status.locked_out && !status.other_version) return "NO ACCESS\n" + problems;
  const std::string nodes =
      NodeTable(status, Role::kCompute, detail) + NodeTable(status, Role::kMemory, detail);
  if (status.locked_out) return Verdict(status) + '\n' + problems + nodes;
  const std::string upgrade =
      status.upgrade_step.empty() ? "" : '\n' + Wrap("Upgrading:", status.upgrade_step);
  return Headline(status) + Traffic(status) + SecondaryLine(status) + problems + upgrade + nodes +
         RangeTable(status.ranges, detail) + BusyTable(status.busiest, detail);
}

}  // namespace weir::control
