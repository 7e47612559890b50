#include "protocol/log/secondary.h"

#include <gtest/gtest.h>

namespace weir::log {
namespace {

using enum Phase::Kind;

BackupPoint At(uint64_t number) { return {"p", 7, number, 1000 + number}; }

TEST(Secondary, LoadedKeysAreJoinedWhereTheyTouchAndForgottenByTheNextPhase) {
  Secondary state{{1, kLoading, "p"}};
  for (const Bounds& keys : {Bounds{"m", "p"}, {"", "c"}, {"x", ""}, {"b", "d"}})
    state.NoteLoaded(keys);
  EXPECT_EQ(state.loaded, (std::vector<Bounds>{{"", "d"}, {"m", "p"}, {"x", ""}}));
  EXPECT_FALSE(state.HasLoaded({"c", "n"}));
  state.NoteLoaded({"d", "x"});
  state.Enter({1, kHidden, "p"}, 1);
  EXPECT_TRUE(state.HasLoaded({}));
  state.Enter({2, kHidden, "p", At(10)}, 1);
  EXPECT_FALSE(state.HasLoaded({"a", "b"}));
}

TEST(Secondary, ARangeThatHasMissedAPhaseIsSpoiled) {
  Secondary state{{5, kShown, "p", At(10)}};
  state.Enter({6, kLoading, "p", At(10), At(20)}, 3);
  EXPECT_EQ(state.spoiled, 0);
  state.Enter({8, kShown, "p", At(20)}, 3);
  EXPECT_EQ(state.spoiled, 3);
  EXPECT_FALSE(state.allows_seal());
}

TEST(Secondary, OnlyALoadThatWasProposedAfterARecoveryMendsIt) {
  for (Secondary state : {Secondary{{5, kShown, "p", At(10)}}.RecoveredIn(40), Secondary{}}) {
    state.Enter({6, kLoading, "p", At(10), At(20), /*anew=*/30}, 40);
    EXPECT_EQ(state.spoiled, 40);
    state.Enter({7, kLoading, "p", At(10), At(20), /*anew=*/40}, 41);
    state.Enter({8, kHidden, "p", At(20)}, 41);
    EXPECT_EQ(state.spoiled, 0);
  }
}

TEST(Secondary, ARecoveredPrimaryIsNotSpoiledOnceItIsDemoted) {
  const Phase writable = Phase{}.Demoted().Then({});
  Secondary state = Secondary{writable}.RecoveredIn(40);
  state.Enter(writable.Demoted(), 40);
  EXPECT_EQ(state.spoiled, 0);
}

TEST(Secondary, NoNumberOfAnEarlierRoleTakesAPromotedRangeBack) {
  const Phase following = Phase{}.Demoted().Then({.kind = kShown, .primary = "p"});
  const Phase promoted = following.Then({.primary = "p", .point = At(10)});
  Phase late = following;
  while (late.number < 100) late = late.Then({.kind = kLoading, .primary = "p", .anew = 90});
  Secondary state{promoted};
  state.Enter(late, 1);
  EXPECT_EQ(state.phase, promoted);
  state.Enter(promoted.Demoted(), 1);
  state.Enter(late, 1);
  EXPECT_EQ(state.phase, promoted.Demoted());
}

TEST(Secondary, NoPhaseFromBeforeARecoveryFollowsTheLoadThatMendsIt) {
  const Phase hint = Phase{}.Demoted().Then({.kind = kShown, .primary = "p"});
  const Phase late = hint.Then({.kind = kLoading, .primary = "p", .target = At(10), .anew = 1})
                         .Then({.kind = kHidden, .primary = "p", .point = At(10)});
  const Phase mending = hint.Then({.kind = kLoading, .primary = "p", .target = At(20), .anew = 40});
  Secondary state = Secondary{hint}.RecoveredIn(40);
  state.Enter(mending, 40);
  ASSERT_EQ(late.number, mending.number + 1);
  state.Enter(late, 40);
  EXPECT_EQ(state.phase, mending);
}

TEST(Secondary, ThePointOfAPromotionOutlastsLaterRoles) {
  const Phase hidden{.number = 7, .kind = kHidden, .primary = "p", .point = At(10), .mended = 1};
  const Phase demoted = hidden.Then({.primary = "p", .point = At(10)}).Demoted();
  EXPECT_TRUE(demoted.point.empty() && demoted.mended == 0 && demoted.rank() > hidden.rank());
  EXPECT_EQ(demoted.promoted, At(10));
  EXPECT_EQ(demoted.Then({}).promoted, At(10));
  EXPECT_EQ(demoted.Then({.kind = kShown, .primary = "q"}).promoted, At(10));
}

}  // namespace
}  // namespace weir::log
