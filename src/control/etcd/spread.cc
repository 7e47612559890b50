#include "control/etcd/spread.h"

#include <algorithm>
#include <bitset>
#include <cmath>

#include "common/base/keys.h"
#include "weir/types.h"

namespace weir::control {
namespace {

// Enough for a million ranges with an alphabet of two.
constexpr size_t kDigitCountMax = 32;

uint8_t ByteOf(char character) { return static_cast<uint8_t>(character); }

}  // namespace

absl::StatusOr<Spread> Spread::Parse(std::string prefix, std::string_view alphabet) {
  std::bitset<256> bytes;
  for (size_t i = 0; i < alphabet.size(); ++i) {
    const unsigned first = ByteOf(alphabet[i]);
    if (i + 2 < alphabet.size() && alphabet[i + 1] == '-') i += 2;
    const unsigned last = ByteOf(alphabet[i]);
    if (last < first) return absl::InvalidArgumentError("a span in --alphabet runs backwards");
    for (unsigned byte = first; byte <= last; ++byte) bytes.set(byte);
  }
  Spread spread{std::move(prefix)};
  for (unsigned byte = 0; byte < bytes.size(); ++byte) {
    if (bytes[byte]) spread.alphabet.push_back(static_cast<char>(byte));
  }
  if (spread.alphabet.size() < 2) {
    return absl::InvalidArgumentError("--alphabet needs at least two characters");
  }
  if (spread.prefix.size() + kDigitCountMax > kKeySizeMax) {
    return absl::InvalidArgumentError("the prefix is too long for a key");
  }
  if (!spread.IsValid()) {
    return absl::InvalidArgumentError(
        "all keys with that prefix are of one group, which always lies in one range");
  }
  return spread;
}

bool Spread::IsValid() const {
  const std::string key = prefix + "0";
  return alphabet.size() >= 2 && GroupOf(key) == key &&
         std::ranges::adjacent_find(alphabet, std::greater_equal(), ByteOf) == alphabet.end();
}

Bounds Spread::bounds() const { return {prefix, PrefixEnd(prefix)}; }

double Spread::PartBelow(std::string_view key) const {
  if (!key.starts_with(prefix)) return key < prefix ? 0 : 1;
  double part = 0;
  double unit = 1;
  for (const char character : key.substr(prefix.size(), kDigitCountMax)) {
    const auto place = std::ranges::lower_bound(alphabet, ByteOf(character), {}, ByteOf);
    unit /= static_cast<double>(alphabet.size());
    part += unit * static_cast<double>(place - alphabet.begin());
    if (place == alphabet.end() || *place != character) break;
  }
  return part;
}

double Spread::PartIn(const Bounds& bounds) const {
  return (bounds.end.empty() ? 1 : PartBelow(bounds.end)) - PartBelow(bounds.start);
}

std::string Spread::KeyAt(double part, double error) const {
  std::string key = prefix;
  const auto base = static_cast<double>(alphabet.size());
  // From the highest part that will do, each digit rounds down.
  for (double rest = part + error, unit = 1; rest > 2 * error;) {
    if (key.size() == prefix.size() + kDigitCountMax) break;
    unit /= base;
    const double digit = std::min(std::floor(rest / unit), base - 1);
    key.push_back(alphabet[static_cast<size_t>(digit)]);
    rest -= digit * unit;
  }
  return key;
}

}  // namespace weir::control
