#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>

#include "cli/commands.h"

namespace {

void MakeRoomForDescriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);

  // Once there are threads, each doubling of the kernel's table of descriptors blocks whoever opens
  // one for many milliseconds. The table never shrinks.
  constexpr rlim_t kTableSize = 65536;
  close(fcntl(STDERR_FILENO, F_DUPFD, static_cast<int>(std::min(limit.rlim_max, kTableSize) - 1)));
}

void PrepareProcess() {
  std::signal(SIGPIPE, SIG_IGN);
  MakeRoomForDescriptors();

  // Standard output is for results.
  spdlog::set_default_logger(spdlog::stderr_color_mt("weir"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %^%l%$ %v", spdlog::pattern_time_type::utc);
  spdlog::cfg::load_env_levels();
}

// Whether the command line stopped at a group of commands, such as `weir` or `weir local`.
bool LacksCommand(const CLI::App& command) {
  const auto chosen = command.get_subcommands();
  if (!chosen.empty()) return LacksCommand(*chosen.front());
  return !command.get_subcommands([](const CLI::App* sub) { return !sub->get_name().empty(); })
              .empty();
}

int Run(int argc, char** argv) {
  CLI::App app("Weir: a sorted key-value store whose memtables and merges live on memory nodes.",
               "weir");
  app.set_version_flag("--version", "weir " WEIR_VERSION);
  app.require_subcommand(0, 1);
  weir::cli::AddLocalCommands(app);
  weir::cli::AddNodeCommands(app);
  weir::cli::AddAdminCommands(app);
  weir::cli::AddBenchCommand(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 1;
  }
  if (LacksCommand(app)) fmt::print("{}", app.help());
  return 0;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    PrepareProcess();
    return Run(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "weir: %s\n", error.what());
    return 1;
  }
}
