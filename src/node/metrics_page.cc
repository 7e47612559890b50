#include "node/metrics_page.h"

#include <prometheus/text_serializer.h>

#include <algorithm>
#include <ctime>
#include <limits>

#include "common/base/counter.h"
#include "common/base/gauge.h"
#include "common/base/histogram.h"
#include "common/io/loop/loop_totals.h"
#include "common/io/loop/resident.h"
#include "node/background_log.h"

namespace weir::node {
namespace {

using enum ProcessKind;
using prometheus::ClientMetric;
using prometheus::MetricFamily;
using prometheus::MetricType;

// All list what is not here, and a compute node lists what a proxy does.
// The first prefix that fits counts.
constexpr auto kRolesByPrefix = std::to_array<std::pair<std::string_view, ProcessKind>>({
    {"weir_backup_", kBackup},
    {"weir_client_", kProxy},
    {"weir_lease_fences_", kProxy},
    {"weir_owner_", kCompute},
    {"weir_planner_", kCompute},
    {"weir_resp_", kProxy},
    {"weir_journal_", kMemory},
    {"weir_lease_", kMemory},
    {"weir_pool_", kMemory},
    {"weir_replica_", kMemory},
    {"weir_store_", kMemory},
});

const std::time_t start_time = std::time(nullptr);

class Page {
 public:
  ClientMetric& Add(std::string_view name, std::string_view help, MetricType type,
                    Label label = {}) {
    MetricFamily& family =
        families_.try_emplace(name, MetricFamily{std::string(name), std::string(help), type})
            .first->second;
    ClientMetric& series = family.metric.emplace_back();
    if (!label.name.empty()) series.label = {{std::string(label.name), std::string(label.value)}};
    return series;
  }

  std::string Write(ProcessKind kind) && {
    std::vector<MetricFamily> listed;
    for (auto& [name, family] : families_) {
      const auto* const entry = std::ranges::find_if(
          kRolesByPrefix, [name = name](const auto& one) { return name.starts_with(one.first); });
      if (entry == kRolesByPrefix.end() || entry->second == kind ||
          (entry->second == kProxy && kind == kCompute)) {
        listed.push_back(std::move(family));
      }
    }
    return prometheus::TextSerializer().Serialize(listed);
  }

 private:
  std::map<std::string_view, MetricFamily> families_;
};

void AddProcess(Page& page) {
  page.Add("process_cpu_seconds_total", "User and system CPU time.", MetricType::Counter)
      .counter.value = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  page.Add("process_resident_memory_bytes", "Resident memory.", MetricType::Gauge).gauge.value =
      io::ResidentBytes();
  page.Add("process_start_time_seconds", "When the process started, since 1970.", MetricType::Gauge)
      .gauge.value = start_time;
  page.Add("weir_build_info", "Always 1.", MetricType::Gauge, {"version", WEIR_VERSION})
      .gauge.value = 1;
  page.Add("weir_log_dropped_lines_total", "Lines of the log that its reader was too slow for.",
           MetricType::Counter)
      .counter.value = BackgroundLog::DroppedLineCount();
}

void AddLoops(Page& page) {
  // Indexed by io::LoopTotals::Kind.
  constexpr std::array<std::pair<std::string_view, std::string_view>, io::LoopTotals::kKindCount>
      kNames{{
          {"weir_loop_cpu_seconds_total", "Time that an event loop had a CPU."},
          {"weir_loop_runnable_seconds_total", "Time that an event loop waited for a CPU."},
          {"weir_loop_asleep_seconds_total", "Time between an event loop's turns."},
          {"weir_loop_send_seconds_total", "Time that an event loop spent in sending on sockets."},
          {"weir_loop_receive_seconds_total", "Time that an event loop spent in reading sockets."},
          {"weir_loop_sends_total", "An event loop's sends on sockets."},
          {"weir_loop_receives_total", "An event loop's reads of sockets."},
          {"weir_loop_periods_total",
           "Periods, in each of which an event loop sends once on a socket."},
      }};
  for (const auto& [loop, values] : io::LoopTotals::All()) {
    for (size_t kind = 0; kind < kNames.size(); ++kind) {
      const auto [name, help] = kNames[kind];
      page.Add(name, help, MetricType::Counter, {"loop", loop}).counter.value =
          static_cast<double>(values[kind]) / (name.ends_with("_seconds_total") ? 1e9 : 1);
    }
  }
}

ClientMetric::Histogram Cumulative(const Histogram::Totals& totals) {
  ClientMetric::Histogram result{.sample_sum = totals.seconds};
  for (size_t i = 0; i < totals.counts.size(); ++i) {
    result.sample_count += totals.counts[i];
    const double bound = i < Histogram::kBounds.size()
                             ? std::chrono::duration<double>(Histogram::kBounds[i]).count()
                             : std::numeric_limits<double>::infinity();
    result.bucket.push_back({result.sample_count, bound});
  }
  return result;
}

}  // namespace

std::string MetricsPage(ProcessKind kind) {
  Page page;
  AddProcess(page);
  AddLoops(page);
  for (const Counter* counter : Counter::All()) {
    page.Add(counter->name(), counter->help(), MetricType::Counter, counter->label())
        .counter.value = counter->value();
  }
  for (const Gauge* gauge : Gauge::All()) {
    for (const auto& [label, level] : gauge->levels()) {
      page.Add(gauge->name(), gauge->help(), MetricType::Gauge, {gauge->label().name, label})
          .gauge.value = level;
    }
  }
  for (const Histogram* histogram : Histogram::All()) {
    page.Add(histogram->name(), histogram->help(), MetricType::Histogram, histogram->label())
        .histogram = Cumulative(histogram->totals());
  }
  return std::move(page).Write(kind);
}

}  // namespace weir::node
