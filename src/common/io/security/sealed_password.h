#pragma once

// A named user's password as it travels in a handshake.

#include <string>

namespace weir::io {

// Has room for the longest password file. A longer password is cut, and so is wrong.
inline constexpr size_t kPaddedPasswordSize = 4097;

std::string PadPassword(std::string_view password);
std::string UnpadPassword(std::string_view padded);

// Only wire version 13 seals the padded password, under a key of 32 bytes for one handshake.
std::string SealPassword(std::string_view key, std::string_view password);
// Under another key it gives some other text.
std::string UnsealPassword(std::string_view key, std::string_view sealed);

}  // namespace weir::io
