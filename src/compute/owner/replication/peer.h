#pragma once

#include <memory>
#include <string>

#include "common/rpc/caller.h"
#include "compute/owner/reads/read_share.h"
#include "compute/owner/replication/note_link.h"
#include "compute/owner/takeover/indexed_inventory.h"
#include "protocol/lease/lease_holder.h"
#include "protocol/pool/queue_pair.h"

namespace weir::owner {

// One lane's two connections to one memory node, shared by all its ranges there.
class Peer final : pool::QueuePair::Listener {
 public:
  // Gets the completions whose Tag::source is its subscription.
  class Subscriber {
   public:
    virtual void OnCompletion(const pool::Completion& completion) = 0;
    virtual void OnBroken() = 0;

   protected:
    ~Subscriber() = default;
  };

  Peer(io::Loop& loop, lease::LeaseHolder& lease_holder, std::string name, uint32_t lane);

  // A new address takes effect at the next connection.
  void SetAddress(const std::string& address);

  // Opens both connections ahead of need. Those that have been silent since then may be stuck in
  // TCP's back-off, and are opened anew unless they answer soon.
  void Reconnect(std::optional<Instant> silent_since);

  // The subscriber's start and the line at `context` are prefetched for its completions.
  uint64_t Subscribe(Subscriber& subscriber, const void* context) {
    return subscribers_.Add(Subscription{&subscriber, context});
  }
  void Unsubscribe(uint64_t subscription) { subscribers_.Remove(subscription); }

  const std::string& name() const { return name_; }
  const std::string& address() const { return calls_.endpoint().address; }
  rpc::Caller& calls() { return calls_; }
  NoteLink& notes() { return notes_; }
  // Using it keeps the node's beats brisk.
  pool::QueuePair& verbs();
  // How overdue the node's answer to a verb is. Its disk has no part in that.
  Duration lag() const;
  // The usual one of a verb. Nothing unless one has completed lately.
  std::optional<Duration> round_trip() const;
  // When a verb last completed.
  Instant completed_at() const { return completed_at_; }
  // Posts a verb that is refused, having no handle.
  void Ping() { verbs().Read(0, 0, 0, {}); }

  // The answer is from after this call. It has the node's copies of those keys, and callers share
  // it. It is null if the call has failed.
  using OnInventory = absl::AnyInvocable<void(const IndexedInventory*)>;
  void AskInventory(const Bounds& keys, OnInventory done);

  // To be called with each read sent. The peer is quiet while it leaves them all unanswered.
  void ExpectAnswer();
  bool quiet() const;
  ReadShare& read_share() { return read_share_; }

 private:
  struct Subscription {
    Subscriber* subscriber;
    const void* context;
  };

  void OnCompletion(const pool::Completion& completion) override;
  void Foresee(const pool::Tag& tag) override;
  void OnBroken() override;

  void BreakVerbs();
  void ResetSilentConnections();
  void SendInventoryCall();

  io::Loop& loop_;
  lease::LeaseHolder& lease_holder_;
  std::string name_;
  rpc::Caller calls_;
  std::unique_ptr<pool::QueuePair> verbs_;
  std::string verbs_address_;
  SlotTable<Subscription> subscribers_;
  bool inventory_asked_ = false;
  wire::Inventory next_inventory_;
  std::vector<OnInventory> await_next_inventory_;
  Instant expecting_since_;
  Instant completed_at_;
  std::optional<Instant> broken_since_;
  Instant next_touch_;
  Instant silent_since_;
  io::Timer reset_timer_{loop_, [this] { ResetSilentConnections(); }};
  ReadShare read_share_;
  NoteLink notes_{loop_, calls_};
};

}  // namespace weir::owner
