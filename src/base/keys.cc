#include "base/keys.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

namespace weir {

std::string Printable(std::string_view bytes) {
  constexpr size_t kShownMax = 64;
  return fmt::format("\"{}\"{}", absl::CHexEscape(std::string(bytes.substr(0, kShownMax))),
                     bytes.size() > kShownMax ? "..." : "");
}

}  // namespace weir
