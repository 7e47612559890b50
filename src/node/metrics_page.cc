#include "node/metrics_page.h"

#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>

#include "base/counter.h"

namespace weir::node {
namespace {

using prometheus::MetricFamily;
using prometheus::MetricType;

MetricFamily Family(std::string_view name, std::string_view help, MetricType type, double value) {
  return {std::string(name), std::string(help), type, {{.counter = {value}, .gauge = {value}}}};
}

double ResidentBytes() {
  double total_pages = 0;
  double resident_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

}  // namespace

std::string MetricsPage() {
  std::vector<MetricFamily> families = {
      Family("process_cpu_seconds_total", "User and system CPU time.", MetricType::Counter,
             static_cast<double>(std::clock()) / CLOCKS_PER_SEC),
      Family("process_resident_memory_bytes", "Resident memory.", MetricType::Gauge,
             ResidentBytes())};
  for (const Counter* counter : Counter::All()) {
    const auto type = counter->name().ends_with("_total") ? MetricType::Counter : MetricType::Gauge;
    families.push_back(Family(counter->name(), counter->help(), type, counter->value()));
  }
  std::ranges::sort(families, {}, &MetricFamily::name);
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace weir::node
