#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <set>

#include "common/base/keys.h"

namespace weir::io {

// A union of intervals.
class KeySet {
 public:
  void Add(Bounds interval);
  bool empty() const { return intervals_.empty(); }
  bool Contains(std::string_view key) const { return Around(key) != nullptr; }
  // As in Bounds.
  bool Covers(std::string_view start, std::string_view end) const;
  bool CoversPrefix(std::string_view prefix) const;
  bool operator==(const KeySet&) const = default;

 private:
  const Bounds* Around(std::string_view key) const;

  std::vector<Bounds> intervals_;  // In order, with gaps between them.
};

// One line of a --users-file.
struct User {
  bool HasPassword(std::string_view password) const;
  bool HasDigest(std::string_view given) const;

  std::string name;
  std::vector<std::string> password_digests;
  KeySet readable;
  KeySet writable;
  bool erases_ranges = false;
  bool guarded = false;  // Each write needs a condition.
  // All that it has had, without those of other users who had its name before. Set by Users.
  std::set<std::string> digests_so_far;
  // Of the passwords that the file has in full.
  std::map<std::string, std::string> password_key_by_digest;
};

// The one of --password-file, who may use all keys.
inline constexpr std::string_view kDefaultUser = "default";

bool IsUserName(std::string_view name);
// SHA-256.
std::string PasswordDigest(std::string_view password);
// What a named user proves in a handshake. The digest does not give it away.
std::string PasswordKey(std::string_view password);

// The part of Redis's ACL file that docs/users.md describes. Any other rule is an error, which
// names the line but quotes nothing that may be a password. A user who is off gets no rights.
absl::StatusOr<std::map<std::string, User>> ParseUsers(std::string_view text);

}  // namespace weir::io
