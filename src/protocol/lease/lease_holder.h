#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "common/io/loop/loop.h"
#include "common/rpc/channel.h"
#include "protocol/lease/claims.h"
#include "protocol/lease/lease_periods.h"
#include "protocol/lease/roll_call.h"
#include "protocol/topology/directory.h"

namespace weir::lease {

// A compute node's side of leases. It keeps a connection to every memory node, beats on it, and
// passes its lanes' claims on. Only a few memory nodes, its watchers, get brisk beats; they alert
// the others. When most of a range's replicas have offered it the range, it has a lane take over.
//
// Each beat may carry a renewal, and their answers are all that it knows of the memory nodes. They
// keep the node's LeasePeriods. Only while Redis clients or proxies rely on those does it call the
// roll of all memory nodes. Otherwise its packets do not grow with their number.
//
// It should have a loop to itself, so that a busy lane is not taken for a dead node.
class LeaseHolder {
 public:
  // Called on the lane's own loop.
  class Lane {
   public:
    virtual void OnVacancy(const Descriptor& range, Epoch promised) = 0;
    // Another lane serves a range that this one claims.
    virtual void OnRival(const Route& route) = 0;
    // A memory node answers again. `silent_since` is set if it had gone silent, rather than away.
    virtual void OnReachable(const std::string& node, std::optional<Instant> silent_since) = 0;

   protected:
    ~Lane() = default;
  };

  LeaseHolder(io::Loop& loop, Directory& directory, std::string node, Duration timeout);

  // Lanes are numbered in this order. Only before the loops run.
  void AddLane(io::Loop& loop, Lane& lane) { lanes_.push_back({&loop, &lane}); }

  // The rest is for lanes, and thread-safe.
  LeasePeriods& lease_periods() { return lease_periods_; }
  // Runs `then` on the lane with the next contact, or with nothing if none comes soon. If it is
  // wanted `at_once`, a recent one will do.
  using OnContact = std::function<void(const std::optional<Contact>&)>;
  void AwaitContact(io::Loop& lane, bool at_once, OnContact then);
  // Those replicas hear of it at once, as do any that were noted or announced. A node that holds no
  // copy has no use for it, so it may wait for the next beat.
  void Claim(const wire::Claim& claim, std::vector<std::string> replicas);
  // Of a claimed range that is not served yet. The claim is withheld while most are out of touch.
  void NoteReplicas(const Descriptor& range);
  // Also tells every compute node.
  void Announce(const Route& route);
  // Counts this node as busy, and that memory node as in use, for kBusyTime.
  void Touch(const std::string& node);
  static constexpr Duration kBusyTime = 1s;
  // Whether most of these memory nodes answer. Those that were unknown are dialled.
  bool InTouch(const std::vector<std::string>& nodes);
  // Has the route's replicas make sure of its owner.
  void Doubt(const Route& route);
  // A reluctant node succeeds another only if no willing one does.
  void SetReluctant(bool reluctant);
  bool reluctant() const { return reluctant_; }
  // Gives up the lease for good, so that other nodes are offered this one's ranges at once.
  void Leave();

 private:
  struct Link final : rpc::Channel::Receiver {
    Link(LeaseHolder& owner, std::string name) : lease_holder(owner), node(std::move(name)) {}
    bool OnFrame(std::string_view frame) override;
    void OnClose(const absl::Status& reason) override;

    template <class Message>
    void Send(const Message& message) {
      if (channel) channel->Send(Message::kType, message);
    }
    void SendClaims();

    LeaseHolder& lease_holder;
    std::string node;
    std::optional<rpc::Channel> channel;
    bool answered = false;  // On this connection, and lately.
    bool is_gone = false;   // For good.
    // When the first unanswered check was sent. Nothing if the node then closed the connection.
    std::optional<Instant> silent_since;
    size_t checks_owed = 0;
    Instant heard_at;
    Instant next_dial;
    Instant checked_at;
    Instant brief_at = Instant::min();     // When the last brief renewal was sent.
    Instant answered_at = Instant::min();  // When the last one that it answered was.
    std::optional<uint64_t> clock;         // In its last answer that was not brief.
    Instant used_until;
    bool watches = false;
    bool stands_by = false;  // As a witness, for when the watchers are late.
    wire::Beat last_beat;
    std::vector<wire::Claim> unsent_claims;
    std::set<RangeId> withheld;  // Claims that were taken back on this connection only.
    std::map<std::string, Instant> next_doubts;  // By compute node.
    io::Timer regain_timer{lease_holder.loop_, [this] { lease_holder.Regain(*this); }};
  };

