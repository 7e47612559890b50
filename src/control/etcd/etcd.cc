#include "control/etcd/etcd.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "common/base/check.h"
#include "common/base/clock.h"
#include "common/base/keys.h"
#include "control/etcd/etcd_trouble.h"
#include "control/etcd/http_client.h"
#include "control/etcd/records.h"

// The gateway sends 64-bit numbers as strings and leaves out every field that is false, zero or
// empty. It ignores fields that it does not know, so etcd_test.cc checks each against a real etcd.
namespace weir::control {
namespace {

using nlohmann::json;

constexpr int64_t kDefaultQuota = 2 * kGiB;
// Before 3.4.17 the gateway refuses an answer of over 4 MiB. The largest records fit a small page.
constexpr size_t kPageKeyCount = 4096;
constexpr size_t kSmallPageKeyCount = 64;
constexpr size_t kWatchLineSizeMax = 64 * kMiB;
// A member that twice in a row takes so long to read a key is compared with the others.
constexpr Duration kSlowDelay = 10ms;
// So that comparisons take little of the caller's time, even if all members are slow or silent.
constexpr int kPausePerComparisonTime = 10;
constexpr Duration kComparisonPauseMin = 1s;
// Makes a member without a leader fail at once, where it would otherwise block for seconds.
constexpr const char* kLeaderHeader = "Grpc-Metadata-hasleader";
constexpr const char* kRangePath = "/v3/kv/range";
constexpr const char* kRenewalPath = "/v3/lease/keepalive";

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

// Why one member did not serve a call.
struct Failure {
  EtcdTrouble trouble = EtcdTrouble::kUnreachable;
  std::string why;
  // Unless it is OK, this is the answer of the whole cluster, and no fault of the member.
  absl::StatusCode verdict = absl::StatusCode::kOk;
};

Failure Refusal(const std::string& message) {
  Failure failure{ClassifyRefusal(message), Printable(message)};
  if (message.ends_with("lease not found")) failure.verdict = absl::StatusCode::kNotFound;
  if (message.ends_with("has been compacted")) failure.verdict = absl::StatusCode::kOutOfRange;
  if (message.find("message larger than max") != std::string::npos)
    failure.verdict = absl::StatusCode::kResourceExhausted;
  return failure;
}

std::optional<Failure> Exchange(HttpClient& client, httplib::Request request, Duration timeout,
                                absl::FunctionRef<void(const json&)> read) {
  client->set_connection_timeout(std::min<Duration>(timeout, HttpClient::kConnectTimeout));
  client->set_read_timeout(timeout);
  httplib::Response response;
  // A refusal ends with an HTTP trailer, which httplib takes for a broken connection. The body has
  // arrived by then.
  std::string why = client.Send(request, response);
  if (!why.empty() && response.status < 400) return Failure{.why = std::move(why)};
  try {
    const json reply = json::parse(response.body);
    // A stream's refusal is wrapped, and may come with any status.
    const json& refusal =
        reply.contains("error") && reply["error"].is_object() ? reply["error"] : reply;
    if (response.status != 200 || &refusal != &reply) return Refusal(refusal.at("message"));
    read(reply);
    return std::nullopt;
  } catch (const json::exception&) {
    if (response.status == 404) {
      return Failure{EtcdTrouble::kNoGateway, "its JSON gateway is off, or this is not etcd"};
    }
    if (Failure plain = Refusal(response.body); plain.trouble != EtcdTrouble::kOther) return plain;
    return Failure{.why = "this is not etcd: it answered " + Printable(response.body)};
  }
}

// Leaves its id empty if the member holds none, or will not say. Fails only if it does not answer.
std::optional<Failure> ReadRecord(HttpClient& client, Duration timeout, ClusterRecord& record) {
  const auto read = [&](const json& reply) {
    ClusterState state;
    for (const json& pair : reply.value("kvs", json::array())) {
      state.Apply(kClusterKey, Bytes(pair, "value"), 0).IgnoreError();
    }
    if (state.record) record = *std::move(state.record);
  };
  const auto failure =
      Exchange(client, PostRequest(kRangePath, {{"key", ToBase64(kClusterKey)}}), timeout, read);
  return failure && failure->trouble == EtcdTrouble::kUnreachable ? failure : std::nullopt;
}

// Before 3.6, only the metrics tell. 0 if the member does not answer.
int64_t FetchQuota(HttpClient& client) {
  constexpr std::string_view kName = "\netcd_server_quota_backend_bytes ";
  httplib::Request request;
  request.method = "GET";
  request.path = "/metrics";
  httplib::Response page;
  if (!client.Send(request, page).empty()) return 0;
  const size_t at = page.body.find(kName);
  const double quota =
      at == std::string::npos ? 0 : std::strtod(&page.body[at + kName.size()], nullptr);
  // An etcd without a quota is kept as small as one with the usual.
  return quota >= 1 && quota < 0x1p62 ? static_cast<int64_t>(quota) : kDefaultQuota;
}

}  // namespace

Etcd::Etcd(const EtcdEndpoints& endpoints)
    : endpoints_(endpoints.urls), cluster_(endpoints.cluster), lineage_(endpoints.lineage) {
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

absl::Status Etcd::Adopt(const std::string& id) {
  for (size_t index = 0; index < clients_.size(); ++index) {
    ClusterRecord other;
    if (index == current_ || ReadRecord(*clients_[index], kAnswerTimeout, other)) continue;
    if (other.id.empty() || other.id == id) continue;
    return absl::FailedPreconditionError(
        fmt::format("etcd at {} holds cluster {}, but etcd at {} holds another cluster, {}; give "
                    "--etcd-endpoints only the members of one",
                    endpoints_[current_], Printable(id), endpoints_[index], Printable(other.id)));
  }
  cluster_->Adopt(id);
  return absl::OkStatus();
}

void Etcd::PassOverIfSlow(Duration delay) {
  const Duration usual = std::min(delay, std::exchange(last_delay_, delay));
  const Instant began = Now();
  if (usual < kSlowDelay || began < next_comparison_) return;
  for (size_t step = 1; step < clients_.size(); ++step) {
    const size_t index = (current_ + step) % clients_.size();
    const auto serves = [&](Duration timeout) {
      ClusterRecord held;
      return !ReadRecord(*clients_[index], timeout, held) && held.id == cluster_->get();
    };
    // The first call may have to connect, so only the second is timed.
    if (!serves(usual)) continue;
    const Instant asked = Now();
    if (!serves(usual) || Now() - asked > usual / 2) continue;
    current_ = index;
    last_delay_ = {};
    quota_bytes_ = 0;
    break;
  }
  next_comparison_ =
      Now() + std::max(kComparisonPauseMin, kPausePerComparisonTime * (Now() - began));
}

absl::Status Etcd::Post(const char* path, const json& request,
                        absl::FunctionRef<void(const json&)> read, Duration timeout) {
  const auto take = [&](const json& reply) {
    read(reply);
    const json& answer = reply.contains("result") ? reply["result"] : reply;
    if (answer.contains("header")) term_ = Number(answer["header"], "raft_term");
  };
  const auto is_another_with_the_cluster = [&](const std::unique_ptr<HttpClient>& other) {
    ClusterRecord held;
    return other != clients_[current_] && !ReadRecord(*other, timeout, held) && !held.id.empty() &&
           (cluster_->get().empty() || held.id == cluster_->get());
  };
  std::vector<std::string> failures;
  EtcdTrouble trouble = EtcdTrouble::kUnreachable;
  for (; failures.size() < clients_.size(); current_ = (current_ + 1) % clients_.size()) {
    HttpClient& client = *clients_[current_];
    ClusterRecord held;
    const std::string& id = held.id;
    std::optional<Failure> failure;
    const Instant began = Now();
    // A renewal is in a hurry, and another etcd merely does not know the lease.
    if (path != std::string_view(kRenewalPath)) {
      failure = ReadRecord(client, timeout, held);
      if (!failure && id.empty() && std::ranges::any_of(clients_, is_another_with_the_cluster))
        failure = {EtcdTrouble::kOther, "it lacks the cluster that another endpoint holds"};
    }
    const Duration delay = Now() - began;
    if (!id.empty() && cluster_->get().empty()) WEIR_TRY(Adopt(id));
    if (!id.empty() && id != cluster_->get()) {
      failure = {EtcdTrouble::kOther, "it holds another cluster, " + Printable(id)};
    } else if (lineage_->IsRivalOf(held.lineage)) {
      failure = {EtcdTrouble::kOther,
                 "it holds a rival history of this cluster; if it was restored from a backup, "
                 "empty it, and the running nodes fill it again"};
    }
    if (!failure) failure = Exchange(client, PostRequest(path, request), timeout, take);
    if (!failure && !id.empty()) PassOverIfSlow(delay);
    if (!failure) return absl::OkStatus();
    if (failure->verdict != absl::StatusCode::kOk) return {failure->verdict, failure->why};
    trouble = std::max(trouble, failure->trouble);
    failures.push_back(fmt::format("{} ({})", endpoints_[current_], failure->why));
    quota_bytes_ = 0;
  }
  const char* summary =
      trouble == EtcdTrouble::kUnreachable ? "cannot reach etcd" : "etcd refuses requests";
  return EtcdError(trouble, fmt::format("{} at {}", summary, fmt::join(failures, ", ")),
                   endpoints_);
}

absl::StatusOr<Etcd::Listing> Etcd::Range(const json& request) {
  Listing listing;
  WEIR_TRY(Post(kRangePath, request, [&](const json& reply) {
    listing = {.revision = RevisionOf(reply), .more = reply.value("more", false)};
    if (!reply.contains("kvs")) return;
    for (const json& pair : reply["kvs"]) listing.entries.push_back(ToEntry(pair));
  }));
  return listing;
}

absl::StatusOr<Etcd::Listing> Etcd::Read(const std::string& key) {
  return Range({{"key", ToBase64(key)}});
}

absl::StatusOr<Etcd::Entry> Etcd::Get(const std::string& key) {
  auto listing = Read(key);
  WEIR_TRY(listing.status());
  return listing->entries.empty() ? Entry{.key = key} : std::move(listing->entries.front());
}

absl::StatusOr<Etcd::Listing> Etcd::List(const std::string& prefix) {
  json request = KeysUnder(prefix);
  Listing listing;
  for (size_t limit = kPageKeyCount;;) {
    request["limit"] = std::to_string(limit);
    absl::StatusOr<Listing> page = Range(request);
    if (absl::IsResourceExhausted(page.status()) && limit > kSmallPageKeyCount) {
      limit /= 8;
      continue;
    }
    WEIR_TRY(page.status());
    if (listing.revision == 0) listing.revision = page->revision;
    std::ranges::move(page->entries, std::back_inserter(listing.entries));
    if (!page->more || listing.entries.empty()) return listing;
    request["key"] = ToBase64(listing.entries.back().key + '\0');
    request["revision"] = std::to_string(listing.revision);
  }
}

absl::StatusOr<int64_t> Etcd::Count(const std::string& prefix) {
  json request = KeysUnder(prefix);
  request["count_only"] = true;
  int64_t count = 0;
  WEIR_TRY(Post(kRangePath, request, [&](const json& reply) { count = Number(reply, "count"); }));
  return count;
}

absl::StatusOr<bool> Etcd::Commit(std::span<const Entry> unchanged, std::span<const Entry> changes,
                                  const Entry* prefix) {
  WEIR_CHECK(changes.size() <= kChangeCountMax);
  json request = {{"compare", json::array()}, {"success", json::array()}};
  for (const Entry& entry : unchanged) {
    request["compare"].push_back({{"key", ToBase64(entry.key)},
                                  {"target", "MOD"},
                                  {"result", "EQUAL"},
                                  {"mod_revision", std::to_string(entry.revision)}});
  }
  if (prefix != nullptr) {
    request["compare"].push_back({{"key", ToBase64(prefix->key)},
                                  {"range_end", ToBase64(PrefixEnd(prefix->key))},
                                  {"target", "MOD"},
                                  {"result", "LESS"},
                                  {"mod_revision", std::to_string(prefix->revision + 1)}});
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

bool Etcd::SwapValue(const std::string& key, const std::string& from, const std::string& to) {
  json request = {{"compare", json::array()}, {"success", json::array()}};
  request["compare"].push_back({{"key", ToBase64(key)},
                                {"target", "VALUE"},
                                {"result", "EQUAL"},
                                {"value", ToBase64(from)}});
  request["success"].push_back(
      {{"request_put", {{"key", ToBase64(key)}, {"value", ToBase64(to)}}}});
  bool succeeded = false;
  const auto read = [&](const json& reply) { succeeded = reply.value("succeeded", false); };
  if (Exchange(*clients_[current_], PostRequest("/v3/kv/txn", request), kAnswerTimeout, read)) {
    current_ = (current_ + 1) % clients_.size();
  }
  return succeeded;
}

absl::StatusOr<int64_t> Etcd::GrantLease(std::chrono::seconds ttl) {
  int64_t lease = 0;
  WEIR_TRY(Post("/v3/lease/grant", {{"TTL", std::to_string(ttl.count())}},
                [&](const json& reply) { lease = Number(reply, "ID"); }));
  return lease;
}

absl::StatusOr<Etcd::Renewal> Etcd::RenewLease(int64_t lease, Duration timeout) {
  Renewal renewal;
  const auto read = [&](const json& reply) {
    const json& result = reply.at("result");
    // A dead lease is a success without a TTL.
    renewal = {Number(result, "TTL") > 0, RevisionOf(result)};
  };
  WEIR_TRY(Post(kRenewalPath, {{"ID", std::to_string(lease)}}, read, timeout));
  return renewal;
}

absl::Status Etcd::RevokeLease(int64_t lease) {
  return Post("/v3/lease/revoke", {{"ID", std::to_string(lease)}}, [](const json&) {});
}

absl::StatusOr<Etcd::LogPosition> Etcd::ReadLogPosition() {
  LogPosition position;
  WEIR_TRY(Post("/v3/maintenance/status", json::object(), [&](const json& reply) {
    position = {Number(reply, "raftIndex"), RevisionOf(reply)};
  }));
  return position;
}

absl::StatusOr<Etcd::Usage> Etcd::ReadUsage() {
  Usage usage;
  WEIR_TRY(Post("/v3/maintenance/status", json::object(), [&](const json& reply) {
    const std::string errors = reply.value("errors", json::array()).dump();
    usage = {.revision = RevisionOf(reply),
             .used_bytes = Number(reply, "dbSizeInUse"),
             .file_bytes = Number(reply, "dbSize"),
             .no_space = errors.find("NOSPACE") != std::string::npos,
             .corrupt = errors.find("CORRUPT") != std::string::npos};
  }));
  if (quota_bytes_ == 0 || quota_term_ != term_) {
    quota_bytes_ = FetchQuota(*clients_[current_]);
    quota_term_ = term_;
  }
  if (quota_bytes_ == 0) {
    return EtcdError(EtcdTrouble::kUnreachable,
                     fmt::format("etcd at {} does not tell its quota", endpoints_[current_]), {});
  }
  usage.quota_bytes = quota_bytes_;
  return usage;
}

absl::Status Etcd::Compact(int64_t revision) {
  return Post("/v3/kv/compaction", {{"revision", std::to_string(revision)}}, [](const json&) {});
}

absl::Status Etcd::Defragment() {
  return Post("/v3/maintenance/defragment", json::object(), [](const json&) {});
}

absl::Status Etcd::DisarmSpaceAlarms() {
  constexpr const char* kPath = "/v3/maintenance/alarm";
  std::vector<std::string> members;
  WEIR_TRY(Post(kPath, {{"action", "GET"}}, [&](const json& reply) {
    for (const json& alarm : reply.value("alarms", json::array())) {
      if (alarm.value("alarm", "") == "NOSPACE") members.push_back(alarm.value("memberID", "0"));
    }
  }));
  for (const std::string& member : members) {
    WEIR_TRY(Post(kPath, {{"action", "DEACTIVATE"}, {"memberID", member}, {"alarm", "NOSPACE"}},
                  [](const json&) {}));
  }
  return absl::OkStatus();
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

void Etcd::InterruptUntil(Latch& stopped) {
  do {
    Interrupt();
  } while (!stopped.WaitFor(10ms));
}

}  // namespace weir::control
