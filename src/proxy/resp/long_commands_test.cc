// Commands with very many keys must not add up to a turn that costs the node its lease.

#include <gtest/gtest.h>

#include "proxy/resp/test_rig.h"

namespace weir::resp {
namespace {

TEST(LongCommands, EachIsPlannedAndBegunInTurnsOfItsOwn) {
  struct CountingStore : FakeStore {
    void Transact(std::span<const Operation> /*steps*/, TransactionCallback /*done*/) override {
      ++begun_count;
    }
    int begun_count = 0;
  } store;
  Rig rig;
  rig.server = Server::Create(rig.loop, store, {});
  std::vector<std::string> words(17'000, "k");
  words.front() = "DEL";
  const std::array peers = {&rig.Connect(), &rig.Connect()};
  for (Peer* peer : peers) {
    peer->unsent.Append(Encoding(words));
    peer->packet_size = peer->unsent.size();
    peer->Exchange();
  }
  EXPECT_EQ(store.begun_count, 0);
  for (int turn = 0; turn < 10; ++turn) {
    const int count_before = store.begun_count;
    rig.loop.Turn(20ms);
    EXPECT_LE(store.begun_count, count_before + 1);
  }
  EXPECT_EQ(store.begun_count, 2);
}

}  // namespace
}  // namespace weir::resp
