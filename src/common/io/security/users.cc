#include "common/io/security/users.h"

#include <spdlog/spdlog.h>

#include <filesystem>

#include "common/base/check.h"
#include "common/base/types.h"
#include "common/io/disk/flag_file.h"
#include "common/io/security/credentials.h"

namespace weir::io {
namespace {

constexpr std::string_view kFlag = "--users-file";

absl::StatusOr<std::string> ReadText(const std::string& path) {
  return ReadFlagFile(kFlag, path, Secrecy::kPrivate, kMiB);
}

// One edit may remove a user and give its name to another.
bool IsSameUser(const User& old, const User& next) {
  if (old.password_digests.empty() || next.password_digests.empty()) return false;
  return (old.readable == next.readable && old.writable == next.writable) ||
         std::ranges::any_of(old.password_digests,
                             [&](const std::string& digest) { return next.HasDigest(digest); });
}

}  // namespace

absl::StatusOr<std::shared_ptr<Users>> Users::Read(const std::string& path) {
  if (path.empty()) return nullptr;
  auto users = std::make_shared<Users>();
  users->last_read_ = ReadText(path);
  WEIR_TRY(users->last_read_.status());
  if (const absl::Status status = users->Replace(*users->last_read_); !status.ok()) {
    return absl::InvalidArgumentError(
        fmt::format("{} {}: {}", kFlag, path, std::string(status.message())));
  }
  if (std::error_code error; std::filesystem::is_regular_file(path, error)) users->path_ = path;
  return users;
}

// Half a line may grant more than the whole, so a change counts once it has been read twice.
void Users::Reread() {
  if (path_.empty()) return;
  if (absl::StatusOr<std::string> text = ReadText(path_); text != last_read_) {
    last_read_ = std::move(text);
    settled_ = false;
    return;
  }
  if (std::exchange(settled_, true)) return;
  const absl::Status status = last_read_.ok() ? Replace(*last_read_) : last_read_.status();
  refusal_.Set(kFlag, status);
  if (status.ok()) return spdlog::info("read the changed {} {}", kFlag, path_);
  spdlog::warn("keeping the old {}: {}", kFlag, std::string(status.message()));
}

absl::Status Users::Replace(std::string_view text) {
  WEIR_TRY(RemoveByteOrderMark(text));
  auto parsed = ParseUsers(text);
  WEIR_TRY(parsed.status());
  std::map<std::string, std::shared_ptr<const User>> by_name;
  for (auto& [name, user] : *parsed) {
    const std::shared_ptr<const User> old = Find(name);
    if (IsSameUser(*old, user)) user.digests_so_far = old->digests_so_far;
    user.digests_so_far.insert(user.password_digests.begin(), user.password_digests.end());
    by_name[name] = std::make_shared<User>(std::move(user));
  }
  const std::lock_guard lock(mutex_);
  by_name_.swap(by_name);
  ++change_count_;
  return absl::OkStatus();
}

std::shared_ptr<const User> Users::Find(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto found = by_name_.find(name);
  return found != by_name_.end() ? found->second : std::make_shared<const User>(User{name});
}

std::optional<Login> Login::For(std::shared_ptr<const Users> users, const std::string& name,
                                std::string password_digest) {
  Login login;
  login.users_ = std::move(users);
  login.password_digest_ = std::move(password_digest);
  login.user_ = std::make_shared<const User>(User{name});
  login.Follow();
  if (!login.user_->HasDigest(login.password_digest_)) return std::nullopt;
  return login;
}

void Login::Follow() {
  change_count_ = users_->change_count();
  user_ = users_->Find(user_->name);
  const auto is_proved = [this](auto& digest) { return SameSignature(password_digest_, digest); };
  if (std::ranges::none_of(user_->digests_so_far, is_proved))
    user_ = std::make_shared<const User>(User{user_->name});
}

}  // namespace weir::io
