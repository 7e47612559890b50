#pragma once

#include <optional>

#include "common/base/fifo.h"
#include "common/base/prefetch.h"
#include "compute/owner/lane.h"
#include "compute/owner/replication/segments.h"
#include "compute/owner/takeover/freeing_check.h"
#include "compute/owner/takeover/takeover.h"
#include "protocol/wire/replica_calls.h"

namespace weir::owner {

class Replicator;

// The owner's dealings with one replica of one range:
//
//   detached --fence--> syncing (it cuts its log and fills it from a peer) --> streaming
//
// One whose log ends at a record of the owner's window needs no sync.
// Any failure leads back to detached, and forgets all that the replica had completed.
class Follower final : Peer::Subscriber {
 public:
  // A learner is treated like a member, but is part of no quorum. A retired one stays detached.
  enum class Role : uint8_t { kMember, kLearner, kRetired };

  Follower(Lane& lane, Replicator& log, const std::string& name, Role role);
  Follower(const Follower&) = delete;
  Follower& operator=(const Follower&) = delete;
  ~Follower();

  // Starts with a fence of its own.
  void Attach(wire::Standing standing_max = wire::Standing::kVoter);
  // Starts from the take-over's fence. It then counts even while it is in quarantine.
  void Inherit(const wire::Fence::Reply& fenced, bool votes);
  // Starts from the take-over's fence once that is answered, if by a voter. Else like Attach().
  void Await(OnFenceReply& on_reply);

  // Sends whatever is due: a sync, records, a probe, a request for a mark or for segments, an end
  // of quarantine.
  void Pump();
  // Sets room aside for the records that have been closed, as far as there is any.
  void Book();
  // Sends the commit point, the floor and what all hold, if they are news. False if there will be
  // more to tell.
  bool Tell();
  // Swaps large segments for a small one. False if it must be tried again later.
  bool Shrink();
  void Detach(std::string_view why);
  void Become(Role role);
  // Whether the node's folders are known to have that level. If not, it is asked to save it.
  bool Reach(uint32_t level);
  // Starts to load what Pump() needs.
  void Prefetch() const { PrefetchFromTo(this, link_.segments.hot_end()); }

  Role role() const { return role_; }
  bool member() const { return role_ == Role::kMember; }
  Peer& peer() const { return peer_; }
  const wire::Ticket& ticket() const { return link_.ticket; }
  bool attached() const { return link_.subscription != 0; }
  bool streaming() const { return link_.phase == Phase::kStreaming; }
  // Whether its completions count towards a quorum.
  bool counts() const { return member() && link_.counts; }
  // Whether it is out of quarantine.
  bool votes() const { return link_.votes; }
  bool caught_up() const { return votes() && streaming(); }
  // Whether it takes records now.
  bool keeps_up() const { return streaming() && !link_.starved; }
  // Whether it has room for the whole log, and then for that.
  bool HasRoom(Need need) const;
  wire::Shortage ShortageFor(wire::Priority priority) const {
    return link_.segments.ShortageFor(priority, lane_.loop.now());
  }
  // Whether its last fence was refused for a later epoch.
  bool outranked() const { return outranked_; }

  // How much of the owner's log it has room for.
  Position booked() const { return link_.booked; }
  // How much of the owner's log it has in memory, and how much of that counts as held.
  Position written() const { return link_.written; }
  Position held() const { return link_.ack_disk ? link_.durable : link_.written; }
  // How much of the log it could not lose without noticing.
  Position marked() const { return std::min(held(), link_.marked); }
  // Whether a peer can fetch the log up to there from it.
  bool CanSupply(Position target) const { return attached() && written() >= target; }
  // Whether it has lately left all its verbs unanswered.
  bool silent() const;
  // What has committed under this owner, and is not known to have been held by it.
  uint64_t lag() const;
  // From where it needs the owner's window; nothing if it does not.
  std::optional<Position> needs_from() const;
  // The last round in which its ticket was seen to work.
  uint64_t confirmed_round() const { return link_.confirmed_round; }
  // If it was attached in quarantine: a round that began after its fence.
  uint64_t attached_round() const { return link_.attached_round; }

 private:
  enum class Phase : uint8_t { kDetached, kFenced, kSyncing, kStreaming };

  // All that is true of one ticket only.
  struct Link {
    Phase phase = Phase::kDetached;
    wire::Ticket ticket;
    uint64_t subscription = 0;
    bool ack_disk = true;
    bool counts = false;
    bool votes = false;
    bool needs_checkpoint = false;
    bool paced = false;
    Position keep = 0;
    const Follower* source = nullptr;  // Of its last sync.
    std::optional<std::string> may_drop_from;

    Position sent = 0;
    Position written = 0;
    Position flushed = 0;  // A FLUSH was posted for it.
    Position durable = 0;
    Position marked = 0;
    uint64_t probed_round = 0;
    uint64_t confirmed_round = 0;
    size_t verbs_pending = 0;
    Instant awaited_since;  // Of the next completion.
    log::Progress told;
    Position told_held_by_all = 0;

    Position booked = 0;
    Fifo<Segments::Place> places;  // For the records from `sent` to `booked`.
    size_t grants_pending = 0;
    bool starved = false;  // It refused room for a record in the log.
    Segments segments;

    // To leave quarantine it must hold both, and the log must have committed to the second,
    // which names its boot id. Unless it was part of the take-over, that takes a majority
    // without it, so no later owner can be relying on a fence that it has forgotten.
    Position rejoin_target = 0;
    Position enrolled_at = 0;
    bool rejoining = false;
    uint64_t attached_round = 0;

    Position mark_asked = 0;
    size_t marks_pending = 0;
    Instant mark_failed_at = Instant::min();

    uint32_t level = 0;  // Of its folders.
    bool raising_level = false;
  };

  void OnFenced(const rpc::Result<wire::Fence::Reply>& result);
  bool MayYetApplySplit();
  wire::Standing Judge(const wire::Fence::Reply& fenced) const;
  void Begin(const wire::Fence::Reply& fenced, bool votes);
  void Sync();
  void CheckUpperKeys(const wire::ReplicaSummary& kept, const std::string& from);
  void OnSynced(const rpc::Result<wire::Sync::Reply>& result);
  void Stream(const wire::Room& room);
  void PostVerbs();
  void RequestMark();
  std::optional<Need> UnmetNeed() const;
  void RequestSegments();
  void Request(Need need);
  void EndQuarantineIfDue();
  wire::Advance NextAdvance();
  void Send(const wire::Advance& advance);
  void AttachLater();

  void OnCompletion(const pool::Completion& completion) override;
  void OnBroken() override { Detach("the connection broke"); }

  Lane& lane_;
  Replicator& log_;
  Peer& peer_;
  Role role_;
  Link link_;
  Lifetime link_lifetime_;
  Position once_held_ = 0;  // Under any ticket.
  bool outranked_ = false;
  std::optional<Instant> empty_since_;  // While it is given time to apply a split.
  // While it refuses to drop keys from before a split, and is not synced.
  std::optional<FreeingCheck> upper_keys_;
  Duration backoff_;
  io::Timer attach_timer_;
  io::Timer pump_timer_;
};

}  // namespace weir::owner
