#include "control/etcd.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/keys.h"
#include "control/http_client.h"

// The gateway sends 64-bit numbers as strings and leaves out every field that is false, zero or
// empty. It ignores fields that it does not know, so etcd_test.cc checks each against a real etcd.
namespace weir::control {
namespace {

using nlohmann::json;

constexpr auto kAnswerTimeout = 2s;
constexpr size_t kWatchLineSizeMax = 64 * kMiB;
// Makes a member without a leader fail at once, where it would otherwise block for seconds.
constexpr const char* kLeaderHeader = "Grpc-Metadata-hasleader";

std::string ToBase64(const std::string& bytes) { return absl::Base64Escape(bytes); }

std::string Bytes(const json& object, const char* field) {
  std::string bytes;
  absl::Base64Unescape(object.value(field, ""), &bytes);
  return bytes;
}

int64_t Number(const json& object, const char* field) {
  return std::strtoll(object.value(field, "0").c_str(), nullptr, 10);
}

int64_t RevisionOf(const json& reply) { return Number(reply.at("header"), "revision"); }

Etcd::Entry ToEntry(const json& pair) {
  return {Bytes(pair, "key"), Bytes(pair, "value"), Number(pair, "lease"),
          Number(pair, "mod_revision")};
}

json KeysUnder(const std::string& prefix) {
  std::string end = prefix;
  ++end.back();
  return {{"key", ToBase64(prefix)}, {"range_end", ToBase64(end)}};
}

// Nothing if the watch is over.
std::optional<std::vector<Etcd::Entry>> ParseWatchLine(std::string_view line) try {
  const json result = json::parse(line).at("result");
  if (result.value("canceled", false)) return std::nullopt;
  std::vector<Etcd::Entry> changes;
  for (const json& event : result.value("events", json::array())) {
    changes.push_back(ToEntry(event.at("kv")));
    if (event.value("type", "PUT") == "DELETE") changes.back().value.reset();
  }
  return changes;
} catch (const json::exception&) {
  return std::nullopt;
}

httplib::Request PostRequest(const char* path, const json& body) {
  httplib::Request request;
  request.method = "POST";
  request.path = path;
  request.body = body.dump();
  return request;
}

// Returns why the member did not answer for the cluster; empty if it did, even with a refusal.
std::string Exchange(HttpClient& client, httplib::Request request, httplib::Response& reply) {
  client->set_read_timeout(kAnswerTimeout);
  // A refusal ends with an HTTP trailer, which httplib takes for a broken connection. The body has
  // arrived by then.
  std::string why = client.Send(request, reply);
  if (!why.empty() && reply.status < 400) return why;
  return reply.status >= 500 ? Printable(reply.body) : "";
}

}  // namespace

Etcd::Etcd(const EtcdEndpoints& endpoints) : endpoints_(endpoints.urls) {
  std::signal(SIGPIPE, SIG_IGN);  // httplib does not send with MSG_NOSIGNAL.
  for (const std::string& endpoint : endpoints_) {
    auto& client = **clients_.emplace_back(std::make_unique<HttpClient>(endpoint, endpoints.tls));
    client.set_keep_alive(true);
    client.set_tcp_nodelay(true);
    client.set_write_timeout(kAnswerTimeout);
    client.set_default_headers({{kLeaderHeader, "true"}});
  }
}

Etcd::~Etcd() = default;

absl::Status Etcd::Post(const char* path, const json& request,
                        absl::FunctionRef<void(const json&)> read) {
  std::vector<std::string> failures;
  for (; failures.size() < clients_.size(); current_ = (current_ + 1) % clients_.size()) {
    const std::string& endpoint = endpoints_[current_];
    httplib::Response result;
    std::string why = Exchange(*clients_[current_], PostRequest(path, request), result);
    if (why.empty()) {
      try {
        const json reply = json::parse(result.body);
        if (result.status != 200) {
          return absl::FailedPreconditionError(fmt::format("etcd at {} refused: {}", endpoint,
                                                           Printable(reply.value("message", ""))));
        }
        read(reply);
        return absl::OkStatus();
      } catch (const json::exception&) {
        why = "this is not etcd: it answered " + Printable(result.body);
      }
    }
    failures.push_back(fmt::format("{} ({})", endpoint, why));
  }
  return absl::UnavailableError(fmt::format("cannot reach etcd at {}", fmt::join(failures, ", ")));
}

absl::StatusOr<Etcd::Listing> Etcd::Range(const json& request) {
  Listing listing;
  WEIR_TRY(Post("/v3/kv/range", request, [&](const json& reply) {
    listing = {.revision = RevisionOf(reply)};
    if (!reply.contains("kvs")) return;
    for (const json& pair : reply["kvs"]) listing.entries.push_back(ToEntry(pair));
  }));
  return listing;
}

absl::StatusOr<Etcd::Entry> Etcd::Get(const std::string& key) {
  auto listing = Range({{"key", ToBase64(key)}});
  WEIR_TRY(listing.status());
  return listing->entries.empty() ? Entry{.key = key} : std::move(listing->entries.front());
}

absl::StatusOr<Etcd::Listing> Etcd::List(const std::string& prefix) {
  return Range(KeysUnder(prefix));
}

absl::StatusOr<bool> Etcd::Commit(std::span<const Entry> unchanged,
                                  std::span<const Entry> changes) {
  WEIR_CHECK(changes.size() <= kChangeCountMax);
  json request = {{"compare", json::array()}, {"success", json::array()}};
  for (const Entry& entry : unchanged) {
    request["compare"].push_back({{"key", ToBase64(entry.key)},
                                  {"target", "MOD"},
                                  {"result", "EQUAL"},
                                  {"mod_revision", std::to_string(entry.revision)}});
  }
  for (const Entry& change : changes) {
    json fields = {{"key", ToBase64(change.key)}};
    if (change.value) {
      fields["value"] = ToBase64(*change.value);
      fields["lease"] = std::to_string(change.lease);
    }
    request["success"].push_back({{change.value ? "request_put" : "request_delete_range", fields}});
  }
  bool succeeded = false;
  WEIR_TRY(Post("/v3/kv/txn", request,
                [&](const json& reply) { succeeded = reply.value("succeeded", false); }));
  return succeeded;
}

absl::StatusOr<int64_t> Etcd::GrantLease(std::chrono::seconds ttl) {
  int64_t lease = 0;
  WEIR_TRY(Post("/v3/lease/grant", {{"TTL", std::to_string(ttl.count())}},
                [&](const json& reply) { lease = Number(reply, "ID"); }));
  return lease;
}

absl::StatusOr<Etcd::Renewal> Etcd::RenewLease(int64_t lease) {
  Renewal renewal;
  WEIR_TRY(Post("/v3/lease/keepalive", {{"ID", std::to_string(lease)}}, [&](const json& reply) {
    // A dead lease is a success without a TTL.
    renewal = {Number(reply.at("result"), "TTL") > 0, RevisionOf(reply["result"])};
  }));
  return renewal;
}

absl::Status Etcd::RevokeLease(int64_t lease) {
  return Post("/v3/lease/revoke", {{"ID", std::to_string(lease)}}, [](const json&) {});
}

void Etcd::Watch(const std::string& prefix, int64_t revision, Duration silence,
                 absl::FunctionRef<bool(const std::vector<Entry>&)> on_changes) {
  json create = KeysUnder(prefix);
  create["start_revision"] = std::to_string(revision + 1);
  httplib::Request request = PostRequest("/v3/watch", {{"create_request", create}});
  std::string unparsed;
  request.content_receiver = [&](const char* data, size_t size, uint64_t, uint64_t) {
    size_t from = unparsed.size();
    unparsed.append(data, size);
    for (size_t end = 0; (end = unparsed.find('\n', from)) != std::string::npos; from = 0) {
      const auto changes = ParseWatchLine(std::string_view(unparsed).substr(0, end));
      if (!changes || (!changes->empty() && !on_changes(*changes))) return false;
      unparsed.erase(0, end + 1);
    }
    return unparsed.size() <= kWatchLineSizeMax;
  };
  HttpClient& client = *clients_[current_];
  client->set_read_timeout(silence);
  httplib::Response reply;
  client.Send(request, reply);
}

void Etcd::Interrupt() {
  for (const auto& client : clients_) (*client)->stop();
}

}  // namespace weir::control
