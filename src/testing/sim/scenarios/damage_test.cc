// A range that has a key damaged in every copy: what still works, and which nodes may be given a
// copy.

#include <gmock/gmock.h>

#include "protocol/wire/intent_calls.h"
#include "protocol/wire/operations.h"
#include "testing/sim/scenarios/test_scene.h"

namespace weir::sim {
namespace {

using testing::HasSubstr;

const Names kWithoutThird = {"memory-0", "memory-1", "memory-3"};

void PutAndFlush(Scene& scene, std::string_view key, std::string_view value) {
  scene.Put(key, value);
  for (int count = 0; count < 40; ++count) {
    scene.Put(fmt::format("{}{}", value, count), std::string(kKiB, 'x'));
  }
  scene.Pass(1s);
}

// On those nodes, wherever a sorted file has that text.
void Damage(Scene& scene, std::initializer_list<size_t> indexes, std::string_view text) {
  for (const size_t index : indexes) {
    scene.StopCleanly(index);
    MemoryNode::Disks disks = scene.memory(index).CopyDisks();
    for (const std::vector<std::string> names = *disks[0]->List();
         const std::string& name : names) {
      if (!name.starts_with("sorted")) continue;
      const auto file = disks[0]->Open(name).value();
      io::SectorBuffer bytes(*file->Size());
      ASSERT_TRUE(file->Read(0, bytes.span()).ok());
      const size_t place = bytes.view().find(text);
      if (place != std::string_view::npos) disks[0]->FlipBit(name, 8 * place);
    }
    scene.memory(index).ReplaceDisks(std::move(disks));
    scene.memory(index).Start();
    scene.Pass(1s);
  }
}

// On those nodes, the newer of the two values of "a" is damaged.
void WriteAndDamage(Scene& scene, std::initializer_list<size_t> indexes) {
  for (const char* value : {"older value", "newer value"}) PutAndFlush(scene, "a", value);
  Damage(scene, indexes, "newer valuexxx");
}

void Lose(Scene& scene, size_t index) {
  scene.memory(index).Kill();
  scene.compute().directory()->SetLost(scene.memory(index).name(), true);
}

void AskForNewCopy(Scene& scene) {
  ASSERT_TRUE(scene.Call(wire::Reconfigure{scene.first.range.id, kFirstSet, kWithoutThird}));
  scene.Pass(10s);
}

TEST_F(Scenario, ACounterThatIsDamagedUnderItsLockGetsItsDelivery) {
  Scene scene(3);
  scene.compute().directory()->RaiseLevel(kKnownLevel);
  scene.Pass(2s);
  PutAndFlush(scene, "0", "7654321");
  Buffer steps;
  wire::EncodeOperation(steps, {.kind = Operation::Kind::kAdd, .key = "0", .amount = 5});
  const auto send = [&](wire::IntentCall::Kind kind) {
    const std::string item = Encoded(Encoded(wire::IntentCall{.kind = kind,
                                                              .intent = 7,
                                                              .operations = steps.view(),
                                                              .own_key = "x",
                                                              .number = uint64_t{1} << 62}));
    return scene.Call(wire::IntentBatch{item}).has_value();
  };
  ASSERT_TRUE(send(wire::IntentCall::Kind::kPrepare));
  ASSERT_EQ(scene.Write({{.kind = Operation::Kind::kAdd, .key = "0", .amount = 1000}}),
            Status::Code::kOk);
  PutAndFlush(scene, "1", "1");
  // No owner is left to ask about the intent, or to remember the sum.
  scene.compute().Kill();
  Damage(scene, {0, 1, 2}, "7655321");
  scene.RestartComputeAndClient();
  scene.compute().directory()->RaiseLevel(kKnownLevel);
  ASSERT_TRUE(scene.Take(scene.first));
  ASSERT_EQ(scene.Write({{.kind = Operation::Kind::kAdd, .key = "0"}}), Status::Code::kDamaged);
  ASSERT_TRUE(send(wire::IntentCall::Kind::kFinish));
  EXPECT_EQ(scene.Get("0"), "7655326");
}

TEST_F(Scenario, ADamagedKeyFailsOnlyTheWritesOfItsGroupThatReadIt) {
  Scene scene(3);
  PutAndFlush(scene, "0{g}bad", "7654321");
  scene.Put("0{g}good", "1");
  Damage(scene, {0, 1, 2}, "7654321xxx");
  ASSERT_TRUE(scene.Call(wire::Extend{}));
  using enum Operation::Kind;
  const std::vector<Operation> steps = {{.kind = kIncrement, .key = "0{g}bad", .amount = 1},
                                        {.kind = kIncrement, .key = "0{g}good", .amount = 1},
                                        {.kind = kPut, .key = "0{g}bad", .value = "5"},
                                        {.kind = kIncrement, .key = "0{g}bad", .amount = 1}};
  std::vector<Buffer> encoded(steps.size());
  std::vector<std::optional<rpc::Code>> codes(steps.size());
  for (size_t index = 0; index < steps.size(); ++index) {
    wire::EncodeOperation(encoded[index], steps[index]);
    scene.BeginCall(
        wire::Write{
            .client = index + 1, .number = uint64_t{1} << 62, .operations = encoded[index].view()},
        codes[index]);
  }
  scene.Pass(3s);
  EXPECT_THAT(codes, testing::ElementsAre(rpc::Code::kDamaged, rpc::Code::kOk, rpc::Code::kOk,
                                          rpc::Code::kOk));
  EXPECT_EQ(scene.Get("0{g}bad"), "6");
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
