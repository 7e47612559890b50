#include "common/base/buffer.h"

#include <gtest/gtest.h>

#include <random>

namespace weir {
namespace {

TEST(Buffer, AgreesWithAString) {
  std::mt19937 random(1);
  Buffer buffer;
  std::string model;
  for (int step = 0; step < 20000; ++step) {
    const std::string bytes(random() % 200, static_cast<char>(step));
    const size_t some = random() % (model.size() + 1);
    switch (random() % 5) {
      case 0:
        buffer.Consume(some);
        model.erase(0, some);
        break;
      case 1:
        buffer.Truncate(some);
        model.resize(some);
        break;
      case 2:
        bytes.copy(buffer.Reserve(bytes.size()), bytes.size());
        buffer.Commit(bytes.size() / 2);
        model += bytes.substr(0, bytes.size() / 2);
        break;
      default:
        buffer.Append(bytes);
        model += bytes;
    }
    ASSERT_EQ(buffer.view(), model);
  }
}

TEST(Buffer, AQueueThatNeverEmptiesStaysSmall) {
  Buffer buffer;
  buffer.Append(std::string(1000, 'x'));
  for (int i = 0; i < 10000; ++i) {
    buffer.Append("0123456789");
    buffer.Consume(10);
  }
  EXPECT_LE(buffer.capacity(), 4096);
}

TEST(Buffer, ALargeValueIsNotMovedForTheFieldsBehindIt) {
  Buffer buffer;
  buffer.Append("size");
  buffer.Append(std::string(100'000, 'v'));
  const size_t capacity = buffer.capacity();
  buffer.Append(std::string(100, 'f'));
  EXPECT_EQ(buffer.capacity(), capacity);
}

TEST(Buffer, MovingLeavesAnEmptyOneThatWorks) {
  Buffer first;
  first.Append("abc");
  const Buffer second = std::exchange(first, {});
  first.Append("d");
  EXPECT_EQ(first.view(), "d");
  EXPECT_EQ(second.view(), "abc");
}

}  // namespace
}  // namespace weir
