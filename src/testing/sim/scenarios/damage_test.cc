// Which nodes may be given a copy of a range that has a key damaged in every copy.

#include <gmock/gmock.h>

#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using testing::HasSubstr;

const Names kWithoutThird = {"memory-0", "memory-1", "memory-3"};

// On those nodes, the newer of the two values of "a" is damaged.
void WriteAndDamage(Scene& scene, std::initializer_list<size_t> indexes) {
  for (const char* value : {"older value", "newer value"}) {
    scene.Put("a", value);
    for (int count = 0; count < 40; ++count) {
      scene.Put(fmt::format("{}{}", value, count), std::string(kKiB, 'x'));
    }
    scene.Pass(1s);
  }
  for (const size_t index : indexes) {
    scene.StopCleanly(index);
    MemoryNode::Disks disks = scene.memory(index).CopyDisks();
    for (const std::vector<std::string> names = *disks[0]->List();
         const std::string& name : names) {
      if (!name.starts_with("sorted")) continue;
      const auto file = disks[0]->Open(name).value();
      io::SectorBuffer bytes(*file->Size());
      ASSERT_TRUE(file->Read(0, bytes.span()).ok());
      const size_t place = bytes.view().find("newer valuexxx");
      if (place != std::string_view::npos) disks[0]->FlipBit(name, 8 * place);
    }
    scene.memory(index).ReplaceDisks(std::move(disks));
    scene.memory(index).Start();
    scene.Pass(1s);
  }
}

void Lose(Scene& scene, size_t index) {
  scene.memory(index).Kill();
  scene.compute().directory()->SetLost(scene.memory(index).name(), true);
}

void AskForNewCopy(Scene& scene) {
  ASSERT_TRUE(scene.Call(wire::Reconfigure{scene.first.range.id, kFirstSet, kWithoutThird}));
  scene.Pass(10s);
}

TEST_F(Scenario, ALostCopyIsReplacedThoughAKeyIsDamagedInAllAndThatKeyStaysAnError) {
  Scene scene(4);
  WriteAndDamage(scene, {0, 1, 2});
  Lose(scene, 2);
  ASSERT_THAT(scene.Get("a"), HasSubstr("damaged"));
  AskForNewCopy(scene);
  ASSERT_TRUE(scene.Votes(3, scene.first.range.id));
  Lose(scene, 0);
  scene.Put("b", "written");
  EXPECT_THAT(scene.Get("a"), HasSubstr("damaged"));
  EXPECT_EQ(scene.Get("older value39"), std::string(kKiB, 'x'));
}

TEST_F(Scenario, AWipedMemberIsFilledThoughAKeyIsDamagedInTheOthers) {
  Scene scene(3);
  WriteAndDamage(scene, {0, 1, 2});
  MemoryNode::Disks empty = scene.memory(2).CopyDisks();
  for (auto& disk : empty) disk = std::make_unique<io::MemoryDisk>();
  scene.RestartOn(2, std::move(empty));
  scene.Pass(10s);
  EXPECT_TRUE(scene.Votes(2, scene.first.range.id));
  EXPECT_THAT(scene.Get("a"), HasSubstr("damaged"));
}

TEST_F(Scenario, ADamagedCopyDoesNotReplaceAMemberThatMayHaveTheKey) {
  Scene scene(4);
  WriteAndDamage(scene, {0, 1});
  scene.memory(2).Kill();
  ASSERT_THAT(scene.Get("a"), HasSubstr("damaged"));
  AskForNewCopy(scene);
  EXPECT_FALSE(scene.Holds(3, scene.first.range.id));
  scene.memory(2).Start();
  scene.Pass(10s);
  EXPECT_EQ(scene.Get("a"), "newer value");
}

// Its other keys may be intact where the source's are not.
TEST_F(Scenario, ADamagedCopyDoesNotReplaceALiveMember) {
  Scene scene(4);
  WriteAndDamage(scene, {0, 1, 2});
  ASSERT_THAT(scene.Get("a"), HasSubstr("damaged"));
  AskForNewCopy(scene);
  EXPECT_FALSE(scene.Holds(3, scene.first.range.id));
}

}  // namespace
}  // namespace weir::sim
