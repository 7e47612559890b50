#include "common/io/net/bundle.h"

#include <gtest/gtest.h>

#include "common/base/codec.h"

namespace weir::io {
namespace {

std::string Sample() {
  Buffer out;
  AppendBundle({Bundle::Kind::kData, 7, 1000, "123456789"}, BodyChecksum::kOn, out);
  return std::string(out.view());
}

TEST(Bundle, IsParsedOnlyOnceItIsWhole) {
  const std::string bytes = Sample();
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(ParseBundle(bytes.substr(0, size), BodyChecksum::kOn).value());
  }
  const Bundle bundle = ParseBundle(bytes, BodyChecksum::kOn).value().value_or(Bundle{});
  EXPECT_EQ(bundle.stream, 7);
  EXPECT_EQ(bundle.credit, 1000);
  EXPECT_EQ(bundle.body, "123456789");
}

TEST(Bundle, HasTheStandardCrc32c) { EXPECT_EQ(Load<uint32_t>(Sample().data() + 12), 0xe3069283); }

TEST(Bundle, AnyOneOrTwoFlippedBitsAreFoundAtOnce) {
  const size_t bit_count = 8 * Sample().size();
  for (size_t first = 0; first < bit_count; ++first) {
    for (size_t second = first; second < bit_count; ++second) {
      std::string bytes = Sample();
      for (const size_t bit : std::set{first, second}) {
        bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ 1 << bit % 8);
      }
      ASSERT_TRUE(absl::IsDataLoss(ParseBundle(bytes, BodyChecksum::kOn).status()))
          << first << " " << second;
    }
  }
}

}  // namespace
}  // namespace weir::io
