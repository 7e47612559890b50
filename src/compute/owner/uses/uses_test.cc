#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>
#include <map>
#include <random>
#include <utility>

#include "compute/owner/uses/past_uses.h"
#include "compute/owner/uses/use_memory.h"

namespace weir::owner {
namespace {

constexpr Instant kStart = Instant() + 1h;

struct StillLoop final : io::Loop {
  explicit StillLoop(uint64_t seed = 1) : Loop(seed) {}
  using Loop::BeginTurn;
  uint64_t WallTime() const override { return 0; }
  void Post(Task /*task*/) override {}
  std::unique_ptr<io::Stream> Dial(const io::Endpoint& /*endpoint*/) override { return nullptr; }
};

TEST(Use, NoneIsMissedHoweverTheyAreMergedOrPassedOn) {
  std::mt19937_64 random(1);
  std::array<Use, 3> uses;
  std::array<std::map<Sender, Instant>, 3> truths;
  Instant now = kStart;
  for (int step = 0; step < 50'000; ++step) {
    now += Duration(random() % (uint64_t{1} << random() % 42));
    const size_t one = random() % 3;
    const size_t other = random() % 3;
    const Sender sender = random() % 3;
    if (const uint64_t choice = random() % 4; choice == 0) {
      uses[one].Merge(Use(uses[other]));
      for (const auto& [by, time] : truths[other])
        truths[one][by] = std::max(truths[one][by], time);
    } else if (choice == 1) {
      uses[one] = Use::FromWire(uses[one].ToWire(now), now);
    } else {
      uses[one].Note(truths[one][sender] = now, sender);
    }
    for (const Sender asker : {0, 1, 2}) {
      for (const auto& [by, time] : truths[one])
        ASSERT_TRUE((by == asker && by != kNobody) || uses[one].LastNotBy(asker) >= time) << step;
    }
  }
}

TEST(Use, ASendersOwnUsesDoNotMoveAnothersOn) {
  Use use;
  use.Note(kStart, 7);
  for (uint32_t step = 1; step < 10'000; ++step) use.Note(kStart + step * 1001ns, 9);
  EXPECT_LT(use.LastNotBy(9), kStart + 20us);
}

// Two senders take turns, each on keys of its own.
void Fill(UseMemory& memory, uint64_t count) {
  for (uint64_t key = 0; key < count; ++key) memory.Note(key, kStart + key * 1us, 1 + key % 2);
}

TEST(UseMemory, TellsEachKeyApartWhileItsMemoryLasts) {
  constexpr uint64_t kCount = 200'000;
  StillLoop loop;
  UseMemory memory(loop, 16 * kMiB);
  Fill(memory, kCount);
  for (uint64_t key = 0; key < kCount; key += 97) {
    ASSERT_EQ(memory.LastNotBy(key, 1 + key % 2, kStart), Instant::min());
    ASSERT_EQ(memory.LastNotBy(key, 3, kStart), kStart + key * 1us);
    ASSERT_EQ(memory.LastNotBy(kCount + key, 3, kStart), Instant::min());
  }
}

TEST(UseMemory, WhatItHasForgottenCountsForAllKeys) {
  constexpr uint64_t kCount = 200'000;
  StillLoop loop;
  UseMemory memory(loop, 2 * kMiB);
  Fill(memory, kCount);
  EXPECT_LT(memory.VolumeIds().size(), 2);
  for (uint64_t key = 0; key < kCount; key += 97)
    ASSERT_GE(memory.LastNotBy(key, 3, kStart), kStart + key * 1us);
  const Instant lately = kStart + (kCount - 60'000) * 1us;
  EXPECT_LT(memory.LastNotBy(kCount, 3, lately), lately);
}

TEST(UseMemory, OpenBugLoadsThatOutrunItTakeEachOthersKeysForTheirOwn) {
  constexpr uint64_t kCount = 200'000;
  StillLoop loop;
  UseMemory memory(loop, 2 * kMiB);
  Fill(memory, kCount);
  const bool is_unused = memory.LastNotBy(kCount, 1, kStart) < kStart;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_unused), "is_unused");
}

TEST(UseMemory, AnotherLaneCopiesOnlyTheVolumesThatItNeeds) {
  constexpr uint64_t kCount = 200'000;
  StillLoop loop;
  loop.BeginTurn(kStart + kCount * 1us);
  UseMemory last(loop, 16 * kMiB);
  UseMemory next(loop, 16 * kMiB);
  Fill(last, kCount);
  const Instant since = kStart + 150'000us;
  Use rest;
  wire::RecallUses::Reply reply;
  for (; last.Export(since, loop.now(), next.VolumeIds(), reply, rest = {}); reply = {}) {
    next.Import(reply);
    next.Import(reply);
  }
  EXPECT_EQ(next.VolumeIds().size(), 2);
  EXPECT_LT(rest.last(), since);
  for (uint64_t key = 0; key < kCount; key += 97) {
    ASSERT_GE(std::max(next.LastNotBy(key, 3, kStart), rest.last()), kStart + key * 1us);
    ASSERT_EQ(next.LastNotBy(key, 1 + key % 2, kStart), Instant::min());
  }
}

TEST(PastUses, NoScanIsMissedAndThoseOfOtherPrefixesDoNotCount) {
  std::mt19937_64 random(1);
  StillLoop loop;
  UseMemory memory(loop, 64 * kMiB);
  PastUses past;
  past.NoteInterval(KeySpan::UpTo("", ""), kStart, 1, memory);
  std::map<std::string, Instant> scanned;
  for (int step = 1; step < 20'000; ++step) {
    const std::string start = fmt::format("app/{}/{}", "abyz"[random() % 4], random() % 100'000);
    past.NoteInterval(KeySpan::UpTo(start, start + "~"), scanned[start] = kStart + step * 1ms,
                      random(), memory);
  }
  for (const auto& [key, time] : scanned)
    ASSERT_GE(past.LastNotBy(KeySpan::Through(key, key), 1, time, memory), time) << key;
  EXPECT_EQ(past.LastNotBy(KeySpan::Through("app/load/1", "app/load/1"), 2, kStart, memory),
            kStart);
}

// A lane that has served a range, and what it knows of the range's past.
struct Owner {
  explicit Owner(uint64_t seed) : loop(seed) { loop.BeginTurn(kStart + 1min); }

  bool WasUsed(const KeySpan& keys, Instant since) const {
    return past.LastNotBy(keys, 1, since, memory) >= since;
  }
  void Recall(Owner& source) {
    Use rest;
    wire::RecallUses::Reply reply;
    while (source.memory.Export(kStart, source.past.used_at(), memory.VolumeIds(), reply, rest))
      memory.Import(std::exchange(reply, {}));
    source.past.Export(rest, loop.now(), reply);
    past.ImportIntervals(reply, loop.now());
  }

  StillLoop loop;
  UseMemory memory{loop, 64 * kMiB};
  PastUses past;
};

TEST(PastUses, ScansOfManyGroupsDoNotCountForTheGroupsBetweenThem) {
  constexpr int kCount = 20'000;
  const auto group = [](int number) {
    return fmt::format("ledger/{{trip:{}}}", number * 7919 % kCount);
  };
  Owner first(1);
  for (int number = 0; number < kCount; number += 2) {
    first.past.NoteInterval(KeySpan::UpTo(group(number) + ":", group(number) + ";"),
                            kStart + number * 1ms, 2, first.memory);
  }
  Owner next(2);
  next.Recall(first);
  for (const Owner* owner : {&first, &next}) {
    for (int number = 0; number < kCount; ++number) {
      const std::string key = group(number) + ":fare";
      ASSERT_EQ(owner->WasUsed(KeySpan::Through(key, key), kStart), number % 2 == 0) << key;
    }
  }
}

TEST(PastUses, NoIntervalOfAnyWidthIsMissedForAnyKeys) {
  std::mt19937_64 random(1);
  // Some keys are longer than a prefix, or than the edge of a span.
  const auto draw = [&] {
    std::string key(std::array{0, 0, 60, 76}[random() % 4], 'b');
    for (size_t size = random() % 7; size > 0; --size) key += "abc"[random() % 3];
    return key;
  };
  Owner first(1);
  std::vector<Bounds> scans;
  while (scans.size() < 2000) {
    const std::string start = draw();
    const std::string end = random() % 200 == 0 ? draw() : start + "abc"[random() % 3];
    first.past.NoteInterval(KeySpan::UpTo(start, end),
                            kStart + static_cast<int>(scans.size()) * 1ms, 2, first.memory);
    scans.push_back({start, end});
  }
  Owner next(2);
  next.Recall(first);
  for (int step = 0; step < 2000; ++step) {
    const std::string one = draw();
    const std::string other = step % 2 == 0 ? one : draw();
    const KeySpan keys = KeySpan::Through(std::min(one, other), std::max(one, other));
    for (size_t index = 0; index < scans.size(); ++index) {
      if (!scans[index].Contains(one) && !scans[index].Contains(other)) continue;
      const Instant time = kStart + static_cast<int>(index) * 1ms;
      ASSERT_TRUE(first.WasUsed(keys, time) && next.WasUsed(keys, time)) << one << ' ' << other;
    }
  }
}

}  // namespace
}  // namespace weir::owner
