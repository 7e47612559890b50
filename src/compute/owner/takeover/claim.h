#pragma once

#include <optional>

#include "compute/owner/served_range.h"
#include "compute/owner/takeover/joiner.h"
#include "compute/owner/takeover/use_recall.h"

namespace weir::owner {

// A lane's claim to one range, from the moment it wants the range until it loses it or gives up:
//
//   waiting (for a split to commit) -> taking over -> starting -> serving -> sealed
//
// A served range that is stuck goes back to taking over. Unless it serves, requests are parked.
// Only writes need not wait for the start record to commit: they are logged behind it.
class Claim final : Replicator::Listener, Joiner::Listener {
 public:
  // The lane's service.
  class Host : public Joiner::Neighbours {
   public:
    // That of any sealed range on this lane; null if none fits.
    virtual const JoinPayload* JoinPayloadFor(const log::RangeState& lower) = 0;
    // It fences a live owner, whose clients had better come here at once.
    virtual void OnArriving(const Route& route) = 0;
    virtual void OnServing(Claim& claim) = 0;
    virtual void OnStoppedServing(Claim& claim) = 0;
    // It has logged a seal, or adopted one.
    virtual void OnSealed(Claim& claim) = 0;
    // Must destroy the claim.
    virtual void OnEnded(Claim& claim) = 0;

   protected:
    ~Host() = default;
  };

  // Starts out waiting.
  Claim(Lane& lane, LaneQueues& queues, Host& host, wire::Take take);

  // Starts a take-over, unless the claim is as good as the one asked for, and answers `to` once
  // the range is known to be served here.
  void Take(rpc::ReplyTo to, const wire::Take& take);
  // Like Take(), for a range that its replicas have found vacant.
  void TakeVacant(const wire::Take& take);
  // Another lane has just announced that it serves the range. May destroy the claim.
  void HearOfRival(Epoch epoch);
  // Stops serving if a recovery has given these keys to other replicas. Its own may never say so.
  void HeedRecovery();
  // For a split's upper part: answers `to` like Take(), and waits for Proceed().
  void AwaitSplit(rpc::ReplyTo to, const Floor& parents_floor, const KeyUses::Past& parents_past);
  void Proceed(bool split_committed);

  void Join(rpc::ReplyTo to) { joiner_->Try(to); }
  // Takes the range anew, in order to add the keys of the sealed one above, if they fit.
  void Inherit(const wire::Take& take);
  const JoinPayload* JoinPayloadFor(const log::RangeState& lower) const {
    return joiner_ ? joiner_->JoinPayloadFor(lower) : nullptr;
  }
  void OnOtherServing() {
    if (joiner_) joiner_->Hurry();
  }

  // Runs `resume` once the claim serves or has ended, or answers kRetry if that takes too long.
  // A write is resumed as soon as StartingForWrites() would take it.
  void Park(const Asker& to, size_t size, bool is_write, Task resume);
  // Whether requests had better go to the last owner, which it has not fenced.
  bool holds_back() const { return takeover_ && takeover_->holds_back(); }
  // Null unless writes may be logged behind a start record that has yet to commit.
  ServedRange* StartingForWrites();

  // Has the last owner asked for the uses since then, unless it is being asked already.
  void RecallUses(Instant since);

  RangeId id() const { return take_.range.id; }
  // Only a guess until the claim serves.
  const Bounds& bounds() {
    return served_range_ ? served_range_->log().range().bounds : take_.range.bounds;
  }
  // Null unless it serves.
  ServedRange* serving() { return serving_ ? &*served_range_ : nullptr; }
  // Null until it has won the range.
  const Replicator* log() { return served_range_ ? &served_range_->log() : nullptr; }
  wire::OwnedRange Report();

 private:
  struct Parked {
    Asker to;
    size_t size;
    Task resume;
  };

  void OnProgress() override;
  void OnDeposed(const LaneId& rival) override;
  void OnStuck(Epoch epoch) override;
  void OnSealed() override;
  void OnJoined() override;

  // Finds out whether the range is lost, if someone is said to serve it in a later epoch.
  void HearOfEpoch(Epoch epoch);
  bool IsBarred();
  void TakeOver();
  // Has the node's lease cover the range, or with epoch 0, no longer.
  void Register(Epoch epoch);
  void Announce();
  void Adopt(Adoption adoption);
  void StopServing();
  void DropServedRange();
  void End();
  void ResumeWritesIfStarting();
  void TurnAway(Parked& request);
  std::vector<Task> Unpark(bool only_writes = false);
  std::string Obstacle() const;

  Lane& lane_;
  LaneQueues& queues_;
  Host& host_;
  wire::Take take_;
  log::Rank commit_;  // The furthest that a served range of this claim has committed.
  // Starting anew at each split, the floor of a range that splits often would never rise.
  std::optional<Floor> parents_floor_;
  Epoch parents_epoch_ = 0;
  // The uses of its keys up to the end of that epoch, if this lane served them in it.
  KeyUses::Past past_;
  std::optional<Epoch> past_epoch_;
  std::optional<PastUses::Source> source_;  // As far as it was known when the take-over began.
  std::optional<Takeover> takeover_;
  std::optional<Instant> takeover_began_;  // The first, since the claim last served.
  std::optional<ServedRange> served_range_;
  std::optional<Joiner> joiner_;     // Lasts as long as the served range.
  std::optional<UseRecall> recall_;  // Or less.
  bool ordered_ = false;             // The served range is a recovery's.
  bool serving_ = false;
  Descriptor announced_;
  WaitQueue<rpc::ReplyTo> takers_;
  WaitQueue<Parked> parked_;
  WaitQueue<Parked> parked_writes_;
  io::Timer give_up_;
  Lifetime served_range_lifetime_;
};

}  // namespace weir::owner
