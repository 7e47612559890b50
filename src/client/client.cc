#include "weir/client.h"

#include <fmt/core.h>
#include <pthread.h>

#include <algorithm>
#include <optional>
#include <thread>

#include "client/callback_guard.h"
#include "client/failing_store.h"
#include "client/polled_client.h"
#include "client/router.h"
#include "common/base/check.h"
#include "common/io/loop/event_loop.h"
#include "common/io/security/tls_context.h"
#include "protocol/wire/operations.h"
#include "protocol/wire/owner_calls.h"

namespace weir {
namespace {

constexpr Duration kPollLength = 10ms;

// Changes in the child of each fork(). Unlike the process's id, it costs no system call.
uint64_t ForkCount() {
  static uint64_t count = 0;
  static const int error = pthread_atfork(nullptr, nullptr, [] { ++count; });
  WEIR_CHECK(error == 0);
  return count;
}

class PolledClient final : public Client {
 public:
  explicit PolledClient(std::string_view failure) { failing_.emplace(std::string(failure)); }
  PolledClient(const std::vector<std::string>& addresses, io::Credentials credentials) {
    if (const std::string id = credentials.cluster->get(); !client::IsClusterId(id)) {
      // The text is left out, as it may be a password in the wrong place.
      failing_.emplace(fmt::format(
          "ClientOptions::cluster_id is {}: give the 32 characters that `weir status --json` shows "
          "as \"cluster_id\"",
          id.empty() ? "missing" : "malformed"));
      return;
    }
    auto loop = io::EventLoop::Open(std::move(credentials));
    if (!loop.ok()) {
      failing_.emplace(std::string(loop.status().message()));
      return;
    }
    loop_ = *std::move(loop);
    loop_->set_turning(io::EventLoop::Turning::kByProgram);
    router_ = client::MakeRouter(*loop_, addresses);
  }

  // In a child, taking these apart would unwatch the parent's sockets, and wait for its threads.
  ~PolledClient() override {
    if (!is_inherited()) return;
    std::ignore = router_.release();
    std::ignore = loop_.release();
  }

  void Put(std::string_view key, std::string_view value, WriteCallback done) override {
    const Operation step{.kind = Operation::Kind::kPut, .key = key, .value = value};
    store().Write({&step, 1}, guard_, guard_.Add(std::move(done)));
  }
  void Erase(std::string_view key, WriteCallback done) override {
    const Operation step{.kind = Operation::Kind::kErase, .key = key};
    store().Write({&step, 1}, guard_, guard_.Add(std::move(done)));
  }
  void Transact(std::span<const Operation> operations, TransactionCallback done) override {
    store().Write(operations, guard_, guard_.Add(std::move(done)));
  }
  void Get(std::string_view key, GetCallback done) override {
    store().Read(key, /*presence_only=*/false, guard_, guard_.Add(std::move(done)));
  }
  void MultiGet(std::span<const std::string_view> keys, MultiGetCallback done) override {
    store().MultiGet(keys, guard_.Wrap(std::move(done)));
  }
  void MultiGetInto(std::span<const std::string_view> keys, ValueSink* sink,
                    MultiGetCallback done) override {
    done = guard_.Wrap(std::move(done), sink);
    store().MultiGetInto(keys, sink, std::move(done));
  }
  void Exists(std::span<const std::string_view> keys, MultiGetCallback done) override {
    store().Exists(keys, guard_.Wrap(std::move(done)));
  }
  void Scan(const ScanQuery& query, ScanCallback done) override {
    ScanQuery guarded = query;
    done = guard_.Wrap(std::move(done), guarded.sink);
    store().Scan(guarded, std::move(done));
  }
  void OpenSnapshot(const SnapshotQuery& query, OpenCallback done) override {
    store().OpenSnapshot(query, guard_.Wrap(std::move(done)));
  }
  void CloseSnapshot(std::string_view id, CloseCallback done) override {
    store().CloseSnapshot(id, guard_.Wrap(std::move(done)));
  }
  void OpenFeed(const FeedQuery& query, OpenCallback done) override {
    store().OpenFeed(query, guard_.Wrap(std::move(done)));
  }
  void ReadFeed(const FeedRead& read, FeedCallback done) override {
    store().ReadFeed(read, guard_.Wrap(std::move(done)));
  }
  void ActFor(uint64_t party) override { store().ActFor(party); }

  void Poll(std::chrono::nanoseconds timeout) override {
    if (IsUsable()) {
      loop_->Turn(timeout);
    } else {
      if (failing_->idle()) std::this_thread::sleep_for(std::min(timeout, kPollLength));
      failing_->RunCallbacks();
    }
    guard_.Rethrow();
  }
  void Drain() override {
    while (!(IsUsable() ? router_->idle() : failing_->idle())) Poll(kPollLength);
    guard_.Rethrow();
  }

 private:
  bool is_inherited() const { return fork_count_ != ForkCount(); }

  // A child shares its parent's connections, so each would take the other's answers.
  bool IsUsable() {
    if (!failing_ && is_inherited()) {
      failing_.emplace("this client was created before a fork: create another in this process");
    }
    return !failing_;
  }

  client::Submitter& store() {
    return IsUsable() ? static_cast<client::Submitter&>(*router_) : *failing_;
  }

  const uint64_t fork_count_ = ForkCount();
  client::CallbackGuard guard_;
  std::unique_ptr<io::EventLoop> loop_;
  std::unique_ptr<client::Router> router_;
  std::optional<client::FailingStore> failing_;
};

}  // namespace

std::unique_ptr<Client> client::CreateClient(const std::vector<std::string>& addresses,
                                             io::Credentials credentials) {
  credentials.is_client = true;
  return std::make_unique<PolledClient>(addresses, std::move(credentials));
}

std::unique_ptr<Client> Client::Create(ClientOptions options) {
  if (options.reserved != Reserved{})
    return std::make_unique<PolledClient>(wire::kUnknownField.message);
  io::Credentials credentials{.password = std::move(options.password),
                              .user = std::move(options.user)};
  credentials.cluster->Adopt(options.cluster_id);
  io::TlsContext::Files files{options.tls_ca_file, options.tls_cert_file, options.tls_key_file,
                              "tls_{}_file"};
  if (files.any()) credentials.tls = std::make_shared<io::TlsContext>(std::move(files));
  return client::CreateClient(options.addresses, std::move(credentials));
}

}  // namespace weir
