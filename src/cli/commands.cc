#include "cli/commands.h"

namespace weir::cli {

void OnRun(CLI::App& command, std::function<absl::Status()> run) {
  command.callback([run = std::move(run)] {
    const absl::Status status = run();
    if (!status.ok()) throw CLI::RuntimeError(std::string(status.message()), 1);
  });
}

}  // namespace weir::cli
