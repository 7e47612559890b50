#include "weir/client.h"

#include "client/polled_client.h"
#include "client/router.h"
#include "io/event_loop.h"
#include "io/tls_context.h"

namespace weir {
namespace {

class PolledClient final : public Client {
 public:
  PolledClient(const std::vector<std::string>& addresses, io::Credentials credentials)
      : loop_(io::EventLoop::Create(std::move(credentials))),
        router_(client::MakeRouter(*loop_, addresses)) {}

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

std::unique_ptr<Client> client::CreateClient(const std::vector<std::string>& addresses,
                                             io::Credentials credentials) {
  credentials.is_client = true;
  return std::make_unique<PolledClient>(addresses, std::move(credentials));
}

std::unique_ptr<Client> Client::Create(ClientOptions options) {
  io::Credentials credentials{.password = std::move(options.password)};
  credentials.cluster->Adopt(options.cluster_id);
  io::TlsContext::Files files{options.tls_ca_file, options.tls_cert_file, options.tls_key_file,
                              "tls_{}_file"};
  if (files.any()) credentials.tls = std::make_shared<io::TlsContext>(std::move(files));
  return client::CreateClient(options.addresses, std::move(credentials));
}

}  // namespace weir
