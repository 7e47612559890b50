#include "proxy/resp/connection/window.h"

#include <gmock/gmock.h>

#include <random>

namespace weir::resp {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAre;

// Returns its predecessors.
std::vector<uint64_t> Push(Window& window, std::unique_ptr<Request> request) {
  request->Describe();
  request->Detach();
  Window::Numbers predecessors;
  Slot& slot = window.Push(*request, predecessors);
  slot.request = std::move(request);
  return {predecessors.begin(), predecessors.end()};
}

std::vector<uint64_t> PushDelete(Window& window, const std::vector<std::string_view>& keys) {
  auto request = std::make_unique<Request>();
  for (const std::string_view key : keys)
    request->plan.steps.push_back({Operation::Kind::kErase, key});
  request->plan.parts.push_back({Part::Shape::kPresentCount, keys.size()});
  return Push(window, std::move(request));
}

std::vector<uint64_t> PushScan(Window& window, const Bounds& bounds) {
  auto request = std::make_unique<Request>();
  request->plan.scan = {.bounds = bounds};
  return Push(window, std::move(request));
}

TEST(Window, ALongCommandIsOrderedWithAllKeysFromItsLeastToItsGreatest) {
  std::vector<std::string_view> keys(Request::kLongCount, "b");
  keys.front() = "d";
  Window window(1);
  for (const std::string_view key : {"a", "b", "c", "e"}) PushDelete(window, {key});
  EXPECT_THAT(PushDelete(window, keys), UnorderedElementsAre(1, 2));
  EXPECT_THAT(PushDelete(window, {"b"}), UnorderedElementsAre(1, 4));
  EXPECT_THAT(PushDelete(window, {"d"}), UnorderedElementsAre(4));
  EXPECT_THAT(PushDelete(window, {"da"}), IsEmpty());
  EXPECT_THAT(PushDelete(window, keys), UnorderedElementsAre(1, 2, 4, 5, 6));
  while (!window.empty()) window.Pop();
  EXPECT_THAT(PushDelete(window, {"b"}), IsEmpty());
}

TEST(Window, ACommandThatIsStuckIsFoundBehindAnyNumberThatHaveSettled) {
  Window window(1);
  PushDelete(window, {"stuck"});
  for (uint64_t number = 1; number < 140'000; ++number) {
    ASSERT_THAT(PushDelete(window, {std::to_string(number % 3000)}), IsEmpty());
    window.at(number).request.reset();
    if (number > 1000) window.OnSettled(number - 1000);
  }
  EXPECT_THAT(PushDelete(window, {"stuck"}), UnorderedElementsAre(0));
  EXPECT_EQ(window.LeastKeyOf(window.at(70'000)), "1000");
  EXPECT_LT(window.held_size(), 140'000 * 80);
}

// Whatever the scans have in common, and however the rings grow and wrap.
TEST(Window, PredecessorsAreThoseThatAPlainSearchFinds) {
  struct Command {
    bool is_scan;
    Bounds keys;
  };
  for (uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    const auto word = [&](size_t size) {
      std::string letters(size, 'a');
      for (char& letter : letters) letter = static_cast<char>('a' + random() % 3);
      return letters;
    };
    Window window(seed);
    std::vector<Command> commands;
    while (commands.size() < 1500) {
      const bool is_scan = random() % 8 == 0;
      const std::string prefix =
          word(random() % (commands.size() < 700 ? 1 : 40) == 1 ? 0 : seed % 5);
      const std::string key = is_scan ? prefix + "a" + word(1) : word(random() % 7);
      const Command command{is_scan, {key, is_scan ? prefix + "b" + word(1) : key + '\0'}};
      std::vector<uint64_t> expected;
      bool has_latest = false;
      for (uint64_t number = commands.size(); number-- > window.front_number();) {
        const Command& other = commands[number];
        if (other.keys.Intersect(command.keys).empty()) continue;
        if (is_scan || other.is_scan || !std::exchange(has_latest, true))
          expected.push_back(number);
      }
      EXPECT_THAT(is_scan ? PushScan(window, command.keys) : PushDelete(window, {key}),
                  testing::UnorderedElementsAreArray(expected));
      commands.push_back(command);
      if (random() % 100 > 0) continue;
      for (uint64_t count = random() % (window.size() + 1); count > 0; --count) window.Pop();
    }
  }
}

}  // namespace
}  // namespace weir::resp
