#include "commands/backup/progress.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <unistd.h>

#include "common/base/units.h"

namespace weir::backup {
namespace {

constexpr Duration kLinePeriod = 5s;
constexpr std::string_view kClearLine = "\r\x1b[K";
// A line that wrapped could not be rewritten.
constexpr std::string_view kNoWrap = "\x1b[?7l";
constexpr std::string_view kWrap = "\x1b[?7h";

// Unlike fmt::print(), it does not throw if nobody reads.
void Print(const std::string& text) { std::fputs(text.c_str(), stderr); }

}  // namespace

Progress::Progress(std::string stage, uint64_t total)
    : stage_(std::move(stage)), total_(total), on_terminal_(isatty(STDERR_FILENO) == 1) {
  Show();
}

Progress::~Progress() {
  if (on_terminal_ && !stage_.empty()) Print(std::string(kClearLine));
}

void Progress::Show() {
  const Instant now = Now();
  if (now < next_show_ || stage_.empty()) return;
  next_show_ = on_terminal_ ? now : now + kLinePeriod;

  const double share = total_ == 0 ? 0 : std::min(static_cast<double>(done_) / total_, 0.99);
  const double seconds = (now - began_) / 1.0s;
  std::string line = stage_ + ": ";
  if (total_ > 0) line += fmt::format("{}%, ", static_cast<int>(100 * share));
  line += DescribeRows(keys_, bytes_);
  if (seconds >= 1) line += fmt::format(", {}/s", FormatSize(bytes_ / seconds));
  if (seconds >= 1 && share >= 0.001) {
    const auto left = static_cast<int64_t>(seconds / share - seconds) + 1;
    line += fmt::format(", {}:{:02}:{:02} left", left / 3600, left / 60 % 60, left % 60);
  }
  Print(on_terminal_ ? fmt::format("{}{}{}{}", kClearLine, kNoWrap, line, kWrap) : line + "\n");
}

std::string DescribeRows(uint64_t keys, uint64_t bytes) {
  return fmt::format("{} key{}, {}", fmt::group_digits(keys), keys == 1 ? "" : "s",
                     FormatSize(bytes));
}

std::string DescribeTime(uint64_t wall_time) {
  return fmt::format("{:%FT%T}Z", fmt::gmtime(static_cast<std::time_t>(wall_time / 1'000'000'000)));
}

}  // namespace weir::backup
