#include "common/io/security/refused_file.h"

#include <fmt/core.h>

#include <algorithm>

namespace weir::io {
namespace {

Gauge refused_files("weir_refused_files",
                    "Faulty files with credentials, in whose place older contents are in use.");

struct Refusals {
  std::mutex mutex;
  std::map<const RefusedFile*, std::string> faults;
};

// Never destroyed, as a program's client may be a static object too.
Refusals& TheRefusals() {
  static auto* const refusals = new Refusals;
  return *refusals;
}

}  // namespace

RefusedFile::RefusedFile() : level_(refused_files) {}

RefusedFile::~RefusedFile() {
  const std::lock_guard lock(TheRefusals().mutex);
  TheRefusals().faults.erase(this);
}

void RefusedFile::Set(std::string_view flag, const absl::Status& outcome) {
  const std::lock_guard lock(TheRefusals().mutex);
  level_.Set(outcome.ok() ? 0 : 1);
  if (outcome.ok()) {
    TheRefusals().faults.erase(this);
  } else {
    TheRefusals().faults[this] = fmt::format("{} ({})", flag, std::string(outcome.message()));
  }
}

std::vector<std::string> RefusedFile::All() {
  const std::lock_guard lock(TheRefusals().mutex);
  std::vector<std::string> all;
  for (const auto& [file, fault] : TheRefusals().faults) all.push_back(fault);
  std::ranges::sort(all);
  return all;
}

}  // namespace weir::io
