#include "commands/bench/report.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace weir::bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::pair<std::string_view, double> kQuantiles[] = {
    {"p50", 0.5}, {"p90", 0.9}, {"p99", 0.99}, {"p99.9", 0.999}, {"p99.99", 0.9999}};

double Milliseconds(const SharedNumber& ns) { return ns / 1e6; }
using bench::Milliseconds;

std::string Heading(const Result& result) {
  const Settings& settings = result.settings;
  const std::string loop =
      settings.closed_loop
          ? fmt::format("CLOSED LOOP with {} in flight", settings.window * settings.threads)
          : fmt::format("open loop at {:.0f} writes/s", settings.shape.rate / settings.parts);
  const std::string part =
      settings.parts > 1 ? fmt::format(", part {}/{}", settings.part, settings.parts) : "";
  return fmt::format("{} through {}{}: {} for {:.1f} s, {} live keys, {} thread{}\n",
                     settings.shape_name, settings.interface, part, loop, Seconds(result.elapsed),
                     result.live_keys, settings.threads, settings.threads > 1 ? "s" : "");
}

std::string WaitTable(const Result& result) {
  std::string text = fmt::format("{:<11}{:>11}{:>10}", "waits in ms", "count", "per s");
  for (const auto& [name, quantile] : kQuantiles) text += fmt::format("{:>9}", name);
  text += fmt::format("{:>9}{:>10}\n", "worst", "misses");
  for (const Kind kind : {kWrite, kDelete, kLookup, kScan}) {
    const Outcomes& outcomes = result.tally.outcomes[kind];
    if (outcomes.waits.count() + outcomes.failed() == 0) continue;
    text += fmt::format("{:<11}{:>11}{:>10.0f}", kKindNames[kind], outcomes.waits.count(),
                        result.Rate(kind));
    for (const auto& [name, quantile] : kQuantiles) {
      const std::optional<Duration> wait = outcomes.Quantile(quantile);
      text += wait ? fmt::format("{:>9.2f}", Milliseconds(*wait)) : fmt::format("{:>9}", "failed");
    }
    text +=
        fmt::format("{:>9.2f}{:>10}\n", Milliseconds(outcomes.waits.worst()), outcomes.misses());
  }
  return text;
}

std::string MissLines(const Tally& tally) {
  std::string text;
  for (const Kind kind : {kWrite, kDelete, kLookup, kScan}) {
    const Outcomes& outcomes = tally.outcomes[kind];
    if (outcomes.misses() == 0) continue;
    text += fmt::format("missed {}: {} refused, {} unknown, {} not issued", kKindNames[kind],
                        outcomes.refused, outcomes.unknown, outcomes.unissued);
    if (outcomes.slow > 0)
      text += fmt::format(", {} over {} ms", outcomes.slow, kWriteWaitMax / 1ms);
    if (outcomes.worst_failure_wait > 0s) {
      text += fmt::format("; slowest failure {:.2f} ms", Milliseconds(outcomes.worst_failure_wait));
    }
    text += '\n';
  }
  if (tally.declined > 0)
    text += fmt::format("transfers declined for lack of money: {}\n", tally.declined);
  if (!tally.first_failure.empty()) text += fmt::format("first failure: {}\n", tally.first_failure);
  return text;
}

std::string CostLines(const Result& result) {
  if (!result.OwnCpu()) return {};
  std::string text =
      fmt::format("CPU-s per million SETs and lookups: generator {:.2f}", *result.OwnCpu());
  if (const auto nodes = result.NodeCpu()) text += fmt::format("; all nodes {:.2f}", *nodes);
  for (const auto& [role, cpu] : result.NodeCpuByRole())
    text += fmt::format(", {} {:.2f}", role, cpu);
  text += '\n';

  std::vector<std::string> work;
  if (const auto count = result.Flushes()) work.push_back(fmt::format("{:.0f} flushes", *count));
  if (const auto count = result.Merges()) work.push_back(fmt::format("{:.0f} merges", *count));
  if (const auto ratio = result.DiskBytesPerUserByte()) {
    work.push_back(fmt::format("{:.2f} bytes to disk per user byte", *ratio));
  }
  if (!work.empty()) text += fmt::format("over all copies: {}\n", fmt::join(work, ", "));
  if (!result.costs.unread_nodes.empty()) {
    text += fmt::format("not counted, being down or restarted: {}\n",
                        fmt::join(result.costs.unread_nodes, ", "));
  }
  return text;
}

