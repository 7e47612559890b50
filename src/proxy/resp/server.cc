#include "proxy/resp/server.h"

#include <atomic>

#include "common/base/counter.h"
#include "common/base/gauge.h"
#include "common/base/slot_table.h"
#include "common/io/net/socket.h"
#include "proxy/resp/connection/connection.h"

namespace weir::resp {
namespace {

constexpr size_t kFileCountMax = 65536;

Counter accepted_total("weir_resp_connections_total", "RESP connections accepted.");
Counter dismissed_total("weir_resp_connections_refused_total",
                        "RESP connections refused because the node had too many.");
Gauge open_connections("weir_resp_open_connections", "RESP connections that are open.");

// Shared by a node's servers, so that CLIENT ID tells all its connections apart.
std::atomic<int64_t> last_connection_id = 0;
std::atomic<size_t> connection_count = 0;

class ConnectionSet final : public Server {
 public:
  ConnectionSet(io::Loop& loop, client::Submitter& store, Options options)
      : shared_{loop, store, std::move(options)} {}

  void Accept(std::unique_ptr<io::Stream> stream) override {
    const uint64_t id = entries_.Add();
    Entry& entry = *entries_.Find(id);
    entry.connection.emplace(
        shared_, ++last_connection_id, std::move(stream), [this, id] { Remove(id); },
        [this, id] { CloseSoon(id); });
    if (stopping_) entry.connection->Stop();
    if (entry.rank <= shared_.options.connection_count_max) return accepted_total.Add();
    dismissed_total.Add();
    // Stock clients know these words.
    entry.connection->Dismiss("ERR max number of clients reached");
  }

  void Stop(Task done) override {
    stopping_ = true;
    on_stopped_ = std::move(done);
    for (const uint64_t id : entries_.Ids()) entries_[id].connection->Stop();
    FinishIfStopped();
  }

 private:
  struct Entry {
    Entry() : rank(++connection_count) { open_connections.Add(1); }
    ~Entry() {
      --connection_count;
      open_connections.Add(-1);
    }

    const size_t rank;
    std::optional<Connection> connection;
  };

  // From any thread.
  void CloseSoon(uint64_t id) {
    shared_.loop.Post([this, id] {
      if (Entry* entry = entries_.Find(id)) entry->connection->Close();
    });
  }

  void Remove(uint64_t id) {
    entries_.Remove(id);
    FinishIfStopped();
  }

  void FinishIfStopped() {
    if (on_stopped_ && entries_.size() == 0) std::exchange(on_stopped_, nullptr)();
  }

  Connection::Shared shared_;
  SlotTable<Entry> entries_;
  bool stopping_ = false;
  Task on_stopped_;
};

}  // namespace

size_t ConnectionCountMax() { return std::min(io::DescriptorCountMax(), kFileCountMax) / 4 * 3; }

size_t ConnectionCount() { return connection_count; }

uint64_t AcceptedTotal() { return accepted_total.value(); }

std::unique_ptr<Server> Server::Create(io::Loop& loop, client::Submitter& store, Options options) {
  return std::make_unique<ConnectionSet>(loop, store, std::move(options));
}

}  // namespace weir::resp
