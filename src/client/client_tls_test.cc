#include "common/io/net/test_peer.h"
#include "common/io/security/test_tls.h"
#include "weir/client.h"

namespace weir {
namespace {

using testing::HasSubstr;

// "admitted" once the node has the client's first call, or else why that failed.
std::string Approach(const io::Credentials& node, ClientOptions options) {
  io::TestNetwork network;
  options.cluster_id = std::string(32, 'a');
  node.cluster->Adopt(options.cluster_id);
  network.Listen(node);
  options.addresses = {network.address()};
  options.password = node.password.text();
  const auto client = Client::Create(std::move(options));
  std::string outcome;
  client->Get("key", [&](Status status, Value /*value*/) {
    EXPECT_EQ(status.code, Status::Code::kInvalid);
    outcome = status.message;
  });
  EXPECT_TRUE(network.TurnUntil([&] {
    client->Poll(0s);
    if (!network.accepted.empty() && !network.accepted[0].received.empty()) outcome = "admitted";
    return !outcome.empty();
  }));
  return outcome;
}

TEST(ClientTls, IsAdmittedOrToldWhyNot) {
  const io::TestAuthority ours;
  const io::TestAuthority theirs;
  io::Credentials node = io::WithTls(ours.Issue("node"), {"secret", "password"});
  EXPECT_EQ(Approach(node, {.tls_ca_file = ours.ca()}), "admitted");
  EXPECT_THAT(Approach(node, {}), HasSubstr("demands TLS"));
  EXPECT_THAT(Approach(node, {.tls_ca_file = theirs.ca()}), HasSubstr("no authority"));
  EXPECT_THAT(Approach(node, {.tls_ca_file = "/missing"}), HasSubstr("tls_ca_file /missing"));

  node.all_callers_certified = true;
  const io::TlsContext::Files own = ours.Issue("client", "");
  EXPECT_THAT(Approach(node, {.tls_ca_file = own.ca}), HasSubstr("demands a certificate"));
  EXPECT_EQ(Approach(node, {{}, "", "", own.ca, own.cert, own.key}), "admitted");
}

}  // namespace
}  // namespace weir
