#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <system_error>

#include "commands/cli/command_line.h"
#include "commands/cli/commands.h"
#include "common/io/disk/file_error.h"

namespace {

// Otherwise a file would get one of these descriptors, and with it what is printed. Using a closed
// input or output still fails, also by a name such as /dev/stdout, as it is now a folder.
void FillClosedStandardStreams() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) >= 0) continue;
    if ((descriptor == STDERR_FILENO ? open("/dev/null", O_WRONLY) : open("/", O_RDONLY)) < 0) {
      throw std::system_error(errno, std::generic_category(),
                              "cannot fill a closed standard stream");
    }
  }
}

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
  FillClosedStandardStreams();
  std::signal(SIGPIPE, SIG_IGN);
  MakeRoomForDescriptors();

  // Standard output is for results.
  spdlog::set_default_logger(spdlog::stderr_color_mt("weir"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %^%l%$ %v", spdlog::pattern_time_type::utc);
  spdlog::cfg::load_env_levels();
}

int Run(const std::vector<std::string>& words) {
  CLI::App app("Weir: a sorted key-value store whose memtables and merges live on memory nodes.",
               "weir");
  app.set_version_flag("--version", "weir " WEIR_VERSION);
  app.require_subcommand(0, 1);
  weir::cli::AddLocalCommands(app);
  weir::cli::AddInitCommand(app);
  weir::cli::AddNodeCommands(app);
  weir::cli::AddAdminCommands(app);
  weir::cli::AddBackupCommands(app);
  weir::cli::AddBenchCommand(app);
  weir::cli::AddTokenCommand(app);
  absl::Status status = weir::cli::RunCommandLine(app, words);
  // A reader such as `head` may leave early.
  if (std::fflush(stdout) != 0 && errno != EPIPE) {
    status.Update(weir::io::FileError(errno, "cannot write standard output"));
  }
  if (status.ok()) return 0;
  fmt::print(stderr, "weir: {}\n", std::string(status.message()));
  return 1;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    PrepareProcess();
    return Run({argv + 1, argv + argc});
  } catch (const std::exception& error) {
    std::fprintf(stderr, "weir: %s\n", error.what());
    return 1;
  }
}
