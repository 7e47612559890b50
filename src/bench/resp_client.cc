#include "bench/resp_client.h"

#include <algorithm>
#include <array>
#include <deque>

#include "base/hash.h"
#include "bench/resp_connection.h"

namespace weir::bench {
namespace {

constexpr Status kUnsupported = {Status::Code::kInvalid, "the load does not use this command"};

template <class... Words>
std::array<std::string_view, sizeof...(Words)> Command(const Words&... words) {
  return {words...};
}

class RespClient final : public Client {
 public:
  explicit RespClient(const RespOptions& options) {
    for (const std::string& address : options.addresses) {
      connections_.emplace_back(*loop_, address, options.password,
                                options.pipeline == 0 ? SIZE_MAX : options.pipeline);
    }
  }

  void Put(std::string_view key, std::string_view value, WriteCallback done) override {
    ForWrite(key).Send(Command("SET", key, value), std::move(done));
  }

  void Erase(std::string_view key, WriteCallback done) override {
    ForWrite(key).Send(Command("DEL", key), std::move(done));
  }

  void Get(std::string_view key, GetCallback done) override {
    ForRead().Send(Command("GET", key), std::move(done));
  }

  void Scan(const ScanQuery& query, ScanCallback done) override {
    const std::string limit = std::to_string(query.limit);
    std::vector<std::string_view> words = {"RANGE", query.start, query.end};
    if (query.limit != UINT64_MAX) words.insert(words.end(), {"LIMIT", limit});
    if (query.reverse) words.emplace_back("REV");
    ForRead().Send(words, std::move(done));
  }

  void Transact(std::span<const Operation>, TransactionCallback done) override {
    loop_->Defer([done = std::move(done)] { done(kUnsupported, {}); });
  }

  void MultiGet(std::span<const std::string_view>, MultiGetCallback done) override {
    loop_->Defer([done = std::move(done)] { done(kUnsupported, {}); });
  }

  void OpenSnapshot(const SnapshotQuery&, OpenCallback done) override {
    loop_->Defer([done = std::move(done)] { done(kUnsupported, {}); });
  }

  void CloseSnapshot(std::string_view, CloseCallback done) override {
    loop_->Defer([done = std::move(done)] { done(kUnsupported); });
  }

  void Poll(std::chrono::nanoseconds timeout) override { loop_->Turn(timeout); }

  void Drain() override {
    Poll(0s);
    while (!std::ranges::all_of(connections_, &RespConnection::idle)) Poll(1s);
  }

 private:
  // These two are all the routing there is. A key's writes share a connection, which orders them.
  RespConnection& ForWrite(std::string_view key) {
    return connections_[Hash(key) % connections_.size()];
  }
  RespConnection& ForRead() { return connections_[reads_++ % connections_.size()]; }

  std::unique_ptr<io::EventLoop> loop_ = io::EventLoop::Create();
  std::deque<RespConnection> connections_;
  size_t reads_ = 0;
};

}  // namespace

std::unique_ptr<Client> CreateRespClient(const RespOptions& options) {
  return std::make_unique<RespClient>(options);
}

}  // namespace weir::bench
