#include "protocol/log/range_state.h"

#include <gtest/gtest.h>

namespace weir::log {
namespace {

class RangeStateTest : public testing::Test {
 protected:
  template <class... Parts>
  bool Append(Kind kind, const Parts&... parts) {
    Buffer bytes;
    bytes.Extend(Record::kHeaderSize);
    Encode(bytes, parts...);
    return state_.Apply(
        Record::Close(bytes, state_.range.id, state_.history.end, kind, {.commit = commit_}),
        [&](const Mutation& change) {
          changes_ += std::string(change.key) + "=" + std::string(change.value.value_or("-")) + " ";
        },
        [&](RangeState child) { child_ = std::move(child); });
  }

  RangeState state_ = RangeState::Found({1, {"b", "y"}, {"m0", "m1", "m2"}});
  Position commit_ = 0;
  std::string changes_;
  std::optional<RangeState> child_;
};

TEST_F(RangeStateTest, ARecoveryIsSettledOnlyByItsThirdRecord) {
  ASSERT_TRUE(Append(Kind::kStart, Start{3}));
  ASSERT_TRUE(Append(Kind::kStart, Start{kEpochLeap}));
  EXPECT_EQ(state_.SettledEpoch(), 3);
  ASSERT_TRUE(Append(Kind::kReplicas, Replicas{{"m0", "memory-3", "memory-4"}}));
  EXPECT_EQ(state_.SettledEpoch(), 3);
  ASSERT_TRUE(Append(Kind::kComplete, Complete{}));
  EXPECT_EQ(state_.SettledEpoch(), kEpochLeap);
}

// The encoded samples are never to be changed.
TEST_F(RangeStateTest, AStreamComesWithAJoinOrAFeedRecordAndIsStoredLast) {
  using namespace std::string_view_literals;
  FeedState upper;
  ASSERT_TRUE(Decode("\1\x09\0\0\0\0\0\0\0\x64\x50\x28\3"sv, upper));
  EXPECT_EQ(std::tuple(upper.StreamAt(99), upper.StreamAt(100)), std::tuple(0U, 9U));
  ASSERT_TRUE(Append(Kind::kStart, Start{5}));
  ASSERT_TRUE(Append(Kind::kJoin, Join{"z", 4, Encoded(RetryTable::Image{}), "", 2, 900}, upper));
  EXPECT_TRUE(state_.Serialize().ends_with("\x50\x28\3"));
  const StreamId stream = state_.history.end.checksum | 1;
  ASSERT_TRUE(Append(Kind{16}, 70U, 60U));
  EXPECT_TRUE(state_.Serialize().ends_with("\x46\x3c\3"));
  EXPECT_EQ(RangeState::Parse(state_.Serialize()).value().feed.stream(), stream);
  ASSERT_TRUE(Append(Kind{16}, 0U, 0U));
  EXPECT_EQ(state_.feed.stream(), 0);
}

TEST_F(RangeStateTest, AChildInheritsRetriesAndContinuesThePositions) {
  ASSERT_TRUE(Append(Kind::kStart, Start{3}));
  ASSERT_TRUE(Append(Kind::kWrites, Write{5, 100, 0, "done", 2}, Mutation{"p", "v"},
                     Mutation{"q", std::nullopt}));
  ASSERT_TRUE(Append(Kind::kSplit, Split{"m", 2}));

  EXPECT_EQ(changes_, "p=v q=- ");
  EXPECT_EQ(state_.range.bounds, (Bounds{"b", "m"}));
  const RangeState child = *RangeState::Parse(child_->Serialize());
  EXPECT_EQ(child.range, (Descriptor{2, {"m", "y"}, {"m0", "m1", "m2"}}));
  EXPECT_EQ(child.history.rank(), state_.history.rank());
  EXPECT_EQ(child.retries.Find(5, 100), "done");
}

TEST_F(RangeStateTest, AChildsFoundersAreItsParentsLatestIdentitiesUntilItIsComplete) {
  const std::vector<Identity> at_split = {{"m1", 3, 4}, {"m0", 1, 5}};
  ASSERT_TRUE(Append(Kind::kIdentity, Identity{"m0", 1, 2}));
  for (const Identity& identity : at_split) ASSERT_TRUE(Append(Kind::kIdentity, identity));
  ASSERT_TRUE(Append(Kind::kSplit, Split{"m", 2}));
  EXPECT_TRUE(state_.identities.founders.empty());

  state_ = *RangeState::Parse(child_->Serialize());
  EXPECT_EQ(state_.identities, (Identities{at_split, at_split}));
  ASSERT_TRUE(Append(Kind::kIdentity, Identity{"m1", 6, 7}));
  EXPECT_EQ(state_.identities.founders, at_split);
  ASSERT_TRUE(Append(Kind::kComplete, Complete{}));
  EXPECT_EQ(state_.identities, (Identities{.latest = {{"m0", 1, 5}, {"m1", 6, 7}}}));
}

TEST_F(RangeStateTest, ItKeepsTheIdentitiesOfItsMembersAndOfOneLearner) {
  for (const char* node : {"m0", "m7", "m8", "m1"}) {
    ASSERT_TRUE(Append(Kind::kIdentity, Identity{node, 1, 1}));
  }
  EXPECT_EQ(state_.identities.latest,
            (std::vector<Identity>{{"m0", 1, 1}, {"m8", 1, 1}, {"m1", 1, 1}}));
}

TEST_F(RangeStateTest, EachPartOfASplitKeepsItsOwnKeysOfAPin) {
  ASSERT_TRUE(Append(Kind::kPin, Pin{7, 10, {"c", "p"}}));
  ASSERT_TRUE(Append(Kind::kPin, Pin{8, 20, {"c", "d"}}));
  ASSERT_TRUE(Append(Kind::kSplit, Split{"m", 2}));
  ASSERT_TRUE(Append(Kind::kUnpin, Unpin{8}));

  const RangeState child = *RangeState::Parse(child_->Serialize());
  EXPECT_EQ(state_.FindPin(7)->bounds, (Bounds{"c", "m"}));
  EXPECT_EQ(child.FindPin(7)->bounds, (Bounds{"m", "p"}));
  EXPECT_EQ(state_.FindPin(8), nullptr);
  EXPECT_EQ(child.FindPin(8), nullptr);
}

TEST_F(RangeStateTest, ARenewedPinReplacesTheOldOne) {
  ASSERT_TRUE(Append(Kind::kPin, Pin{7, 10, {"c", "p"}, 100}));
  ASSERT_TRUE(Append(Kind::kPin, Pin{7, 10, {"c", "p"}, 200}));
  ASSERT_EQ(state_.pins.size(), 1);
  EXPECT_EQ(state_.FindPin(7)->deadline, 200);
}

TEST_F(RangeStateTest, AJoinBringsBoundsRowsAndRetries) {
  ASSERT_TRUE(Append(Kind::kWrites, Write{5, 100, 10, "shared"}));
  RetryTable upper = state_.retries;
  upper.Add({5, 101, 1, "upper"});
  upper.Add({6, 50, 0, "other"});
  ASSERT_TRUE(Append(Kind::kWrites, Write{5, 99, 9, "given up"}));
  ASSERT_TRUE(Append(Kind::kStart, Start{9}));
  const std::string retries = Encoded(upper.ToImage());
  const std::string rows = Encoded(std::string_view("y1"), std::string_view("v"));
  EXPECT_FALSE(Append(Kind::kJoin, Join{"x", 4, retries, rows}));
  ASSERT_TRUE(Append(Kind::kJoin, Join{"z", 4, retries, rows}));

  const RangeState state = *RangeState::Parse(state_.Serialize());
  EXPECT_EQ(changes_, "y1=v ");
  EXPECT_EQ(state.range, (Descriptor{1, {"b", "z"}, {"m0", "m1", "m2"}, 9}));
  EXPECT_EQ(state.end_epoch, 4);
  EXPECT_EQ(state.retries.Find(5, 100), "shared");
  EXPECT_EQ(state.retries.Find(5, 101), "upper");
  EXPECT_EQ(state.retries.Find(6, 50), "other");
  EXPECT_EQ(state.retries.FloorOf(5), 100);

  ASSERT_TRUE(Append(Kind::kSplit, Split{"y", 2}));
  EXPECT_EQ(state_.end_epoch, 9);
  EXPECT_EQ(child_->end_epoch, 4);
  EXPECT_EQ(child_->range.joined, 9);
}

TEST_F(RangeStateTest, RefusesWhatItCannotUnderstand) {
  EXPECT_FALSE(Append(Kind::kSplit, Split{"b", 2}));
  EXPECT_FALSE(Append(Kind::kSplit, Split{"y", 2}));
  EXPECT_FALSE(Append(Kind::kWrites, Write{5, 100, 0, "", 1}));
  EXPECT_FALSE(Append(Kind::kReplicas, Replicas{}));
  EXPECT_FALSE(Append(static_cast<Kind>(200), Start{1}));
  std::string stored = state_.Serialize();
  ++stored[0];
  EXPECT_FALSE(RangeState::Parse(stored));
}

TEST_F(RangeStateTest, OnlyTermsBeforeACommittedOneAreDropped) {
  for (Epoch epoch = 1; epoch <= 100; ++epoch) ASSERT_TRUE(Append(Kind::kStart, Start{epoch}));
  ASSERT_TRUE(Append(Kind::kComplete, Complete{}));
  EXPECT_EQ(state_.history.terms.size(), 101);
  commit_ = state_.position();
  ASSERT_TRUE(Append(Kind::kComplete, Complete{}));
  EXPECT_EQ(state_.history.terms.size(), History::kTermCountKept);
}

TEST_F(RangeStateTest, AReplicaThatMissesManyTakeOversStillKnowsThatItsSplitCommitted) {
  ASSERT_TRUE(Append(Kind::kStart, Start{1}));
  ASSERT_TRUE(Append(Kind::kSplit, Split{"m", 2}));
  const History absent = state_.history;
  for (Epoch epoch = 2; epoch <= 100; ++epoch) {
    commit_ = state_.position();
    ASSERT_TRUE(Append(Kind::kStart, Start{epoch}));
  }
  EXPECT_EQ(CommonPrefix(absent, state_.history), absent.end.position);
}

TEST_F(RangeStateTest, ALeftOverCopyKnowsWhetherItsSplitCommittedAfterItsTermsAreDropped) {
  ASSERT_TRUE(Append(Kind::kStart, Start{1}));
  ASSERT_TRUE(Append(Kind::kSplit, Split{"m", 2}));
  const RangeState fork = state_;
  ASSERT_TRUE(Append(Kind::kSplit, Split{"k", 3}));
  const History left_over = std::exchange(state_, fork).history;
  ASSERT_TRUE(Append(Kind::kStart, Start{2}));
  ASSERT_TRUE(Append(Kind::kSplit, Split{"k", 4}));
  for (Epoch epoch = 3; epoch <= 100; ++epoch) ASSERT_TRUE(Append(Kind::kStart, Start{epoch}));
  commit_ = state_.position();
  ASSERT_TRUE(Append(Kind::kComplete, Complete{}));

  const History owner = RangeState::Parse(state_.Serialize())->history;
  EXPECT_FALSE(ShareTerm(left_over, owner));
  EXPECT_EQ(CommonPrefix(left_over, owner), fork.position());
  EXPECT_TRUE(child_->history.splits.empty());
}

// The encoded samples are never to be changed.
TEST_F(RangeStateTest, AWitnessKeepsItsPositionUntilItIsRetiredAndGoesToAChild) {
  using namespace std::string_view_literals;
  using Names = std::vector<std::string>;
  ASSERT_TRUE(Append(Kind::kLevel, Level{kWitnessLevel}));
  const std::string plain = state_.Serialize();
  ASSERT_TRUE(Append(Kind{17}, Names{"v"}, Names{}));
  ASSERT_TRUE(Append(Kind{17}, Names{"v", "w"}, Names{"x"}));
  EXPECT_TRUE(state_.Serialize().ends_with("\4\3\0\0\0\3\1v\x45\1w\x6d\1x\0"sv));
  ASSERT_TRUE(Append(Kind::kSplit, Split{"m", 2}));
  EXPECT_EQ(RangeState::Parse(child_->Serialize())->witnesses, state_.witnesses);
  ASSERT_TRUE(Append(Kind::kWitnesses, Witnesses{{"x"}, {"v"}}));
  EXPECT_EQ(state_.witnesses, (std::vector<Witness>{{"x", state_.position()}, {"v"}}));
  ASSERT_TRUE(Append(Kind::kWitnesses, Witnesses{}));
  EXPECT_TRUE(plain.ends_with("\0\3\0\0\0"sv) && state_.Serialize().ends_with("\0\3\0\0\0"sv));
}

TEST_F(RangeStateTest, APhaseNeedsItsLevelAndGoesToAChildWithoutWhatIsLoaded) {
  using namespace std::string_view_literals;
  Secondary secondary;
  constexpr std::string_view kSample =
      "\7\2\1p\1p\7\4\x64\1p\7\5\x6e\1\7\2\3\1q\x08\6\x50\x5a\0\1\1a\1c"sv;
  ASSERT_TRUE(Decode(kSample, secondary));
  const Phase phase{7, Phase::Kind::kLoading, "p", {"p", 7, 4, 100}, {"p", 7, 5, 110}, 1, 7, 2,
                    3, {"q", 8, 6, 80},       90};
  EXPECT_EQ(secondary, (Secondary{phase, 0, {{"a", "c"}}}));
  EXPECT_FALSE(Append(Kind{24}, secondary));
  ASSERT_TRUE(Append(Kind::kLevel, Level{kSecondaryLevel}));
  ASSERT_TRUE(Append(Kind{24}, secondary));
  EXPECT_TRUE(state_.Serialize().ends_with(std::string("\x40\4\0\0\0"sv) + std::string(kSample)));
  ASSERT_TRUE(Append(Kind::kSplit, Split{"m", 2}));
  EXPECT_EQ(RangeState::Parse(state_.Serialize())->secondary, secondary);
  EXPECT_EQ(RangeState::Parse(child_->Serialize())->secondary, Secondary{secondary.phase});
}

// Bytes as they are.
struct Raw {
  void PutTo(Writer& out) const {
    for (const char byte : bytes) out(static_cast<uint8_t>(byte));
  }
  bool GetFrom(Reader& /*in*/) { return false; }

