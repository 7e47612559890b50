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
  state.Enter({1, kHidden, "p"}, 1);
  EXPECT_TRUE(state.HasLoaded({}));
  state.Enter({2, kHidden, "p", 10}, 1);
  EXPECT_FALSE(state.HasLoaded({"a", "b"}));
}

TEST(Secondary, ARangeThatHasMissedAPhaseIsSpoiled) {
  Secondary state{{5, kShown, "p", 10}};
  state.Enter({6, kLoading, "p", 10, 20}, 3);
  EXPECT_EQ(state.spoiled, 0);
  state.Enter({8, kShown, "p", 20}, 3);
  EXPECT_EQ(state.spoiled, 3);
  EXPECT_FALSE(state.allows_seal());
}

TEST(Secondary, OnlyALoadThatWasProposedAfterARecoveryMendsIt) {
  for (Secondary state : {Secondary{{5, kShown, "p", 10}}.RecoveredIn(40), Secondary{}}) {
    state.Enter({6, kLoading, "p", 10, 20, /*anew=*/30}, 40);
    EXPECT_EQ(state.spoiled, 40);
    state.Enter({7, kLoading, "p", 10, 20, /*anew=*/40}, 41);
    state.Enter({8, kHidden, "p", 20}, 41);
    EXPECT_EQ(state.spoiled, 0);
  }
}

}  // namespace
}  // namespace weir::log
