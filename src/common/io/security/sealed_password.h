#pragma once

// A node knows only the digest of a named user's password, so that digest must not be enough to log
// in. The caller also sends the password, under a key that is for one handshake.

#include <string>

namespace weir::io {

// Has room for the longest password file. A longer password is cut, and so is wrong.
inline constexpr size_t kSealedPasswordSize = 4097;

// The key has 32 bytes.
std::string SealPassword(std::string_view key, std::string_view password);
// Under another key it gives some other text.
std::string UnsealPassword(std::string_view key, std::string_view sealed);

}  // namespace weir::io
