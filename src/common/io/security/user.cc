#include "common/io/security/user.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <openssl/sha.h>

#include "common/base/check.h"
#include "common/io/security/credentials.h"

namespace weir::io {
namespace {

// What the greeting has room for.
constexpr size_t kNameSizeMax = 64;

bool IsAmong(std::string_view word, std::initializer_list<std::string_view> words) {
  return std::ranges::find(words, word) != words.end();
}

absl::StatusOr<Bounds> ParsePattern(std::string_view pattern) {
  std::string literal;
  for (size_t i = 0; i < pattern.size(); ++i) {
    const bool is_last = i + 1 == pattern.size();
    if (pattern[i] == '*' && is_last) return Bounds{literal, PrefixEnd(literal)};
    if (pattern[i] == '*' || pattern[i] == '?' || pattern[i] == '[') {
      return absl::InvalidArgumentError("a pattern must be one key, or a prefix and then *");
    }
    if (pattern[i] == '\\' && !is_last) ++i;
    literal += pattern[i];
  }
  return Bounds{literal, literal + '\0'};
}

// Takes a line's rules from left to right.
class Rules {
 public:
  absl::Status Apply(const std::string& rule) {
    const std::string word = absl::AsciiStrToLower(rule);
    if (rule.starts_with('>') && rule.size() > 1) {
      user_.password_digests.push_back(PasswordDigest(rule.substr(1)));
      user_.password_key_by_digest[user_.password_digests.back()] = PasswordKey(rule.substr(1));
    } else if (rule.starts_with('#')) {
      return AddDigest(word.substr(1));
    } else if (const size_t tilde = rule.find('~'); tilde != rule.npos) {
      return AddKeys(word.substr(0, tilde), rule.substr(tilde + 1));
    } else if (word == "allkeys") {
      return AddKeys("", "*");
    } else if (word == "on" || word == "off") {
      on_ = word == "on";
    } else if (IsAmong(word, {"+@all", "allcommands", "-@all", "nocommands"})) {
      reads_ = writes_ = user_.erases_ranges = word == "+@all" || word == "allcommands";
    } else if (word == "+@read" || word == "-@read") {
      reads_ = word[0] == '+';
    } else if (word == "+@write" || word == "-@write") {
      writes_ = user_.erases_ranges = word[0] == '+';
    } else if (word == "-delrange" || word == "-@dangerous") {
      user_.erases_ranges = false;
    } else if (word == "guarded") {
      user_.guarded = true;
    } else if (!IsAmong(word,
                        {"+@connection", "+@transaction", "&*", "allchannels", "resetchannels"})) {
      return Unknown();
    }
    return absl::OkStatus();
  }

  User Finish(const std::string& name) && {
    if (!on_) user_ = {};
    if (!reads_) user_.readable = {};
    if (!writes_) user_.writable = {};
    user_.name = name;
    return std::move(user_);
  }

 private:
  static absl::Status Unknown() {
    return absl::InvalidArgumentError(
        "the rules are on, off, >PASSWORD, #SHA256, ~KEYS, %R~KEYS, %W~KEYS, guarded, -delrange, "
        "-@dangerous, and + or - before @read, @write or @all");
  }

  absl::Status AddDigest(const std::string& hex) {
    if (hex.size() != 2 * SHA256_DIGEST_LENGTH || !std::ranges::all_of(hex, absl::ascii_isxdigit)) {
      return absl::InvalidArgumentError("a password's hash has 64 hexadecimal digits");
    }
    user_.password_digests.push_back(absl::HexStringToBytes(hex));
    return absl::OkStatus();
  }

  absl::Status AddKeys(std::string_view access, std::string_view pattern) {
    if (!IsAmong(access, {"", "%r", "%w", "%rw", "%wr"})) return Unknown();
    const absl::StatusOr<Bounds> keys = ParsePattern(pattern);
    WEIR_TRY(keys.status());
    if (access != "%w") user_.readable.Add(*keys);
    if (access != "%r") user_.writable.Add(*keys);
    return absl::OkStatus();
  }

