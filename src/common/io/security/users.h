#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>

#include "common/io/security/refused_file.h"
#include "common/io/security/user.h"

namespace weir::io {

// The latest good contents of a --users-file. Thread-safe.
class Users {
 public:
  // Null if the path is empty.
  static absl::StatusOr<std::shared_ptr<Users>> Read(const std::string& path);
  // May block on the file. Only for one thread.
  void Reread();
  absl::Status Replace(std::string_view text);

  // Never null: an unknown user has no password and no keys.
  std::shared_ptr<const User> Find(const std::string& name) const;
  uint64_t change_count() const { return change_count_; }

 private:
  std::string path_;  // Empty unless it can be read again, which a pipe cannot.
  absl::StatusOr<std::string> last_read_;
  bool settled_ = true;  // That has been taken in, or complained of.
  RefusedFile refusal_;
  mutable std::mutex mutex_;
  std::map<std::string, std::shared_ptr<const User>> by_name_;
  std::atomic<uint64_t> change_count_ = 0;
};

// The user that one connection has proved to be, whose rights follow the file. It has none of a
// later user of that name, unless that one has had the password that it proved. All its copies
// agree, however seldom each is used.
class Login {
 public:
  // Nothing unless the user has a password with that digest.
  static std::optional<Login> For(std::shared_ptr<const Users> users, const std::string& name,
                                  std::string password_digest);

  // Lasts until the next call.
  const User& user() {
    if (users_->change_count() != change_count_) Follow();
    return *user_;
  }

 private:
  Login() = default;

  void Follow();

  std::shared_ptr<const Users> users_;
  std::string password_digest_;
  uint64_t change_count_ = 0;
  std::shared_ptr<const User> user_;
};

}  // namespace weir::io
