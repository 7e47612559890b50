#include <gtest/gtest.h>

#include "common/base/codec.h"

namespace weir {
namespace {

// One message in three releases. It grows at its end, inside a list, and inside a new field.
struct Part10 {
  std::string name;
  WEIR_FIELDS(name)
};
struct Message10 {
  std::vector<Part10> parts;
  uint32_t count = 0;
  WEIR_FIELDS(parts, count)
};

struct Part11 {
  std::string name;
  Since<11, uint32_t> size;
  WEIR_FIELDS(name, size)
  bool operator==(const Part11&) const = default;
};
struct Limit12 {
  uint32_t bytes = 0;
  Since<12, uint32_t, IfUnknown::kOmit> hint;
  WEIR_FIELDS(bytes, hint)
  bool operator==(const Limit12&) const = default;
};
template <class Limit>
struct Grown {
  std::vector<Part11> parts;
  uint32_t count = 0;
  Since<11, std::optional<Limit>> limit;
  WEIR_FIELDS(parts, count, limit)
  bool operator==(const Grown&) const = default;
};
using Message11 = Grown<uint32_t>;
using Message12 = Grown<Limit12>;

std::string For(uint16_t peer_version, const Message12& message) {
  Buffer out;
  Writer(out).Message(peer_version, message);
  return std::string(out.view());
}

const Message12 kFull{{{"a", {0}}, {"b", {300}}}, 7, {Limit12{5, {6}}}};

TEST(CodecVersions, AMessageThatUsesNothingNewKeepsItsBytes) {
  const std::string old = Encoded(Message10{{{"a"}, {"b"}}, 7});
  const Message12 plain{{{"a"}, {"b"}}, 7};
  EXPECT_EQ(Encoded(plain), old);
  Message12 reused = kFull;
  ASSERT_TRUE(Decode(old, reused));
  EXPECT_EQ(reused, plain);
}

TEST(CodecVersions, NewFieldsArriveAtAnyDepth) {
  Message12 read;
  ASSERT_TRUE(Decode(For(12, kFull), read));
  EXPECT_EQ(read, kFull);
}

TEST(CodecVersions, AnOlderPeerIsSparedOnlyHints) {
  Message11 read;
  ASSERT_TRUE(Decode(For(11, kFull), read));
  EXPECT_EQ(read, (Message11{kFull.parts, 7, {5}}));
  EXPECT_FALSE(Decode(For(12, kFull), read));
  Message10 oldest;
  EXPECT_FALSE(Decode(For(10, kFull), oldest));
}

TEST(CodecVersions, RefusesFieldsThatAreCutShortOrRepeated) {
  const std::string bytes = Encoded(kFull);
  Message12 read;
  EXPECT_FALSE(Decode(bytes.substr(0, bytes.size() - 1), read));
  EXPECT_FALSE(Decode(bytes + Encoded(12U, 6U), read));
}

}  // namespace
}  // namespace weir
