#include "common/io/loop/loop_totals.h"

#include <mutex>

namespace weir::io {
namespace {

struct Registry {
  std::mutex mutex;
  std::map<const LoopTotals*, std::string> names;
};

// Never destroyed, since a program's static client may have a loop.
Registry& TheRegistry() {
  static auto* const registry = new Registry;
  return *registry;
}

}  // namespace

LoopTotals::~LoopTotals() {
  const std::lock_guard lock(TheRegistry().mutex);
  TheRegistry().names.erase(this);
}

void LoopTotals::Publish(std::string name) {
  const std::lock_guard lock(TheRegistry().mutex);
  TheRegistry().names[this] = std::move(name);
}

std::map<std::string, LoopTotals::Values> LoopTotals::All() {
  std::map<std::string, Values> all;
  const std::lock_guard lock(TheRegistry().mutex);
  for (const auto& [totals, name] : TheRegistry().names) {
    Values& sums = all[name];
    for (size_t kind = 0; kind < kKindCount; ++kind) sums[kind] += totals->values_[kind];
  }
  return all;
}

}  // namespace weir::io
