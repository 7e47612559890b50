#include "commands/bench/values.h"

#include <fmt/compile.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <tuple>

#include "commands/bench/random.h"
#include "common/base/codec.h"
#include "weir/types.h"

namespace weir::bench {
namespace {

constexpr size_t kEventSize = 300;  // About.
constexpr std::string_view kEventStart = R"({"event_id":")";
constexpr size_t kVersionDigits = 2 * sizeof(Version);

struct City {
  std::string_view name;
  int latitude;
  int longitude;
  std::string_view currency;
};

constexpr City kCities[] = {{"chicago", 41, -87, "USD"}, {"san_francisco", 37, -122, "USD"},
                            {"toronto", 43, -79, "CAD"}, {"sao_paulo", -23, -46, "BRL"},
                            {"madrid", 40, -3, "EUR"},   {"warsaw", 52, 21, "PLN"},
                            {"nairobi", -1, 36, "KES"},  {"melbourne", -37, 144, "AUD"}};
constexpr std::string_view kTypes[] = {"requested", "driver_assigned",  "driver_arrived",
                                       "started",   "location_updated", "completed"};
constexpr std::string_view kProducts[] = {"standard", "shared", "comfort", "large"};
constexpr std::string_view kPayments[] = {"card", "wallet", "cash"};

// Each field is drawn by itself, so even the events of one trip share only their words.
char* PutEvent(char* out, Version id, Random& random) {
  const auto draw = [&](uint64_t bound) { return random.Below(bound); };
  const auto pick = [&](const auto& all) -> auto& { return all[draw(std::size(all))]; };
  // A braced list is evaluated in order.
  const auto put = [&](auto format, const auto& fields) {
    std::apply([&](auto... field) { out = fmt::format_to(out, format, field...); }, fields);
  };
  const City& city = pick(kCities);
  put(FMT_COMPILE(R"({}{:08x}{:08x}","type":"{}",)"),
      std::tuple{kEventStart, id, draw(uint64_t{1} << 32), pick(kTypes)});
  put(FMT_COMPILE(R"("time":"2025-03-14T{:02}:{:02}:{:02}.{:03}Z","rider_id":{},"driver_id":{},)"),
      std::tuple{draw(24), draw(60), draw(60), draw(1000), draw(100'000'000), draw(5'000'000)});
  put(FMT_COMPILE(R"("city":"{}","position":{{"lat":{}.{:06},"lon":{}.{:06}}},"speed_kmh":{},)"),
      std::tuple{city.name, city.latitude, draw(1'000'000), city.longitude, draw(1'000'000),
                 draw(90)});
  put(FMT_COMPILE(R"("service_level":"{}","fare":{{"amount":{}.{:02},"currency":"{}",)"),
      std::tuple{pick(kProducts), draw(80), draw(100), city.currency});
  put(FMT_COMPILE(R"("surge":1.{}}},"payment":"{}"}})"), std::tuple{draw(10), pick(kPayments)});
  return out;
}

}  // namespace

Values::Values(size_t size_min, size_t size_max, bool json)
    : json_(json),
      size_min_(size_min),
      size_max_(size_max),
      log_ratio_(std::log((size_max + 1.0) / size_min)),
      scratch_(size_max + 2 * kEventSize, '\0') {}

std::string_view Values::Make(uint64_t salt, Version version) {
  Random random(Scramble(salt + version));
  size_t size = size_min_;
  if (size_max_ != size_min_) {
    size = std::min<size_t>(size_min_ * std::exp(log_ratio_ * random.Fraction()), size_max_);
  }
  char* bytes = scratch_.data();
  const Version masked = version ^ static_cast<Version>(salt);
  if (json_) {
    char* end = PutEvent(bytes, masked, random);
    while (end + kEventSize / 2 < bytes + size) {
      *end++ = '\n';
      end = PutEvent(end, static_cast<Version>(random.Next()), random);
    }
    return {bytes, std::min<size_t>(end - bytes, kValueSizeMax)};
  }
  for (size_t offset = 0; offset < size; offset += 2 * sizeof(uint64_t)) {
    Save(bytes + offset, random.Next());
    Save(bytes + offset + sizeof(uint64_t), random.Next());
  }
  Save(bytes, masked);
  return {bytes, size};
}

std::optional<Version> Values::Recognize(uint64_t salt, std::string_view value) {
  const std::optional<Version> masked = MaskedVersionIn(value);
  if (!masked) return std::nullopt;
  const Version version = *masked ^ static_cast<Version>(salt);
  if (version == kAbsent || value != Make(salt, version)) return std::nullopt;
  return version;
}

std::optional<Version> Values::MaskedVersionIn(std::string_view value) const {
  if (value.size() < (json_ ? kEventStart.size() + kVersionDigits : sizeof(Version))) {
    return std::nullopt;
  }
  if (!json_) return Load<Version>(&value.front());
  Version masked = 0;
  const char* const digits = &value[kEventStart.size()];
  std::from_chars(digits, digits + kVersionDigits, masked, 16);
  return masked;
}

double Values::mean_size() const { return (size_max_ + 1.0 - size_min_) / log_ratio_; }

}  // namespace weir::bench
