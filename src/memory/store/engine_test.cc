#include "memory/store/engine.h"
#include "common/io/disk/recycling_disk.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <random>

#include "common/base/hash.h"
#include "memory/store/file/listing.h"
#include "memory/store/test_rig.h"

namespace weir::store {
namespace {

const Engine::Options kSmall{.file_size = 16 * kKiB, .run_count_max = 3};
constexpr uint64_t kKeyCount = 60;

Rows RowsOfRound(size_t round, const Bounds& bounds = {}) {
  Rows rows;
  for (uint64_t i = 0; i < kKeyCount; ++i) {
    if (!bounds.Contains(NumberedKey(i))) continue;
    rows.emplace_back(NumberedKey(i), std::string(300, 'v') + std::to_string(round));
  }
  return rows;
}

void WriteRound(Rig& rig, Tree& tree, size_t round, const Bounds& bounds = {}) {
  for (const auto& [key, value] : RowsOfRound(round, bounds)) rig.log.Write(tree, key, value);
  tree.Retain({rig.log.position});
  tree.Rotate();
}

class EngineTest : public testing::Test {
 protected:
  EngineTest() { spdlog::set_level(spdlog::level::err); }

  // Saves a tree as range 1.
  std::unique_ptr<Tree> SaveOne(Rig& rig) {
    auto tree = rig.engine->NewTree({}, 1);
    WriteRound(rig, *tree, 0);
    Flush(*tree);
    EXPECT_TRUE(rig.engine->Save(1, {tree->Files(), "note"}).ok());
    return tree;
  }

  // Every answer is right or DataLoss. Returns whether any is DataLoss.
  bool FindsDamage(Tree& tree) {
    bool found = false;
    const auto check = [&](const auto& answer, const auto& expected) {
      found |= !answer.ok();
      EXPECT_TRUE(answer.ok() ? *answer == expected : absl::IsDataLoss(answer.status()));
    };
    const Rows rows = RowsOfRound(0);
    for (const auto& [key, value] : rows) check(Answer(tree.Get(key, kNewest)), value);
    check(ScanAll(tree), rows);
    check(ScanAll(tree, {}, kNewest, true), Rows(rows.rbegin(), rows.rend()));
    return found;
  }

  bool FindsDamageAfterRestart(Rig& rig) {
    rig.Reopen();
    const auto tree = rig.engine->OpenTree(rig.recovered.at(0).checkpoint.files, 1);
    const bool found = FindsDamage(*tree);
    rig.background.RunAll();  // Damage must not get into memory either.
    EXPECT_EQ(FindsDamage(*tree), found);
    return found;
  }

