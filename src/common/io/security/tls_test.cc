#include <sys/epoll.h>

#include <latch>

#include "common/io/loop/epoll_loop.h"
#include "common/io/security/openssl.h"
#include "common/io/security/test_meeting.h"
#include "common/io/security/test_tls.h"
#include "common/io/security/tls_session.h"

namespace weir::io {
namespace {

using testing::HasSubstr;

const Credentials kBoth{"s", "p"};
const Credentials kPassword{.password = "p"};

struct Tls : testing::Test {
  TestAuthority ours;
  TestAuthority theirs;
  const TlsContext::Files node_files = ours.Issue("node");
  const Credentials node = WithTls(node_files, kBoth);
};

TEST_F(Tls, NodeRightsTakeTheSecretAndACertificate) {
  EXPECT_EQ(Meet(node, node, Service::kVerbs), "trusted");
  EXPECT_EQ(Meet(WithTls({ours.ca()}, kPassword), node, Service::kOwner), "untrusted");
  EXPECT_EQ(Meet(WithTls(node_files, kPassword), node, Service::kOwner), "untrusted");
  for (const Service service :
       {Service::kOwner, Service::kVerbs, Service::kReplica, Service::kLease}) {
    EXPECT_THAT(Meet(WithTls(node_files), node, service), Refused("demands"));
    EXPECT_THAT(Meet(WithTls(node_files, {"x"}), node, service), Refused("wrong cluster secret"));
    EXPECT_THAT(Meet(WithTls({ours.ca()}, kBoth), node, service), Refused("--tls-cert-file"));
  }
}

TEST_F(Tls, ClientsNeedACertificateOnlyIfTheNodeSaysSo) {
  Credentials strict = node;
  strict.all_callers_certified = true;
  EXPECT_THAT(Meet(WithTls({ours.ca()}, kPassword), strict, Service::kOwner),
              Refused("demands a certificate"));
  EXPECT_EQ(Meet(WithTls(ours.Issue("client", ""), kPassword), strict, Service::kOwner),
            "untrusted");
}

TEST_F(Tls, RefusalsNameTheirCause) {
  const auto served_with = [&](const TlsContext::Files& files) {
    return Meet(node, WithTls(files, kBoth), Service::kOwner);
  };
  EXPECT_THAT(served_with(theirs.Issue("node")), Refused("no authority in the CA file"));
  EXPECT_THAT(served_with(ours.Issue("127.0.0.1", "DNS:other")), Refused("not name 127.0.0.1"));
  EXPECT_THAT(served_with(ours.Issue("client", "")), Refused("extendedKeyUsage"));
  TlsContext::Files foreign = theirs.Issue("client");
  foreign.ca = ours.ca();
  EXPECT_THAT(Meet(WithTls(foreign, kBoth), node, Service::kOwner), Refused("does not trust"));
  EXPECT_THAT(Meet(WithTls({"/missing"}, kBoth), node, Service::kOwner), Refused("/missing"));
  EXPECT_THAT(Meet(kBoth, node, Service::kOwner), Refused("demands TLS"));
  EXPECT_THAT(Meet(node, kBoth, Service::kOwner), Refused("does not speak TLS"));
}

TEST_F(Tls, UnusableFilesAreRefusedByName) {
  const auto refusal = [](TlsContext::Files files) {
    const auto context = TlsContext::Load(std::move(files));
    return (context.ok() ? (*context)->RequireNodeAt("localhost") : context.status()).ToString();
  };
  const auto& [ca, cert, key, pattern] = node_files;
  EXPECT_EQ(refusal(node_files), "OK");
  EXPECT_THAT(refusal({"", cert, key}), HasSubstr("needs --tls-ca-file"));
  EXPECT_THAT(refusal({ca}), HasSubstr("give both --tls-cert-file and --tls-key-file"));
  EXPECT_THAT(refusal({ca, key, key}), HasSubstr("holds no certificate"));
  EXPECT_THAT(refusal({ca, cert, cert}), HasSubstr("holds no private key"));
  EXPECT_THAT(refusal({ca, cert, ours.Issue("other").key}), HasSubstr("is not the key of"));
  EXPECT_THAT(refusal({theirs.ca(), cert, key}), HasSubstr("no authority in the CA file"));
  EXPECT_THAT(refusal(ours.Issue("old", "DNS:localhost", -1h)), HasSubstr("has expired"));
  EXPECT_THAT(refusal(ours.Issue("localhost", "IP:127.0.0.1")), HasSubstr("not name localhost"));
  std::filesystem::permissions(key, std::filesystem::perms(0640));
  EXPECT_EQ(refusal(node_files), "OK");
  std::filesystem::permissions(key, std::filesystem::perms(0644));
  EXPECT_THAT(refusal(node_files), HasSubstr("chmod o-rw " + key));
}

TEST_F(Tls, SuggestedCommandsQuoteThePath) {
  const std::string key = ours.Write("my key", "");
  const Owned<EVP_PKEY> locked(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"));
  char passphrase[] = "word";
  ASSERT_EQ(PEM_write_bio_PrivateKey(Owned<BIO>(BIO_new_file(key.c_str(), "w")).get(), locked.get(),
                                     EVP_aes_128_cbc(), nullptr, 0, nullptr, passphrase),
            1);
  const auto refusal = [&] {
    return TlsContext::Load({node_files.ca, node_files.cert, key}).status().ToString();
  };
  EXPECT_THAT(refusal(), HasSubstr("openssl pkey -in '" + key + "' -out"));
  std::filesystem::permissions(key, std::filesystem::perms(0644));
  EXPECT_THAT(refusal(), HasSubstr("chmod o-rw '" + key + "'"));
}

TEST_F(Tls, RenewedFilesAreTakenUpAndBrokenOnesAreNot) {
  const Credentials changing = WithTls(ours.Issue("changing", "DNS:other"), kBoth);
  const auto meet = [&] { return Meet(node, changing, Service::kOwner); };
  EXPECT_THAT(meet(), Refused("not name"));
  ours.Issue("changing");
  const TestNetwork clock;
  ASSERT_TRUE(clock.TurnUntil([&] { return meet() == "trusted"; }));
  ours.Write("changing.key", "");
  clock.TurnFor(1100ms);
  EXPECT_EQ(meet(), "trusted");
}

TEST_F(Tls, AProofHoldsForOneSessionOnly) {
  for (const char* binding : {"first", "second"}) {
    Handshake caller(Handshake::Side::kCaller, kBoth);
    Handshake callee(Handshake::Side::kNode, kBoth);
    caller.OnSecured("first", /*peer_certified=*/true);
    callee.OnSecured(binding, /*peer_certified=*/true);
    ASSERT_TRUE(Feed(callee, caller.opening() + *Feed(caller, callee.opening())).ok());
    EXPECT_EQ(callee.admission().ok(), binding == std::string("first"));
  }
}

TEST_F(Tls, AnOpeningMayBeAbandonedAtAnyStage) {
  TestNetwork network(node);
  network.Listen(node);
  for (int turns = 0; turns < 40; ++turns) {
    const TestPeer hasty(network.loop->Dial({network.address()}));
    for (int i = 0; i < turns; ++i) network.loop->Turn(100us);
  }
  const TestPeer patient(network.loop->Dial({network.address()}));
  EXPECT_TRUE(network.TurnUntil([&] { return patient.stream->ever_connected(); }));
}

TEST_F(Tls, NoHandshakeIsBegunForACallerThatHasGivenUp) {
  TestNetwork network(node);
  network.Listen(node);
  const auto queue = std::make_shared<std::latch>(1);
  for (int i = 0; i < 2; ++i) {
    EpollLoop::Of(*network.loop).securer(false, true).Submit([queue] { queue->wait(); });
  }
  TestPeer caller(network.loop->Dial({network.address()}));
  network.TurnFor(700ms);
  const uint64_t refused = CounterValue("weir_net_refused_handshakes_total");
  caller.stream.reset();
  queue->count_down();
  EXPECT_TRUE(network.TurnUntil(
      [&] { return CounterValue("weir_net_refused_handshakes_total") > refused; }));
}

TEST(HandshakeTriage, DropsOldCallersOnlyWhileOthersGiveUp) {
  HandshakeTriage triage;
  const Instant now(1h);
  EXPECT_TRUE(triage.Judge(now, 1ms, /*hung_up=*/true).ok());
  EXPECT_TRUE(triage.Judge(now, 8s, /*hung_up=*/false).ok());
  EXPECT_FALSE(triage.Judge(now, 2s, /*hung_up=*/true).ok());
  EXPECT_FALSE(triage.Judge(now, 1900ms, /*hung_up=*/false).ok());
  EXPECT_TRUE(triage.Judge(now, 900ms, /*hung_up=*/false).ok());
  EXPECT_TRUE(triage.Judge(now + 1min, 8s, /*hung_up=*/false).ok());
}

TEST_F(Tls, APeerMayAskForNewKeysSeveralTimesInARow) {
  int numbers[2];
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, numbers), 0);
  const FileDescriptor sockets[] = {FileDescriptor(numbers[0]), FileDescriptor(numbers[1])};
  const std::unique_ptr<SSL, void (*)(SSL*)> peer(SSL_new(node.tls->Current()->get()), SSL_free);
  SSL_set_fd(peer.get(), numbers[0]);
  const auto session = *TlsSession::Create(*node.tls, {}, sockets[1]);
  for (const uint32_t awaited : {uint32_t{EPOLLIN}, 0U}) {
    SSL_connect(peer.get());
    ASSERT_EQ(*session->Shake(), awaited);
  }
  std::string room(kMiB, '\0');
  for (int i = 0; i < 3; ++i) {
    SSL_key_update(peer.get(), SSL_KEY_UPDATE_REQUESTED);
    ASSERT_EQ(SSL_do_handshake(peer.get()), 1);
    char record[100];
    const size_t size = read(numbers[1], record, sizeof record);
    ASSERT_TRUE(session->Open({record, size}, room).ok());
  }
  Buffer records;
  ASSERT_TRUE(session->Encrypt("the fare", records));
  ASSERT_EQ(write(numbers[1], records.data(), records.size()), records.size());
  ASSERT_EQ(SSL_read(peer.get(), room.data(), 100), 8);
  EXPECT_TRUE(room.starts_with("the fare"));
}

// Two sessions whose records the test carries.
struct Records : Tls {
  void SetUp() override {
    int numbers[2];
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, numbers), 0);
    const FileDescriptor sockets[] = {FileDescriptor(numbers[0]), FileDescriptor(numbers[1])};
    sender = *TlsSession::Create(*node.tls, {"localhost"}, sockets[0]);
    receiver = *TlsSession::Create(*node.tls, {}, sockets[1]);
    for (const uint32_t awaited : {uint32_t{EPOLLIN}, 0U}) {
      ASSERT_EQ(*sender->Shake(), awaited);
      ASSERT_EQ(*receiver->Shake(), awaited);
    }
  }

  std::unique_ptr<TlsSession> sender;
  std::unique_ptr<TlsSession> receiver;
  Buffer records;
  std::string room = std::string(kMiB, '\0');
};

