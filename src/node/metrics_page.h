#pragma once

#include <cstdint>
#include <string>

namespace weir::node {

enum class ProcessKind : uint8_t { kCompute, kMemory, kProxy, kBackup };

// The metrics that belong to that kind of process, in Prometheus's text format.
std::string MetricsPage(ProcessKind kind);

}  // namespace weir::node
