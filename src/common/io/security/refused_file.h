#pragma once

#include <absl/status/status.h>

#include <string>
#include <vector>

#include "common/base/gauge.h"

namespace weir::io {

// Tells the status and the metrics that this process runs on the older contents of a file with
// credentials, for as long as that is so.
class RefusedFile {
 public:
  RefusedFile();
  ~RefusedFile();

  // Takes the outcome of the latest reading.
  void Set(std::string_view flag, const absl::Status& outcome);

  // The flag and the fault of each such file. Thread-safe.
  static std::vector<std::string> All();

 private:
  Gauge::Part level_;
};

}  // namespace weir::io