TEST_F(Records, HideTheirTextAndMayComeByteByByte) {
  EXPECT_EQ(sender->Binding(), receiver->Binding());
  ASSERT_TRUE(sender->Encrypt("the fare", records));
  sender->EncryptEnd(records);
  EXPECT_THAT(std::string(records.view()), testing::Not(HasSubstr("fare")));
  std::string text;
  for (const char byte : records.view()) {
    EXPECT_FALSE(receiver->peer_ended());
    text.append(room, 0, *receiver->Open({&byte, 1}, room));
  }
  EXPECT_EQ(text, "the fare");
  EXPECT_TRUE(receiver->peer_ended());
}

TEST_F(Records, AreRefusedIfChanged) {
  ASSERT_TRUE(sender->Encrypt("the fare", records));
  records.data()[8] ^= 1;
  EXPECT_FALSE(receiver->Open(records.view(), room).ok());
}

TEST_F(Records, GetANewKeyEveryGibibyte) {
  const std::string text(256 * kKiB, 'x');
  std::map<size_t, size_t> counts_by_size;
  for (size_t size = 0; size <= kGiB; size += text.size()) {
    records.Clear();
    ASSERT_TRUE(sender->Encrypt(text, records));
    ASSERT_EQ(*receiver->Open(records.view(), room), text.size());
    ++counts_by_size[records.size()];
    // A read may come between any two writes.
    Buffer answer;
    ASSERT_TRUE(receiver->Encrypt("x", answer));
    ASSERT_TRUE(sender->Open(answer.view(), room).ok());
  }
  // The last batch begins with the record that announces the key.
  ASSERT_EQ(counts_by_size.size(), 2);
  EXPECT_EQ(counts_by_size.at(records.size()), 1);
  EXPECT_TRUE(room.starts_with(text));
}

}  // namespace
}  // namespace weir::io
