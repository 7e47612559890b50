#include "commands/cli/status_command.h"

#include <absl/strings/str_split.h>
#include <fmt/chrono.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "commands/cli/flags.h"
#include "common/base/check.h"
#include "common/base/clock.h"
#include "common/base/units.h"
#include "control/etcd/etcd_trouble.h"
#include "control/status/status_reader.h"

namespace weir::cli {
namespace {

using control::ClusterStatus;

constexpr Duration kWatchPeriodMin = 100ms;
constexpr Duration kWatchPeriodMax = 24h;
// Between the two looks that rates need.
constexpr Duration kSampleTime = 250ms;

std::atomic<bool> printing = false;
std::atomic<bool> interrupted = false;

// There is nothing to tidy up, so it need not wait for etcd or a node; only for the end of a
// report.
void OnInterrupt(int /*signal*/) {
  if (!printing || interrupted.exchange(true)) _exit(0);
}

// False if that was the last.
bool Print(std::string_view text) {
  printing = true;
  const bool written =
      std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0;
  printing = false;
  return written && !interrupted;
}

// Overwrites the screen in place, which does not flicker. What does not fit is left out.
std::string Redraw(const std::string& text, const winsize& screen) {
  std::string codes = "\x1b[H";
  size_t rows_left = screen.ws_row - 1;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    const size_t rows = std::max<size_t>((line.size() + screen.ws_col - 1) / screen.ws_col, 1);
    if (rows > rows_left) return codes + "\x1b[J...";
    rows_left -= rows;
    codes.append(line.data(), line.size());
    // At the margin, the code would erase the last character.
    codes += line.size() == rows * screen.ws_col ? "\n" : "\x1b[K\n";
  }
  return codes + "\x1b[J";
}

std::string Format(const ClusterStatus& status, const StatusFlags& flags) {
  if (flags.json) return FormatJson(status);
  return FormatText(status, flags.all ? control::Detail::kAll : control::Detail::kSummary);
}

std::string Frame(const ClusterStatus& status, const StatusFlags& flags) {
  if (flags.json) return Format(status, flags);
  const std::string text = fmt::format(
      "{:%F %T} UTC, every {}\n{}", fmt::gmtime(std::chrono::system_clock::to_time_t(status.time)),
      FormatDuration(*flags.watch), Format(status, flags));
  winsize screen{};
  ioctl(STDOUT_FILENO, TIOCGWINSZ, &screen);
  if (screen.ws_row == 0 || screen.ws_col == 0) return text + '\n';
  return Redraw(text.substr(0, text.size() - 1), screen);
}

absl::Status Watch(control::StatusReader& reader, const StatusFlags& flags) {
  std::signal(SIGINT, OnInterrupt);
  std::signal(SIGTERM, OnInterrupt);
  // A flag that is wrong stays wrong.
  if (const auto first = reader.Read(); absl::IsInvalidArgument(first.status())) {
    return first.status();
  }
  reader.Pause(std::min(*flags.watch, kSampleTime));
  while (true) {
    const Instant next = Now() + *flags.watch;
    auto status = reader.Read();
    if (!status.ok()) {
      std::string remedy = control::RemedyOf(status.status());
      if (remedy.empty()) remedy = "start etcd and the nodes, or check --etcd-endpoints";
      const std::string cause = control::CauseOf(status.status());
      status.emplace().problems = {{cause, remedy}};
    }
    if (!Print(Frame(*status, flags))) return absl::OkStatus();
    reader.Pause(next - Now());
  }
}

}  // namespace

void StatusFlags::AddTo(CLI::App& command) {
  command.add_flag("--json", json, "Print one line of JSON");
  command.add_flag("--all", all, "List every problem, node and range");
  const auto set_watch = [this](const std::string& text) {
    watch = FlagValue("--watch", ParseDuration(text));
    if (watch < kWatchPeriodMin || watch > kWatchPeriodMax) {
      throw CLI::ValidationError("--watch", "the time must be from 100ms to 24h");
    }
  };
  command.add_option_function<std::string>("--watch", set_watch, "Report this often, until Ctrl-C")
      ->type_name("[TIME]")
      ->expected(0, 1)
      ->default_str("1s");
  command
      .add_option_function<std::string>(
          "--wait",
          [this](const std::string& text) { wait = FlagValue("--wait", ParseDuration(text)); },
          "Wait until the cluster is healthy with etcd and all nodes up, and fail after this long")
      ->type_name("[TIME]")
      ->expected(0, 1)
      ->default_str("10min")
      ->excludes("--watch");
}

absl::Status ShowStatus(const control::Access& access, const StatusFlags& flags) {
  control::StatusReader reader(access);
  if (flags.watch) return Watch(reader, flags);
  const Instant began = Now();
  auto status = reader.Read();
  while (flags.wait && Now() - began < *flags.wait &&
         (status.ok() ? !status->complete() : !absl::IsInvalidArgument(status.status()))) {
    reader.Pause(kWatchPeriodMin);
    status = reader.Read();
  }
  // Scripts get their answer at once, and without rates.
  if (status.ok() && !flags.json && !flags.wait) {
    reader.Pause(kSampleTime);
    status = reader.Read();
  }
  WEIR_TRY(status.status());
  fmt::print("{}", Format(*status, flags));
  if (!flags.wait || status->complete()) return absl::OkStatus();
  return absl::DeadlineExceededError(
      fmt::format("after {}, the cluster is not healthy with etcd and all nodes up",
                  FormatDuration(*flags.wait)));
}

}  // namespace weir::cli
