#pragma once

#include <string>

namespace weir::node {

// The process's counters, in Prometheus's text format.
std::string MetricsPage();

}  // namespace weir::node
