#include "common/io/security/secret.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <filesystem>
#include <mutex>

#include "common/base/check.h"
#include "common/base/lists.h"
#include "common/base/units.h"
#include "common/io/disk/flag_file.h"
#include "common/io/loop/thread_pool.h"
#include "common/io/security/refused_file.h"
#include "common/io/security/tls_context.h"
#include "common/io/security/users.h"

namespace weir::io {
namespace {

constexpr Duration kRereadPeriod = 500ms;
constexpr std::string_view kSpace = " \t\r\n";

// A text may span lines, as wrapped base64 does. So a stray line would become part of it, and shut
// out everyone who has the true one. Empty if this line of the text seems to be meant.
std::string_view WhyStray(const std::string& line, const std::string& above,
                          const std::string& text, const std::vector<std::string>& in_use) {
  const std::string lower = absl::AsciiStrToLower(line);
  if (lower.find("also:") != lower.npos || (!above.empty() && lower.starts_with("also "))) {
    return "\"also:\" must be written so, at the very start of a line below the first";
  }
  if (line != text && line.starts_with('#')) return "the file cannot hold comments";
  const bool joins_one_in_use = !above.empty() && (Has(in_use, line) || Has(in_use, above));
  return joins_one_in_use && !Has(in_use, text) ? "it must begin with \"also:\"" : "";
}

// `in_use` is what the file held before.
absl::StatusOr<std::vector<std::string>> ReadTexts(std::string_view flag, const std::string& path,
                                                   const std::vector<std::string>& in_use = {}) {
  const auto bytes = ReadFlagFile(flag, path, Secrecy::kPrivate, 4096);
  WEIR_TRY(bytes.status());
  std::string_view contents = *bytes;
  if (const absl::Status status = RemoveByteOrderMark(contents); !status.ok()) {
    return absl::InvalidArgumentError(
        fmt::format("{} {}: {}", flag, path, std::string(status.message())));
  }
  std::vector<std::string> texts = absl::StrSplit(std::string(contents), "\nalso:");
  size_t number = 0;
  for (std::string& text : texts) {
    const std::vector<std::string> lines = absl::StrSplit(text, '\n');
    text = std::string(Trimmed(text, kSpace));
    std::string above;
    for (const std::string& padded : lines) {
      ++number;
      const std::string line(Trimmed(padded, kSpace));
      if (line.empty()) continue;
      const std::string_view why = WhyStray(line, std::exchange(above, line), text, in_use);
      if (why.empty()) continue;
      return absl::InvalidArgumentError(fmt::format("{} {}: line {}: {}", flag, path, number, why));
    }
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
  RefusedFile refusal;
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
  const auto texts = ReadTexts(state_->flag, state_->path, accepted());
  state_->refusal.Set(state_->flag, texts.status());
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

std::jthread KeepRereading(std::vector<Secret> secrets, std::shared_ptr<Users> users,
                           std::shared_ptr<TlsContext> tls) {
  if (std::ranges::all_of(secrets, &Secret::empty) && !users && !tls) return {};
  return std::jthread([secrets = std::move(secrets), users = std::move(users),
                       tls = std::move(tls)](const std::stop_token& stop) {
    NameThisThread("secrets");
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any pause;
    while (!pause.wait_for(lock, stop, kRereadPeriod, [&] { return stop.stop_requested(); })) {
      for (const Secret& secret : secrets) secret.Reread();
      if (users) users->Reread();
      if (tls) tls->Current().IgnoreError();
    }
  });
}

}  // namespace weir::io
