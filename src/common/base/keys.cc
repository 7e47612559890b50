#include "common/base/keys.h"

#include <absl/strings/str_replace.h>
#include <algorithm>
#include <cstring>

#include <absl/strings/escaping.h>
#include <fmt/core.h>

namespace weir {

std::string PrefixEnd(std::string prefix) {
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (!prefix.empty()) ++prefix.back();
  return prefix;
}

std::string Printable(std::string_view bytes) {
  constexpr size_t kShownMax = 64;
  return fmt::format("\"{}\"{}", absl::CHexEscape(std::string(bytes.substr(0, kShownMax))),
                     bytes.size() > kShownMax ? "..." : "");
}

std::string ShellWord(const std::string& text) {
  const auto plain = [](unsigned char c) { return std::isalnum(c) || std::strchr("/._-+", c); };
  if (std::ranges::all_of(text, plain)) return text;
  return "'" + absl::StrReplaceAll(text, {{"'", "'\\''"}}) + "'";
}

}  // namespace weir
