#include <gmock/gmock.h>

#include "common/io/security/users.h"
#include "proxy/resp/test_rig.h"

namespace weir::resp {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

TEST(Revocation, BindsCommandsThatWaitInAPipeline) {
  for (const std::string lines :
       {"MGET own/x pay/card", "MGET own/x pay/card\nSET pay/card mine", "RANGE own/ q",
        "DELRANGE own/ q", "KEYS *", "MGET own/x pay/card\nMULTI\nGETSET pay/card mine\nEXEC"}) {
    const auto users = std::make_shared<io::Users>();
    ASSERT_TRUE(users->Replace("user u on >p ~* +@all").ok());
    Rig rig;
    rig.server = Server::Create(rig.loop, rig.store, {.password = "default", .users = users});
    rig.store.data = {{"pay/card", "4111"}};
    Peer& client = rig.Connect();
    ASSERT_EQ(rig.Ask(client, "AUTH u p\nGET own/x\n"), "+OK\r\n$-1\r\n");
    client.unsent.Append("DELRANGE own/ own0\n" + lines + "\nSET own/x 1\n");
    for (int turn = 0; turn < 10; ++turn) rig.Turn();
    ASSERT_TRUE(client.unused.empty());
    ASSERT_TRUE(users->Replace("user u on >p ~own/* +@all").ok());
    EXPECT_THAT(rig.Ask(client, ""), AllOf(HasSubstr("-NOPERM"), Not(HasSubstr("4111")))) << lines;
    EXPECT_EQ(rig.store.data, (FakeStore::Data{{"own/x", "1"}, {"pay/card", "4111"}})) << lines;
  }
}

}  // namespace
}  // namespace weir::resp
