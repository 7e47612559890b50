#include <gtest/gtest.h>

#include <random>

#include "memory/store/test_rig.h"

namespace weir::store {
namespace {

// Each file has three pieces. A later flush comes first in a listing, so it also displaces the file
// that was being copied.
TEST(Import, CopiesEachPieceOnceHoweverOftenItIsBegunAnew) {
  Rig source;
  Rig target;
  const auto tree = source.engine->NewTree({}, 1);
  Rows rows;
  const auto add_file = [&] {
    for (int count = 0; count < 25; ++count) {
      auto& [key, value] = rows.emplace_back(NumberedKey(rows.size()), std::string(100 * kKiB, 0));
      std::ranges::generate(value, std::minstd_rand(rows.size()));
      source.log.Write(*tree, key, value);
    }
    Flush(*tree);
  };
  add_file();
  add_file();

  std::unique_ptr<Import> import;
  size_t piece_count = 0;
  do {
    if (piece_count == 4) add_file();
    auto next = target.engine->BeginImport(source.engine->Describe(*tree->Files())).value();
    if (import) next->Inherit(*import);
    import = std::move(next);
    ASSERT_TRUE(
        import->Add(source.engine->ReadPiece(*tree->Files(), *import->Next()).value()).ok());
    ASSERT_LE(++piece_count, 9);
  } while (import->Next());

  const auto copy = target.engine->OpenTree(import->Finish().value(), 2);
  for (const auto& [key, value] : rows)
    ASSERT_TRUE(Answer(copy->Get(key, kNewest)).value() == value);
  EXPECT_EQ(target.CountSortedFiles(), 3);
}

}  // namespace
}  // namespace weir::store
