#pragma once

#include <absl/functional/function_ref.h>

#include "control/etcd/etcd.h"
#include "control/membership/cluster.h"

namespace weir::control {

// Raises the level in etcd to the highest that any member knows. FailedPrecondition unless all do.
absl::Status RaiseClusterLevel(Etcd& etcd, const std::string& local_dir = "");

// Does that, and waits until it sees the level in every folder and log. Safe to repeat.
absl::Status FinishUpgrade(const Access& access, absl::FunctionRef<void(const std::string&)> tell);

}  // namespace weir::control
