#include "proxy/resp/connection/window.h"

#include <gmock/gmock.h>

namespace weir::resp {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAre;

// Returns its predecessors.
std::vector<uint64_t> PushDelete(Window& window, const std::vector<std::string_view>& keys) {
  auto request = std::make_unique<Request>();
  for (const std::string_view key : keys)
    request->plan.steps.push_back({Operation::Kind::kErase, key});
  request->plan.parts.push_back({Part::Shape::kPresentCount, keys.size()});
  request->Prepare();
  auto pending_reply = std::make_unique<PendingReply>();
  pending_reply->Fill(*request);
  pending_reply->request = std::move(request);
  const auto& predecessors = window.Push(std::move(pending_reply)).predecessors;
  return {predecessors.begin(), predecessors.end()};
}

TEST(Window, ALongCommandIsOrderedWithAllKeysFromItsLeastToItsGreatest) {
  std::vector<std::string_view> keys(Request::kLongCount, "b");
  keys.front() = "d";
  Window window;
  for (const std::string_view key : {"a", "b", "c", "e"}) PushDelete(window, {key});
  EXPECT_THAT(PushDelete(window, keys), UnorderedElementsAre(1, 2));
  EXPECT_THAT(PushDelete(window, {"b"}), UnorderedElementsAre(1, 4));
  EXPECT_THAT(PushDelete(window, {"d"}), UnorderedElementsAre(4));
  EXPECT_THAT(PushDelete(window, {"da"}), IsEmpty());
  EXPECT_THAT(PushDelete(window, keys), UnorderedElementsAre(1, 2, 4, 5, 6));
  while (!window.empty()) window.Pop();
  EXPECT_THAT(PushDelete(window, {"b"}), IsEmpty());
}

}  // namespace
}  // namespace weir::resp