  std::string_view bytes;  // All below 128.
};

// The encoded samples are never to be changed.
TEST_F(RangeStateTest, IntentsAndDeliveriesNeedTheirLevelAndFollowTheirKeys) {
  using namespace std::string_literals;
  const std::string intent =
      "\x25\7\0\0\0\0\0\0\0\1h\5\0\0\0\0\0\0\0\x2a\0\0\0\0\0\0\0\2\1p\1\5\3\4\x0c\1q\2"s;
  const std::string delivery = "\x0d\x08\0\0\0\0\0\0\0\1c\2op"s;
  const std::string open = "\2" + intent;
  const std::string decide =
      "\1\6\0\0\0\0\0\0\0\x2b\0\0\0\0\0\0\0\0\0\1\x0e"s + delivery + "\1c\1\1v";
  const std::string close = "\3\7\0\0\0\0\0\0\0\1\1q\0"s;
  const std::string forget = "\4\x08\0\0\0\0\0\0\0"s;
  EXPECT_FALSE(Append(Kind{18}, Raw{open}));
  ASSERT_TRUE(Append(Kind::kLevel, Level{kTransactionsLevel}));
  ASSERT_TRUE(Append(Kind{18}, Raw{open + decide}));
  EXPECT_TRUE(state_.Serialize().ends_with("\x08\4\0\0\0\1"s + intent + "\1\x0c\1" + delivery));
  EXPECT_EQ(state_.retries.FloorOf(5), 40);
  EXPECT_EQ(state_.retries.Find(5, 42), std::nullopt);
  EXPECT_EQ(state_.retries.Find(6, 43), "");
  state_ = RangeState::Parse(state_.Serialize()).value();
  const Lock lock = state_.intents.At(7).locks.at(0);
  EXPECT_EQ(std::tuple(lock.key, lock.mode, lock.amount, lock.floor, lock.ceiling),
            std::tuple("p", Lock::Mode::kAdd, -3, INT64_MIN + 3, INT64_MAX - 4));
  EXPECT_EQ(state_.intents.ValueOf("p", 0), 6);
  state_.Note(Mutation{"p", "-9"});
  state_ = RangeState::Parse(state_.Serialize()).value();
  EXPECT_EQ(state_.intents.ValueOf("p", 0), -9);

  ASSERT_TRUE(Append(Kind::kSplit, Split{"m", 2}));
  EXPECT_TRUE(state_.intents.empty() && child_->deliveries.empty());
  EXPECT_EQ(state_.deliveries.At(8).operations, "op");
  ASSERT_TRUE(Append(Kind{18}, Raw{forget}));
  EXPECT_FALSE(state_.has_transactions());
  state_ = *child_;
  EXPECT_EQ(state_.intents.ValueOf("p", 0), -9);
  ASSERT_TRUE(Append(Kind{18}, Raw{close}));
  EXPECT_EQ(state_.intents.ValueOf("p", 0), std::nullopt);
  EXPECT_FALSE(state_.has_transactions());
  EXPECT_EQ(changes_, "c=v q=- ");
  EXPECT_FALSE(Append(Kind{18}, Raw{close}));
}

TEST_F(RangeStateTest, ACounterThatWasLockedUnreadHasItsVotedValueUntilTheLogShowsOne) {
  using namespace std::string_literals;
  const std::string open =
      "\2\x21\7\0\0\0\0\0\0\0\1h\5\0\0\0\0\0\0\0\x2a\0\0\0\0\0\0\0\2\1p\3\5\3\4"s;
  ASSERT_TRUE(Append(Kind::kLevel, Level{kTransactionsLevel}));
  ASSERT_TRUE(Append(Kind{18}, Raw{open}));
  state_ = RangeState::Parse(state_.Serialize()).value();
  EXPECT_EQ(state_.intents.At(7).locks.at(0).mode, Lock::Mode::kAdd);
  EXPECT_EQ(state_.intents.ValueOf("p", 6), 6);
  state_.Note(Mutation{"p", "-9"});
  state_ = RangeState::Parse(state_.Serialize()).value();
  EXPECT_EQ(state_.intents.ValueOf("p", 6), -9);
}

TEST_F(RangeStateTest, AChildInheritsTheNewestReplicaSet) {
  const std::vector<std::string> four = {"m0", "m1", "m2", "m3"};
  ASSERT_TRUE(Append(Kind::kReplicas, Replicas{four}));
  ASSERT_TRUE(Append(Kind::kSplit, Split{"m", 2}));
  EXPECT_EQ(RangeState::Parse(state_.Serialize())->range.replicas, four);
  EXPECT_EQ(child_->range.replicas, four);
}

TEST_F(RangeStateTest, ASplitWithoutAChildOnlyGivesKeysUp) {
  ASSERT_TRUE(Append(Kind::kSplit, Split{"m"}));
  EXPECT_EQ(state_.range.bounds, (Bounds{"b", "m"}));
  EXPECT_EQ(child_->range.id, 0);
}

TEST(History, LogsAgreeUpToTheShorterEndOfTheirLastSharedTerm) {
  const History owner{{{1, 0}, {2, 100}, {5, 300}}, {400}};
  EXPECT_EQ(CommonPrefix(owner, {{{1, 0}, {2, 100}}, {250}}), 250);
  EXPECT_EQ(CommonPrefix(owner, {{{1, 0}, {2, 100}}, {900}}), 300);
  EXPECT_EQ(CommonPrefix(owner, {{{1, 0}, {3, 80}}, {900}}), 80);
  EXPECT_EQ(CommonPrefix(owner, owner), 400);
  EXPECT_EQ(CommonPrefix(owner, {}), 0);
  EXPECT_EQ(owner.RankAt(300), Rank(2, 300));
  EXPECT_EQ(owner.RankAt(0), Rank());
  EXPECT_GT(owner.rank(), (History{{{1, 0}, {3, 80}}, {900}}.rank()));
}

TEST(RecoveredRange, BeginsSpoiledInTheLaterOfItsCopysPhaseAndTheClusters) {
  RangeState state = RangeState::Found({1, {}, {"m0", "m1", "m2"}, /*joined=*/40});
  state.RecoverIn({});
  EXPECT_EQ(state.level, kFirstLevel);
  const Phase following{5, Phase::Kind::kShown, "p", {"p", 7, 4, 100}};
  state.RecoverIn(following);
  EXPECT_EQ(RangeState::Parse(state.Serialize()).value().secondary, (Secondary{following, 40}));
  state.RecoverIn({6, Phase::Kind::kWritable, "p", {"p", 7, 4, 100}});
  state.RecoverIn(following);
  EXPECT_FALSE(state.secondary.read_only());
}

}  // namespace
}  // namespace weir::log
