#include "cli/commands.h"

#include <fmt/core.h>

namespace weir::cli {

void OnRun(CLI::App& command, std::function<absl::Status()> run) {
  command.callback([run = std::move(run)] {
    const absl::Status status = run();
    if (status.ok()) return;
    std::fflush(stdout);
    fmt::print(stderr, "weir: {}\n", std::string(status.message()));
    throw CLI::RuntimeError(1);
  });
}

}  // namespace weir::cli
