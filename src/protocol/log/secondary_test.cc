#include "protocol/log/secondary.h"

#include <gtest/gtest.h>

namespace weir::log {
namespace {

using enum Phase::Kind;

TEST(Secondary, LoadedKeysAreJoinedWhereTheyTouchAndForgottenByTheNextPhase) {
  Secondary state{{1, kLoading, "p"}};
  for (const Bounds& keys : {Bounds{"m", "p"}, {"", "c"}, {"x", ""}, {"b", "d"}})
    state.NoteLoaded(keys);
  EXPECT_EQ(state.loaded, (std::vector<Bounds>{{"", "d"}, {"m", "p"}, {"x", ""}}));
  EXPECT_FALSE(state.HasLoaded({"c", "n"}));
  state.NoteLoaded({"d", "x"});
  state.Enter({1, kHidden, "p"});
  EXPECT_TRUE(state.HasLoaded({}));
  state.Enter({2, kHidden, "p", 10});
  EXPECT_FALSE(state.HasLoaded({"a", "b"}));
}

TEST(Secondary, ARangeThatHasMissedAPhaseOrWasRecoveredIsSpoiledUntilItLoadsAnew) {
  const Secondary whole{{5, kShown, "p", 10}};
  Secondary state = whole;
  state.Enter({6, kLoading, "p", 10, 20});
  EXPECT_FALSE(state.spoiled);
  state.Enter({8, kShown, "p", 20});
  EXPECT_TRUE(state.spoiled);
  EXPECT_FALSE(state.allows_seal());

  state = whole.Recovered();
  state.Enter({6, kLoading, "p", 10, 20});
  EXPECT_TRUE(state.spoiled);
  state.Enter({7, kLoading, "p", 10, 20, /*anew=*/true});
  state.Enter({8, kHidden, "p", 20});
  EXPECT_FALSE(state.spoiled);
  EXPECT_FALSE((Secondary{{5, kShown}}.Recovered().spoiled));
}

}  // namespace
}  // namespace weir::log