std::string PartTable(const std::vector<Result>& parts) {
  if (parts.empty()) return {};
  std::string text =
      "part  writes/s  worst write, ms  missed writes  generator's worst stall, ms  its load\n";
  for (const Result& part : parts) {
    const Outcomes& writes = part.tally.outcomes[kWrite];
    text += fmt::format("{:>4}{:>10.0f}{:>17.2f}{:>15}{:>29.2f}{:>9.0f}%{}\n", part.settings.part,
                        part.Rate(kWrite), Milliseconds(writes.waits.worst()), writes.misses(),
                        Milliseconds(part.tally.worst_stall), 100 * part.GeneratorLoad(),
                        part.GeneratorIsSaturated() ? ", saturated" : "");
  }
  return text;
}

Json OrNull(std::optional<double> number) { return number ? Json(*number) : Json(); }

Json SettingsJson(const Settings& settings) {
  const Shape& shape = settings.shape;
  return {{"shape", settings.shape_name},
          {"interface", settings.interface},
          {"loop", settings.closed_loop ? "closed" : "open"},
          {"rate", settings.closed_loop ? Json() : Json(shape.rate)},
          {"keys", shape.keys},
          {"duration_s", Seconds(settings.duration)},
          {"warm_up_s", Seconds(settings.warm_up)},
          {"lookups_per_write", shape.lookups_per_write},
          {"scans_per_write", shape.scans_per_write},
          {"trip_keys", shape.trip_keys},
          {"ungrouped", shape.ungrouped},
          {"value_size", shape.value_size},
          {"value_size_max", shape.value_size_max},
          {"json_values", shape.json_values},
          {"connections", shape.connections},
          {"pipeline", shape.pipeline},
          {"batch", shape.batch},
          {"part", settings.part},
          {"parts", settings.parts},
          {"threads", settings.threads},
          {"tick_ms", Milliseconds(settings.tick.value_or(0ms))},
          {"window", settings.window},
          {"backlog", settings.backlog}};
}

Json OutcomesJson(const Outcomes& outcomes, double rate) {
  Json json = {{"count", outcomes.waits.count()}, {"rate", rate}};
  for (const auto& [name, quantile] : kQuantiles) {
    const std::optional<Duration> wait = outcomes.Quantile(quantile);
    json[fmt::format("{}_ms", name)] = wait ? Json(Milliseconds(*wait)) : Json();
  }
  json.update({{"worst_ms", Milliseconds(outcomes.waits.worst())},
               {"misses", outcomes.misses()},
               {"slow", outcomes.slow},
               {"refused", outcomes.refused},
               {"unknown", outcomes.unknown},
               {"unissued", outcomes.unissued},
               {"slow_refused", outcomes.slow_refused},
               {"worst_failure_ms", Milliseconds(outcomes.worst_failure_wait)},
               {"histogram_ns", outcomes.waits.Buckets()}});
  return json;
}

// One array for each series, up to the last second in which anything ended.
Json TimelineJson(const std::vector<Second>& timeline) {
  const auto eventful = [](const Second& second) {
    return second.misses > 0 || std::ranges::any_of(second.done, [](int64_t n) { return n > 0; });
  };
  const auto end = std::find_if(timeline.rbegin(), timeline.rend(), eventful).base();
  Json json = Json::object();
  for (const Second& second : std::span(timeline.begin(), end)) {
    for (size_t kind = 0; kind < kKindCount; ++kind) {
      const std::string name(kKindNames[kind]);
      json[name].push_back(int64_t{second.done[kind]});
      json[name + "_worst_ms"].push_back(Milliseconds(second.worst_ns[kind]));
    }
    json["lookups_slow"].push_back(int64_t{second.slow_lookups});
    json["misses"].push_back(int64_t{second.misses});
    json["stall_ms"].push_back(Milliseconds(second.stall_ns));
  }
  return json;
}