  User user_;
  bool on_ = false;
  bool reads_ = false;
  bool writes_ = false;
};

absl::Status AddUser(const std::vector<std::string>& words, std::map<std::string, User>& users) {
  if (words.size() < 2 || words[0] != "user" || !IsUserName(words[1])) {
    return absl::InvalidArgumentError(
        "it must begin with \"user\" and a name of up to 64 letters, digits and any of -_.:@");
  }
  const std::string& name = words[1];
  if (name == kDefaultUser) {
    return absl::InvalidArgumentError(
        "the default user has all keys, and the password of --password-file");
  }
  if (users.contains(name)) return absl::InvalidArgumentError("an earlier line has that user");
  Rules rules;
  for (size_t i = 2; i < words.size(); ++i) {
    if (const absl::Status status = rules.Apply(words[i]); !status.ok()) {
      return absl::InvalidArgumentError(
          fmt::format("word {}: {}", i + 1, std::string(status.message())));
    }
  }
  users[name] = std::move(rules).Finish(name);
  return absl::OkStatus();
}

}  // namespace

void KeySet::Add(Bounds interval) {
  const auto is_below = [](const Bounds& a, const Bounds& b) {
    return !a.end.empty() && a.end < b.start;
  };
  const auto first = std::ranges::partition_point(
      intervals_, [&](const Bounds& old) { return is_below(old, interval); });
  auto last = first;
  for (; last != intervals_.end() && !is_below(interval, *last); ++last) {
    if (last->start < interval.start) interval.start = last->start;
    if (interval.EndsBefore(last->end)) interval.end = last->end;
  }
  intervals_.insert(intervals_.erase(first, last), std::move(interval));
}

const Bounds* KeySet::Around(std::string_view key) const {
  const auto above = std::ranges::partition_point(
      intervals_, [key](const Bounds& one) { return one.start <= key; });
  return above != intervals_.begin() && above[-1].Contains(key) ? &above[-1] : nullptr;
}

bool KeySet::Covers(std::string_view start, std::string_view end) const {
  const Bounds* around = Around(start);
  return around != nullptr && !around->EndsBefore(end);
}

bool KeySet::CoversPrefix(std::string_view prefix) const {
  const Bounds* around = Around(prefix);
  return around != nullptr && (around->end.empty() || !around->end.starts_with(prefix));
}

bool User::HasPassword(std::string_view password) const {
  return HasDigest(PasswordDigest(password));
}

bool User::HasDigest(std::string_view given) const {
  return std::ranges::any_of(
      password_digests, [&](const std::string& digest) { return SameSignature(given, digest); });
}

bool IsUserName(std::string_view name) {
  return !name.empty() && name.size() <= kNameSizeMax && std::ranges::all_of(name, [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("-_.:@").find(c) != std::string_view::npos;
  });
}

std::string PasswordDigest(std::string_view password) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const uint8_t*>(password.data()), password.size(),
         reinterpret_cast<uint8_t*>(digest.data()));
  return digest;
}

// The password is the text, since HMAC replaces a key of over 64 bytes by that very digest.
std::string PasswordKey(std::string_view password) { return Sign("weir user", password); }

absl::StatusOr<std::map<std::string, User>> ParseUsers(std::string_view text) {
  std::map<std::string, User> users;
  size_t number = 0;
  for (const absl::string_view line :
       absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    ++number;
    const std::vector<std::string> words =
        absl::StrSplit(line, absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    if (words.empty() || words[0].starts_with('#')) continue;
    if (const absl::Status status = AddUser(words, users); !status.ok()) {
      return absl::InvalidArgumentError(
          fmt::format("line {}: {}", number, std::string(status.message())));
    }
  }
  return users;
}

}  // namespace weir::io
