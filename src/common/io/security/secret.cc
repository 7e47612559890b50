#include "common/io/security/secret.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <filesystem>
#include <mutex>

#include "common/base/check.h"
#include "common/base/units.h"
#include "common/io/disk/flag_file.h"
#include "common/io/loop/thread_pool.h"

namespace weir::io {
namespace {

constexpr Duration kRereadPeriod = 500ms;

absl::StatusOr<std::vector<std::string>> ReadTexts(std::string_view flag, const std::string& path) {
  const auto bytes = ReadFlagFile(flag, path, Secrecy::kPrivate, 4096);
  WEIR_TRY(bytes.status());
  std::string_view contents = *bytes;
  if (const absl::Status status = RemoveByteOrderMark(contents); !status.ok()) {
    return absl::InvalidArgumentError(
        fmt::format("{} {}: {}", flag, path, std::string(status.message())));
  }
  std::vector<std::string> texts = absl::StrSplit(std::string(contents), "\nalso:");
  for (std::string& text : texts) {
    text = std::string(Trimmed(text, " \t\r\n"));
    if (!text.empty()) continue;
    return absl::InvalidArgumentError(
        fmt::format("{} {} must hold more than white space{}", flag, path,
                    texts.size() > 1 ? " on each side of \"also:\"" : ""));
  }
  return texts;
}

}  // namespace

struct Secret::State {
  std::string flag;
  std::string path;  // Empty unless it can be read again, which a pipe cannot.
  std::mutex mutex;
  std::vector<std::string> texts;
  absl::Status trouble;
};

Secret::Secret(std::string text) {
  if (text.empty()) return;
  state_ = std::make_shared<State>();
  state_->texts.push_back(std::move(text));
}

absl::StatusOr<Secret> Secret::Read(std::string_view flag, const std::string& path) {
  if (path.empty()) return Secret();
  auto texts = ReadTexts(flag, path);
  WEIR_TRY(texts.status());
  Secret secret(texts->front());
  secret.state_->texts = *std::move(texts);
  secret.state_->flag = flag;
  if (std::error_code error; std::filesystem::is_regular_file(path, error))
    secret.state_->path = path;
  return secret;
}

void Secret::Reread() const {
  if (empty() || state_->path.empty()) return;
  const auto texts = ReadTexts(state_->flag, state_->path);
  std::unique_lock lock(state_->mutex);
  const bool is_news = std::exchange(state_->trouble, texts.status()) != texts.status();
  const bool changed = texts.ok() && std::exchange(state_->texts, *texts) != *texts;
  lock.unlock();
  if (changed) {
    spdlog::info("read the changed {} {}, which holds {}", state_->flag, state_->path,
                 texts->size());
  } else if (is_news && !texts.ok()) {
    spdlog::warn("keeping the old {}: {}", state_->flag, std::string(texts.status().message()));
  }
}

std::string Secret::text() const { return empty() ? "" : accepted().front(); }

std::vector<std::string> Secret::accepted() const {
  if (empty()) return {};
  const std::lock_guard lock(state_->mutex);
  return state_->texts;
}

std::jthread KeepRereading(std::vector<Secret> secrets) {
  if (std::ranges::all_of(secrets, &Secret::empty)) return {};
  return std::jthread([secrets = std::move(secrets)](const std::stop_token& stop) {
    NameThisThread("secrets");
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any pause;
    while (!pause.wait_for(lock, stop, kRereadPeriod, [&] { return stop.stop_requested(); })) {
      for (const Secret& secret : secrets) secret.Reread();
    }
  });
}

}  // namespace weir::io