Json PartJson(const Result& part) {
  return {{"part", part.settings.part},
          {"worst_stall_ms", Milliseconds(part.tally.worst_stall)},
          {"generator_saturated", part.GeneratorIsSaturated()},
          {"generator_cpu_s", part.costs.own_cpu_s},
          {"writes", OutcomesJson(part.tally.outcomes[kWrite], part.Rate(kWrite))},
          {"timeline", TimelineJson(part.tally.timeline)}};
}

}  // namespace

std::string ProgressLine(size_t seconds, const Second& second, int64_t wrong) {
  const double worst_write_ms =
      std::max(Milliseconds(second.worst_ns[kWrite]), Milliseconds(second.worst_ns[kDelete]));
  return fmt::format(
      "{:>4} s {:>8} writes, worst {:6.1f} ms {:>8} lookups, worst {:6.1f} ms  {} missed, {} wrong",
      seconds, int64_t{second.done[kWrite]}, worst_write_ms, int64_t{second.done[kLookup]},
      Milliseconds(second.worst_ns[kLookup]), int64_t{second.misses}, wrong);
}

std::string TextReport(const Result& result) {
  std::string text = Heading(result) + WaitTable(result) + MissLines(result.tally);
  if (!result.settings.closed_loop) {
    text += fmt::format("generator's worst stall: {:.2f} ms (included in the waits)\n",
                        Milliseconds(result.tally.worst_stall));
  }
  text += PartTable(result.parts) + CostLines(result);
  if (result.settings.read_back) text += fmt::format("keys read back: {}\n", result.keys_read_back);
  text += fmt::format("wrong answers: {}\n", int64_t{result.wrong.count});
  for (const std::string& example : result.wrong.examples) text += fmt::format("  {}\n", example);
  const std::vector<std::string> reasons = result.ReasonsNotHeld();
  if (reasons.empty()) return text + "held: yes\n";
  return text + fmt::format("held: no ({})\n", fmt::join(reasons, "; "));
}

std::string JsonReport(const Result& result) {
  const std::vector<std::string> reasons = result.ReasonsNotHeld();
  Json json = {{"format", 1},
               {"held", reasons.empty()},
               {"not_held_because", reasons},
               {"wrong", int64_t{result.wrong.count}},
               {"wrong_examples", result.wrong.examples},
               {"settings", SettingsJson(result.settings)},
               {"live_keys", result.live_keys},
               {"load_s", Seconds(result.load_time)},
               {"settle_s", Seconds(result.settle_time)},
               {"started_at", result.started_at},
               {"elapsed_s", Seconds(result.elapsed)},
               {"interrupted", result.interrupted},
               {"keys_read_back", result.keys_read_back},
               {"failure_afterwards", std::string(result.afterwards.message())},
               {"declined", result.tally.declined},
               {"first_failure", result.tally.first_failure},
               {"worst_stall_ms", Milliseconds(result.tally.worst_stall)},
               {"generator_saturated", result.GeneratorIsSaturated()},
               {"generator_cpu_s", result.costs.own_cpu_s},
               {"cpu_s_per_million",
                {{"generator", OrNull(result.OwnCpu())},
                 {"nodes", OrNull(result.NodeCpu())},
                 {"by_role", result.NodeCpuByRole()}}},
               {"flushes", OrNull(result.Flushes())},
               {"merges", OrNull(result.Merges())},
               {"user_bytes", result.tally.written_bytes},
               {"disk_bytes_per_user_byte", OrNull(result.DiskBytesPerUserByte())},
               {"unread_nodes", result.costs.unread_nodes},
               {"node_totals", result.costs.by_role}};
  for (const Kind kind : {kWrite, kDelete, kLookup, kScan}) {
    json[std::string(kKindNames[kind])] =
        OutcomesJson(result.tally.outcomes[kind], result.Rate(kind));
  }
  json["timeline"] = TimelineJson(result.tally.timeline);
  for (const Result& part : result.parts) json["parts"].push_back(PartJson(part));
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace weir::bench
