#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/base/latch.h"
#include "common/base/types.h"
#include "control/etcd/etcd_endpoints.h"

namespace weir::control {

class HttpClient;

// A client of etcd's JSON gateway. Calls block, and only Interrupt() may come from another thread.
//
// A call tries each endpoint once, starting with the last that worked, and fails as EtcdError()
// describes if none serves it. A write may have happened although it failed, or happen twice: make
// it safe to repeat. A member that is slow is left for one that is much quicker.
//
// An address may have passed to another etcd. So a member that holds another Weir cluster than was
// first found, or a rival history of it, counts as failed. If members differ at first, all calls
// fail.
class Etcd {
 public:
  struct Entry {
    std::string key;
    std::optional<std::string> value;  // Nothing: deleted, or to be deleted.
    int64_t lease = 0;
    int64_t revision = 0;  // Of its last change; 0 for a key that does not exist.
  };
  struct Listing {
    std::vector<Entry> entries;  // By key.
    int64_t revision = 0;
    bool more = false;  // Only of a page.
  };
  struct Renewal {
    bool alive = false;
    int64_t revision = 0;  // Of the whole store. Renewals do not move it.
  };
  // Of one member, but for the alarms.
  struct Usage {
    int64_t revision = 0;
    int64_t used_bytes = 0;
    int64_t file_bytes = 0;  // With the free pages. This is what the quota limits.
    int64_t quota_bytes = 0;
    bool no_space = false;
    bool corrupt = false;
  };

  // Of one member. Its revision is no later than its index.
  struct LogPosition {
    int64_t raft_index = 0;
    int64_t revision = 0;
  };

  static constexpr Duration kAnswerTimeout = 2s;

  // Limits on one Commit(), inside etcd's defaults even if each change holds two of the longest
  // keys.
  static constexpr size_t kChangeCountMax = 48;

  explicit Etcd(const EtcdEndpoints& endpoints);
  ~Etcd();

  absl::StatusOr<Entry> Get(const std::string& key);
  // The same with etcd's revision, and with no entry if the key does not exist.
  absl::StatusOr<Listing> Read(const std::string& key);
  // The prefix must not be empty or end in 0xff. It reads in pages, all at one revision.
  absl::StatusOr<Listing> List(const std::string& prefix);
  absl::StatusOr<int64_t> Count(const std::string& prefix);
  // Makes all the changes, each to another key, if every entry of `unchanged` still has its
  // revision. Otherwise it makes none and returns false. Likewise if a key that starts with that of
  // `prefix` was written after its revision.
  absl::StatusOr<bool> Commit(std::span<const Entry> unchanged, std::span<const Entry> changes,
                              const Entry* prefix = nullptr);
  // Replaces the key's value if that is still `from`, in one round trip. Unlike other calls it does
  // not first ask the member for its cluster, so `from` must name that. It asks only one member,
  // and false may also mean that the answer was lost.
  bool SwapValue(const std::string& key, const std::string& from, const std::string& to);

  absl::StatusOr<int64_t> GrantLease(std::chrono::seconds ttl);
  absl::StatusOr<Renewal> RenewLease(int64_t lease, Duration timeout = kAnswerTimeout);
  absl::Status RevokeLease(int64_t lease);

  absl::StatusOr<LogPosition> ReadLogPosition();
  absl::StatusOr<Usage> ReadUsage();
  // Drops the history before the revision, of all keys. OutOfRange if that has been done.
  absl::Status Compact(int64_t revision);
  // Shrinks one member's file to what is in use.
  absl::Status Defragment();
  absl::Status DisarmSpaceAlarms();

  // Passes on the changes under the prefix after `revision`, for as long as `on_changes` returns
  // true. It also ends after `silence` without any, or when etcd cancels it or goes away. Changes
  // may be lost or repeated, so list the prefix again afterwards.
  void Watch(const std::string& prefix, int64_t revision, Duration silence,
             absl::FunctionRef<bool(const std::vector<Entry>&)> on_changes);

  // Breaks the connection of the call under way, if there is one.
  void Interrupt();
  // Again and again, as one interruption could come just before a watch begins.
  void InterruptUntil(Latch& stopped);

  const std::vector<std::string>& endpoints() const { return endpoints_; }
  // Of the cluster that was first found there; empty until then.
  std::string cluster_id() const { return cluster_->get(); }
  KnownLineage& known_lineage() const { return *lineage_; }
  // As of the last answer. It changes when etcd elects a leader.
  int64_t term() const { return term_; }

 private:
  // `read` may throw what nlohmann::json throws.
  absl::Status Post(const char* path, const nlohmann::json& request,
                    absl::FunctionRef<void(const nlohmann::json&)> read,
                    Duration timeout = kAnswerTimeout);
  // Takes the id that the current member holds for the one to keep to, unless another differs.
  absl::Status Adopt(const std::string& id);
  // The current member has just taken so long to tell its id. May choose another for later calls.
  void PassOverIfSlow(Duration delay);
  absl::StatusOr<Listing> Range(const nlohmann::json& request);

  std::vector<std::string> endpoints_;
  std::vector<std::unique_ptr<HttpClient>> clients_;
  std::shared_ptr<io::ClusterId> cluster_;
  std::shared_ptr<KnownLineage> lineage_;
  size_t current_ = 0;
  Duration last_delay_{};
  Instant next_comparison_;
  int64_t term_ = 0;
  // The quota is dear to ask for, and changes only when members restart.
  int64_t quota_bytes_ = 0;
  int64_t quota_term_ = 0;
};

}  // namespace weir::control