  struct LaneEntry {
    io::Loop* loop;
    Lane* lane;
    size_t claim_count = 0;
  };

  struct ContactWaiter {
    io::Loop* lane;
    OnContact then;
  };

  struct Announcement {
    Route route;
    Link* herald;
    Instant at;
  };

  struct Offer {
    wire::Vacancy vacancy;
    Instant expiry;
  };

  void Handle(Link& link, const wire::Renewed& renewed);
  void Handle(Link& link, const wire::Nudge& nudge);
  void Handle(Link& link, const wire::Alarm& alarm);
  void Handle(Link& link, const wire::Served& served);
  void Handle(Link& link, const wire::Vacancy& vacancy);

  Link& LinkTo(const std::string& node);
  void LinkToAll();
  void SetAnswered(Link& link, bool answered);
  void Regain(Link& link);
  void DoBackgroundTasks();
  void CountAnswers();
  // Then only the memory nodes keep this node from being isolated.
  bool MissesEtcd() const;
  Instant EtcdHeardAt() const;
  void FollowRoutes();
  bool IsIsolated() { return directory_.isolation().HoldsAt(loop_.now()); }
  void ChooseWatchers();
  void WithholdStrandedClaims();
  // The memory node that passes new routes on: the first that was heard from just now.
  Link* Herald();
  void BeatBriskly();
  void AskForRenewal(Instant asked, LeasePeriods::Urgency urgency);
  void Ask(Link& link, Instant asked, bool is_brief);
  void OnSignOfLife(const Link& link, Instant asked);
  void OnRollAnswer(Link& link, const wire::Renewed& renewed, Instant asked);
  // Those of copies that were freed since that node last named its sets.
  void NoteMissedSets(Link& link, const wire::Renewed& renewed);
  void TellWaiters(const std::optional<Contact>& contact);
  wire::Beat NextBeat(const Link& link) const;
  void Dial(Link& link);
  void Beat(Link& link);
  // A beat and a renewal, whose answer shows that the node is in touch.
  void Check(Link& link);
  // False if it is no news.
  bool Record(const wire::Claim& claim);
  void Broadcast(const wire::Claim& claim, const std::vector<std::string>& replicas);
  void SendClaimsTo(const std::vector<std::string>& nodes);
  void RepeatAnnouncements();
  void TellRivals(const Route& route);
  void HandToLane(const Descriptor& range, Epoch promised);
  template <class Call>
  void Tell(const LaneEntry& entry, Call call);

  io::Loop& loop_;
  Directory& directory_;
  const std::string node_;
  const Duration timeout_;
  const Instant started_ = loop_.ExactNow();
  std::vector<LaneEntry> lanes_;
  std::map<std::string, Link> links_;
  Claims claims_;
  std::map<RangeId, std::vector<std::string>> replicas_;    // As noted or announced.
  std::map<RangeId, std::map<std::string, Offer>> offers_;  // By range and memory node.
  std::vector<Announcement> announcements_;                 // Only their heralds have heard.
  std::map<std::string, Instant> next_alarms_;              // By compute node.
  Instant busy_until_;
  std::atomic<bool> reluctant_ = false;
  bool left_ = false;
  io::Timer background_tasks_timer_;
  io::Timer brisk_timer_;
  io::Timer repeat_timer_;
  RollCall roll_call_;
  uint64_t placement_version_ = 0;  // Of the directory, as the roll call knows it.
  uint64_t route_version_ = 0;      // Likewise.
  Instant calling_since_ = Instant::max();
  Instant rerouted_at_ = Instant::min();  // A lease's length after that last changed.
  Instant informed_at_ = Instant::min();
  bool is_stranded_ = false;           // By the checks.
  const Link* latest_link_ = nullptr;  // It has answered the latest question.
  Contact last_contact_{Instant::min()};
  std::vector<ContactWaiter> contact_waiters_;
  io::Timer no_contact_timer_{loop_, [this] { TellWaiters(std::nullopt); }};
  LeasePeriods lease_periods_;

  std::mutex mutex_;  // Guards the rest, which only the loop changes.
  std::set<std::string> in_touch_;
};

}  // namespace weir::lease
