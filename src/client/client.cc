#include "weir/client.h"

#include "client/router.h"
#include "io/event_loop.h"

namespace weir {
namespace {

class PolledClient final : public Client {
 public:
  explicit PolledClient(ClientOptions options)
      : loop_(io::EventLoop::Create({.password = std::move(options.password)})),
        router_(client::MakeRouter(*loop_, options.addresses)) {}

  void Put(std::string_view key, std::string_view value, WriteCallback done) override {
    router_->Put(key, value, std::move(done));
  }
  void Erase(std::string_view key, WriteCallback done) override {
    router_->Erase(key, std::move(done));
  }
  void Transact(std::span<const Operation> operations, TransactionCallback done) override {
    router_->Transact(operations, std::move(done));
  }
  void Get(std::string_view key, GetCallback done) override { router_->Get(key, std::move(done)); }
  void MultiGet(std::span<const std::string_view> keys, MultiGetCallback done) override {
    router_->MultiGet(keys, std::move(done));
  }
  void MultiGetInto(std::span<const std::string_view> keys, ValueSink* sink,
                    MultiGetCallback done) override {
    router_->MultiGetInto(keys, sink, std::move(done));
  }
  void Exists(std::span<const std::string_view> keys, MultiGetCallback done) override {
    router_->Exists(keys, std::move(done));
  }
  void Scan(const ScanQuery& query, ScanCallback done) override {
    router_->Scan(query, std::move(done));
  }
  void OpenSnapshot(const SnapshotQuery& query, OpenCallback done) override {
    router_->OpenSnapshot(query, std::move(done));
  }
  void CloseSnapshot(std::string_view id, CloseCallback done) override {
    router_->CloseSnapshot(id, std::move(done));
  }
  void ActFor(uint64_t party) override { router_->ActFor(party); }

  void Poll(std::chrono::nanoseconds timeout) override { loop_->Turn(timeout); }
  void Drain() override {
    while (!router_->idle()) loop_->Turn(10ms);
  }

 private:
  const std::unique_ptr<io::EventLoop> loop_;
  const std::unique_ptr<client::Router> router_;
};

}  // namespace

std::unique_ptr<Client> Client::Create(ClientOptions options) {
  return std::make_unique<PolledClient>(std::move(options));
}

}  // namespace weir
