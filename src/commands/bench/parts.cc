#include "commands/bench/parts.h"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

namespace weir::bench {
namespace {

using Json = nlohmann::json;

// Further apart, and the seconds of the parts' time lines would not be the same ones.
constexpr double kStartGapMaxS = 0.5;

Duration ToDuration(const Json& count, Duration unit) {
  return Duration(std::llround(count.get<double>() * unit.count()));
}

Settings ReadSettings(const Json& json) {
  Settings settings = {.shape_name = json.at("shape"),
                       .interface = json.at("interface"),
                       .duration = ToDuration(json.at("duration_s"), 1s),
                       .warm_up = ToDuration(json.at("warm_up_s"), 1s),
                       .part = json.at("part"),
                       .parts = json.at("parts"),
                       .threads = json.at("threads"),
                       .tick = ToDuration(json.at("tick_ms"), 1ms),
                       .closed_loop = json.at("loop") == "closed",
                       .window = json.at("window"),
                       .backlog = json.at("backlog")};
  settings.shape = {.rate = settings.closed_loop ? 0 : json.at("rate").get<double>(),
                    .lookups_per_write = json.at("lookups_per_write"),
                    .scans_per_write = json.at("scans_per_write"),
                    .keys = json.at("keys"),
                    .trip_keys = json.at("trip_keys"),
                    .ungrouped = json.at("ungrouped"),
                    .value_size = json.at("value_size"),
                    .value_size_max = json.at("value_size_max"),
                    .json_values = json.value("json_values", false),
                    .connections = json.at("connections"),
                    .pipeline = json.at("pipeline"),
                    .batch = json.value("batch", 0U)};
  return settings;
}

Outcomes ReadOutcomes(const Json& json) {
  Outcomes outcomes = {.slow = json.at("slow"),
                       .refused = json.at("refused"),
                       .slow_refused = json.at("slow_refused"),
                       .unknown = json.at("unknown"),
                       .unissued = json.at("unissued"),
                       .worst_failure_wait = ToDuration(json.at("worst_failure_ms"), 1ms)};
  const Duration worst = ToDuration(json.at("worst_ms"), 1ms);
  for (const Json& bucket : json.at("histogram_ns")) {
    outcomes.waits.Add(std::min(Duration(bucket.at(0).get<int64_t>()), worst), bucket.at(1));
  }
  return outcomes;
}

Second ReadSecond(const Json& timeline, size_t index) {
  const auto at = [&](const std::string& name) { return timeline.at(name).at(index); };
  Second second;
  for (size_t kind = 0; kind < kKindCount; ++kind) {
    const std::string name(kKindNames[kind]);
    second.done[kind].Set(at(name));
    second.worst_ns[kind].Set(ToDuration(at(name + "_worst_ms"), 1ms).count());
  }
  second.slow_lookups.Set(at("lookups_slow"));
  second.misses.Set(at("misses"));
  second.stall_ns.Set(ToDuration(at("stall_ms"), 1ms).count());
  return second;
}

Tally ReadTally(const Json& json) {
  Tally tally;
  for (size_t kind = 0; kind < kKindCount; ++kind) {
    tally.outcomes[kind] = ReadOutcomes(json.at(std::string(kKindNames[kind])));
  }
  const Json& timeline = json.at("timeline");
  for (size_t index = 0; index < timeline.value("misses", Json()).size(); ++index) {
    tally.timeline.push_back(ReadSecond(timeline, index));
  }
  tally.written_bytes = json.at("user_bytes");
  tally.declined = json.value("declined", uint64_t{0});
  tally.worst_stall = ToDuration(json.at("worst_stall_ms"), 1ms);
  tally.first_failure = json.at("first_failure");
  return tally;
}

Result ReadResult(const Json& json) {
  Result result = {.settings = ReadSettings(json.at("settings")),
                   .live_keys = json.at("live_keys"),
                   .load_time = ToDuration(json.at("load_s"), 1s),
                   .settle_time = ToDuration(json.at("settle_s"), 1s),
                   .started_at = json.at("started_at"),
                   .elapsed = ToDuration(json.at("elapsed_s"), 1s),
                   .interrupted = json.at("interrupted"),
                   .tally = ReadTally(json),
                   .costs = {.own_cpu_s = json.at("generator_cpu_s"),
                             .by_role = json.at("node_totals"),
                             .unread_nodes = json.at("unread_nodes")},
                   .wrong = {.examples = json.at("wrong_examples")},
                   .keys_read_back = json.at("keys_read_back")};
  result.wrong.count.Set(json.at("wrong"));
  result.settings.read_back = result.keys_read_back > 0;
  const std::string failure = json.at("failure_afterwards");
  if (!failure.empty()) result.afterwards = absl::UnavailableError(failure);
  return result;
}

// Machines may differ in their threads, and so in nothing that the load depends on.
bool SameLoad(const Settings& a, const Settings& b) {
  return a.shape_name == b.shape_name && a.interface == b.interface && a.shape == b.shape &&
         a.duration == b.duration && a.closed_loop == b.closed_loop && a.parts == b.parts;
}

absl::Status CheckOneRun(std::span<const Result> parts) {
  if (parts.empty()) return absl::InvalidArgumentError("there is nothing to merge");
  const Result& first = parts.front();
  const auto refuse = [&](uint32_t number, std::string_view problem) {
    return absl::InvalidArgumentError(
        fmt::format("part {}/{} {}", number, first.settings.parts, problem));
  };
  for (const Result& part : parts) {
    const uint32_t number = part.settings.part;
    if (!SameLoad(part.settings, first.settings) || number < 1 || number > part.settings.parts) {
      return refuse(number, "ran with other flags");
    }
    if (std::abs(part.started_at - first.started_at) > kStartGapMaxS) {
      return refuse(number, "ran at another time; give all parts one --start-at");
    }
  }
  for (uint32_t number = 1; number <= first.settings.parts; ++number) {
    const auto count = std::ranges::count_if(
        parts, [number](const Result& part) { return part.settings.part == number; });
    if (count != 1) return refuse(number, count == 0 ? "is missing" : "is given twice");
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Result> ParseReport(std::string_view output) {
  output = output.substr(0, output.find_last_not_of("\r\n") + 1);
  try {
    return ReadResult(Json::parse(output.substr(output.rfind('\n') + 1)));
  } catch (const Json::exception&) {
    return absl::InvalidArgumentError("the last line is not a result of weir bench --json");
  }
}

// Every part has read the whole cluster's costs, so the first one's stand for all.
absl::StatusOr<Result> MergeParts(std::span<const Result> parts) {
  if (absl::Status status = CheckOneRun(parts); !status.ok()) return status;
  Result whole = parts.front();
  whole.settings.part = whole.settings.parts = 1;
  for (const Result& part : parts.subspan(1)) {
    whole.settings.threads += part.settings.threads;
    whole.live_keys += part.live_keys;
    whole.load_time = std::max(whole.load_time, part.load_time);
    whole.elapsed = std::max(whole.elapsed, part.elapsed);
    whole.interrupted |= part.interrupted;
    whole.tally.Merge(part.tally);
    whole.costs.own_cpu_s += part.costs.own_cpu_s;
    whole.wrong.Merge(part.wrong);
    whole.keys_read_back += part.keys_read_back;
    whole.afterwards.Update(part.afterwards);
  }
  whole.parts.assign(parts.begin(), parts.end());
  std::ranges::sort(whole.parts, {}, [](const Result& part) { return part.settings.part; });
  return whole;
}

}  // namespace weir::bench
