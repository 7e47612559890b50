#pragma once

#include <absl/status/status.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <functional>

namespace weir::cli {

// Sets what a subcommand does. A failure's message is printed, and the program exits with 1.
void OnRun(CLI::App& command, std::function<absl::Status()> run);

// From now on SIGINT and SIGTERM only set this flag. A second one ends the program at once.
const std::atomic<bool>& CatchInterrupts();

void AddNodeCommands(CLI::App& app);  // compute, memory, proxy
void AddInitCommand(CLI::App& app);
void AddLocalCommands(CLI::App& app);   // local up, start, add, down
void AddAdminCommands(CLI::App& app);   // status, split, move, recover
void AddBackupCommands(CLI::App& app);  // backup, dump, restore
void AddBenchCommand(CLI::App& app);
void AddTokenCommand(CLI::App& app);  // metrics-token

}  // namespace weir::cli