  Rig rig_{kSmall};
};

TEST_F(EngineTest, KeepsSavedFilesThroughShutdownAndRemovesOthers) {
  auto tree = SaveOne(rig_);
  const size_t saved_count = rig_.CountSortedFiles();
  const uint64_t saved_bytes = rig_.engine->disk_bytes();
  WriteRound(rig_, *tree, 1);
  Flush(*tree);
  MergeWhileDue(*tree);
  ASSERT_TRUE(io::SaveSmallFile(*rig_.disk, "node-id", "7").ok());
  tree = nullptr;
  rig_.Reopen();

  EXPECT_EQ(rig_.CountSortedFiles(), saved_count);
  EXPECT_EQ(rig_.engine->disk_bytes(), saved_bytes);
  EXPECT_EQ(io::LoadSmallFile(*rig_.disk, "node-id").value(), "7");
  ASSERT_EQ(rig_.recovered.size(), 1);
  EXPECT_EQ(rig_.recovered[0].checkpoint.note, "note");
  tree = rig_.engine->OpenTree(rig_.recovered[0].checkpoint.files, 1);
  EXPECT_EQ(ScanAll(*tree).value(), RowsOfRound(0));
}

TEST_F(EngineTest, ASharedFileGoesWithItsLastCheckpoint) {
  auto lower = SaveOne(rig_);
  auto upper = lower->Split(NumberedKey(1));
  ASSERT_TRUE(rig_.engine->Save(2, {upper->Files()}).ok());
  const size_t count = rig_.CountSortedFiles();
  lower = nullptr;
  upper = nullptr;
  const Checkpoint empty{rig_.engine->NewTree({}, 1)->Files()};
  ASSERT_TRUE(rig_.engine->Save(1, empty).ok());
  EXPECT_EQ(rig_.CountSortedFiles(), count);
  ASSERT_TRUE(rig_.engine->Save(2, empty).ok());
  EXPECT_EQ(rig_.CountSortedFiles(), 0);
}

TEST_F(EngineTest, DroppedJobsAndImportsLeaveNothing) {
  const auto tree = SaveOne(rig_);
  const size_t count = rig_.CountSortedFiles();
  for (size_t round = 1; round < 5; ++round) WriteRound(rig_, *tree, round);
  tree->Retain({});
  auto job = tree->PlanFlush();
  while (rig_.CountSortedFiles() == count) ASSERT_TRUE(job->Step().ok());
  auto import = rig_.engine->BeginImport(rig_.engine->Describe(*tree->Files())).value();
  ASSERT_TRUE(import->Add(rig_.engine->ReadPiece(*tree->Files(), *import->Next()).value()).ok());
  EXPECT_FALSE(import->Finish().ok());
  job = nullptr;
  import = nullptr;
  EXPECT_EQ(rig_.CountSortedFiles(), count);
}

TEST_F(EngineTest, DataThatIsReadReturnsToMemoryAfterARestart) {
  SaveOne(rig_);
  rig_.Reopen();
  const auto tree = rig_.engine->OpenTree(rig_.recovered[0].checkpoint.files, 1);
  EXPECT_TRUE(tree->Get(NumberedKey(0), kNewest).cold);
  EXPECT_FALSE(FindsDamage(*tree));
  rig_.background.RunAll();
  const uint64_t reads = rig_.disk->read_count();
  EXPECT_FALSE(FindsDamage(*tree));
  EXPECT_EQ(rig_.disk->read_count(), reads);
}

// Two ranges that share files write rounds until the disk fails. `saved` has the last round that
// each is known to have saved.
absl::Status WriteUntilFailure(Rig& rig, std::span<const Bounds> bounds, std::span<size_t> saved) {
  std::unique_ptr<Tree> trees[2] = {rig.engine->NewTree({}, 1)};
  WriteRound(rig, *trees[0], 1);
  WEIR_TRY(Complete(*trees[0], trees[0]->PlanFlush()));
  trees[1] = trees[0]->Split(bounds[1].start);
  for (size_t round = 1; round <= 4; ++round) {
    for (size_t i = 0; i < 2; ++i) {
      if (round > 1) WriteRound(rig, *trees[i], round, bounds[i]);
      WEIR_TRY(Complete(*trees[i], trees[i]->PlanFlush()));
      WEIR_TRY(Complete(*trees[i], trees[i]->PlanMerge()));
      WEIR_TRY(rig.engine->Save(i + 1, {trees[i]->Files(), std::to_string(round)}));
      saved[i] = round;
      rig.background.RunAll();
    }
  }
  return absl::OkStatus();
}

TEST_F(EngineTest, SurvivesAPowerCutAtEveryPoint) {
  const Bounds bounds[] = {{"", NumberedKey(25)}, {NumberedKey(25), ""}};
  bool finished = false;
  for (uint64_t point = 0; !finished; ++point) {
    Rig rig(kSmall);
    rig.disk->FailAfter(point);
    size_t saved[2] = {};
    finished = WriteUntilFailure(rig, bounds, saved).ok();
    rig.disk->FailAfter(UINT64_MAX / 2);  // So that removing too much would show.
    rig.background.RunAll();
    for (uint64_t seed = 0; seed < 8; ++seed) {
      Rig after(kSmall);
      after.Reopen(rig.disk->AfterPowerCut(point * 8 + seed));
      size_t found[2] = {};
      for (const auto& [range, checkpoint] : after.recovered) {
        found[range - 1] = std::stoul(checkpoint.note);
        ASSERT_EQ(ScanAll(*after.engine->OpenTree(checkpoint.files, 1)).value(),
                  RowsOfRound(found[range - 1], bounds[range - 1]));
      }
      ASSERT_TRUE(found[0] >= saved[0] && found[1] >= saved[1]) << "at point " << point;
    }
  }
}

TEST_F(EngineTest, AnyFlippedBitOrTruncationIsDataLossOrHarmless) {
  SaveOne(rig_);
  const std::vector<std::string> names = rig_.disk->List().value();
  for (const std::string& name : names) {
    const uint64_t size = rig_.disk->Open(name).value()->Size().value();
    // A checkpoint has a second copy.
    const bool harmful = name.starts_with(kSortedPrefix);
    for (uint64_t bit = 0; bit < 8 * size; bit += 8 * 7 + 1) {
      Rig rig(kSmall);
      rig.Reopen(rig_.disk->Clone());
      rig.disk->FlipBit(name, bit);
      ASSERT_EQ(FindsDamageAfterRestart(rig), harmful) << name << " bit " << bit;
    }
    for (uint64_t kept = 0; kept < size; kept += io::kSectorSize / 2) {
      Rig rig(kSmall);
      rig.Reopen(rig_.disk->Clone());
      rig.disk->Truncate(name, kept);
      ASSERT_EQ(FindsDamageAfterRestart(rig), harmful) << name << " cut at " << kept;
    }
  }
}

TEST_F(EngineTest, DamageFailsReadsMergesAndImports) {
  for (const bool truncate : {false, true}) {
    Rig rig(kSmall, 0);
    const auto tree = SaveOne(rig);
    const std::string name =
        io::NumberedName(kSortedPrefix, ListingOf(*tree->Files()).runs[0][0].id);
    truncate ? rig.disk->Truncate(name, io::kSectorSize) : rig.disk->FlipBit(name, 50000);
    const auto damaged = tree->Files();
    WriteRound(rig, *tree, 0);
    Flush(*tree);
    EXPECT_TRUE(absl::IsDataLoss(Complete(*tree, tree->PlanMerge())));
    EXPECT_TRUE(tree->Stats().damaged);
    EXPECT_TRUE(FindsDamage(*rig.engine->OpenTree(damaged, 1)));
    EXPECT_TRUE(absl::IsDataLoss(Copy(*rig.engine, *damaged, *rig_.engine).status()));
  }
  EXPECT_EQ(rig_.CountSortedFiles(), 0);
}

TEST_F(EngineTest, FilesTakenAsIsGiveTheSameAnswersAndTheSameErrors) {
  const auto answers = [](Tree& tree) {
    std::vector<std::string> all;
    for (uint64_t number = 0; number <= kKeyCount; ++number) {
      const auto answer = Answer(tree.Get(NumberedKey(number), kNewest));
      all.push_back(absl::IsDataLoss(answer.status()) ? "damaged" : answer->value_or("absent"));
    }
    return all;
  };
  for (const int harm : {0, 1, 2}) {
    Rig source(kSmall, 0);
    const std::string name =
        io::NumberedName(kSortedPrefix, ListingOf(*SaveOne(source)->Files()).runs[0][0].id);
    if (harm == 0) source.disk->FlipBit(name, 50000);
    if (harm == 1) source.disk->Truncate(name, io::kSectorSize);
    if (harm == 2) source.disk->Remove(name).IgnoreError();
    source.Reopen();
    const auto tree = source.engine->OpenTree(source.recovered.at(0).checkpoint.files, 1);
    const std::vector<std::string> expected = answers(*tree);
    ASSERT_GT(std::ranges::count(expected, "damaged"), 0);

    Rig target(kSmall, 0);
    {
      const auto files = Copy(*source.engine, *tree->Files(), *target.engine, nullptr,
                              source.engine->DamagedFiles(*tree->Files()))
                             .value();
      EXPECT_EQ(target.engine->DamagedFiles(*files).size(), 1);
      EXPECT_EQ(answers(*target.engine->OpenTree(files, 1)), expected);
      ASSERT_TRUE(target.engine->Save(1, {files}).ok());
    }
    target.Reopen();
    EXPECT_EQ(answers(*target.engine->OpenTree(target.recovered.at(0).checkpoint.files, 1)),
              expected);
  }
}

TEST_F(EngineTest, ALostCopyOfACheckpointIsWrittenAgain) {
  SaveOne(rig_);
  for (const std::string_view prefix :
       {kCheckpointPrefix, kCheckpointCopyPrefix, kCheckpointPrefix}) {
    ASSERT_TRUE(rig_.disk->Remove(io::NumberedName(prefix, 1)).ok());
    EXPECT_FALSE(FindsDamageAfterRestart(rig_));
  }
}

TEST_F(EngineTest, TheFilesOfALostCheckpointStayUntilItIsReplaced) {
  SaveOne(rig_);
  const size_t count = rig_.CountSortedFiles();
  rig_.disk->FlipBit(io::NumberedName(kCheckpointPrefix, 1), 0);
  rig_.disk->Truncate(io::NumberedName(kCheckpointCopyPrefix, 1), 0);
  for (int start = 0; start < 2; ++start) {
    rig_.Reopen();
    EXPECT_EQ(rig_.engine->LostRanges(), std::vector<RangeId>{1});
    ASSERT_TRUE(rig_.engine->Save(2, {rig_.engine->NewTree({}, 1)->Files()}).ok());
    EXPECT_EQ(rig_.CountSortedFiles(), count);
  }
  SaveOne(rig_);
  EXPECT_EQ(rig_.CountSortedFiles(), count);
  EXPECT_FALSE(FindsDamageAfterRestart(rig_));
}

TEST_F(EngineTest, TheScrubReadsTheDiskAndGoesOnAfterARestart) {
  SaveOne(rig_);
  const std::vector<std::string> names = rig_.disk->List().value();
  for (const std::string& name : names) {
    Rig rig(kSmall);
    rig.Reopen(rig_.disk->Clone());
    const auto tree = rig.engine->OpenTree(rig.recovered[0].checkpoint.files, 1);
    FindsDamage(*tree);
    rig.background.RunAll();
    rig.disk->FlipBit(name, 100);
    ASSERT_FALSE(FindsDamage(*tree));
    bool checkpoint_damaged = false;
    for (size_t step = 0; step < names.size(); ++step) {
      checkpoint_damaged |= rig.engine->ScrubNext(false).checkpoint_damaged;
    }
    EXPECT_EQ(tree->Stats().damaged, name.starts_with(kSortedPrefix));
    EXPECT_NE(tree->Stats().damaged, checkpoint_damaged);
  }
  const uint64_t passes = CounterValue("scrub_passes");
  uint64_t bytes = 0;
  for (size_t start = 0; start < names.size(); ++start) {
    rig_.Reopen();
    bytes += rig_.engine->ScrubNext(/*save_place=*/true).bytes;
  }
  EXPECT_EQ(bytes, rig_.engine->disk_bytes());
  EXPECT_EQ(CounterValue("scrub_passes"), passes + 1);
}

TEST_F(EngineTest, AnImportOverwritesSpareFiles) {
  const auto tree = SaveOne(rig_);
  io::MemoryDisk inner;
  io::RecyclingDisk disk(inner);
  disk.SetKeeping(true);
  HeldExecutor background;
  std::vector<Engine::Recovered> none;
  const auto engine = Engine::Open(disk, *rig_.arena, background, kSmall, none).value();
  ASSERT_TRUE(Copy(*rig_.engine, *tree->Files(), *engine).ok());
  background.RunAll();
  ASSERT_GT(disk.spare_bytes(), 0);

  const auto copy = Copy(*rig_.engine, *tree->Files(), *engine).value();
  EXPECT_EQ(disk.spare_bytes(), 0);
  EXPECT_EQ(ScanAll(*engine->OpenTree(copy, 1)).value(), ScanAll(*tree).value());
}

TEST_F(EngineTest, ASecondImportCopiesOnlyNewFiles) {
  const auto tree = SaveOne(rig_);
  Rig other(kSmall);
  const auto first = Copy(*rig_.engine, *tree->Files(), *other.engine).value();
  rig_.log.Write(*tree, "new", "value");
  Flush(*tree);
  const auto second = Copy(*rig_.engine, *tree->Files(), *other.engine, first.get()).value();
  EXPECT_EQ(other.CountSortedFiles(), rig_.CountSortedFiles());
  EXPECT_EQ(ScanAll(*other.engine->OpenTree(second, 1)).value(), ScanAll(*tree).value());
}

TEST_F(EngineTest, AnUnknownFormatStopsTheStartAndRemovesNothing) {
  SaveOne(rig_);
  const std::string name = io::NumberedName(kCheckpointPrefix, 1);
  std::string contents = io::LoadSmallFile(*rig_.disk, name).value();
  contents[0] = kListingFormat + 1;
  ASSERT_TRUE(io::SaveSmallFile(*rig_.disk, name, contents).ok());
  const size_t count = rig_.CountSortedFiles();
  rig_.engine = nullptr;
  EXPECT_TRUE(absl::IsFailedPrecondition(
      Engine::Open(*rig_.disk, *rig_.arena, rig_.background, kSmall, rig_.recovered).status()));
  EXPECT_EQ(rig_.CountSortedFiles(), count);
}

TEST_F(EngineTest, RefusesPiecesOutsideAFile) {
  const auto files = SaveOne(rig_)->Files();
  const FileRef ref = ListingOf(*files).runs[0][0];
  for (const Import::Piece& piece : {Import::Piece{ref.id + 100, 0, 4096},
                                     {ref.id, 1, 4096},
                                     {ref.id, ref.size(), 4096},
                                     {ref.id, UINT64_MAX - 4095, 4096}}) {
    EXPECT_FALSE(rig_.engine->ReadPiece(*files, piece).ok());
  }
}

// The peer changes a listing or a file's metadata, and mends the checksum.
TEST_F(EngineTest, ImportsMalformedInputWithoutCrashing) {
  const auto files = SaveOne(rig_)->Files();
  std::mt19937_64 random(1);
  size_t refused_count = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    Listing listing = ListingOf(*files);
    listing.runs[0].resize(1);
    FileRef& ref = listing.runs[0][0];
    std::string file = rig_.engine->ReadPiece(*files, {ref.id, 0, ref.size()}).value();
    if (trial % 2 == 0) file[ref.data_size + random() % 160] = static_cast<char>(random());
    ref.meta_checksum = Hash(file.substr(ref.data_size));
    std::string encoded = Encoded(listing);
    if (trial % 2 == 1) encoded[random() % encoded.size()] = static_cast<char>(random());

    const auto import = rig_.engine->BeginImport(encoded);
    if (import.ok() && (*import)->Add(file).ok() && (*import)->Finish().ok()) {
      const auto tree = rig_.engine->OpenTree((*import)->Finish().value(), 1);
      EXPECT_LE(ReadPage(*tree->Scan({{}, trial % 4 < 2, kNewest, 100, kMiB}))->rows.size(),
                file.size());
      EXPECT_TRUE(Answer(tree->Get(NumberedKey(7), kNewest)).ok());
      MergeWhileDue(*tree);
    } else {
      ++refused_count;
    }
    rig_.background.RunAll();
  }
  EXPECT_GT(refused_count, 500);
}

}  // namespace
}  // namespace weir::store
