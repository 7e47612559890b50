#pragma once

#include <atomic>
#include <memory>
#include <mutex>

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
  mutable std::mutex mutex_;
  std::map<std::string, std::shared_ptr<const User>> by_name_;
  std::atomic<uint64_t> change_count_ = 0;
};

// The user that one connection has proved to be, whose rights follow the file.
class Login {
 public:
  Login(std::shared_ptr<const Users> users, const std::string& name)
      : users_(std::move(users)),
        change_count_(users_->change_count()),
        user_(users_->Find(name)) {}

  // Lasts until the next call.
  const User& user() {
    if (const uint64_t count = users_->change_count(); count != change_count_) {
      change_count_ = count;
      user_ = users_->Find(user_->name);
    }
    return *user_;
  }

 private:
  std::shared_ptr<const Users> users_;
  uint64_t change_count_;
  std::shared_ptr<const User> user_;
};

}  // namespace weir::io
