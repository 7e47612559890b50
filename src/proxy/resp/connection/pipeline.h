#pragma once

#include <memory>
#include <vector>

#include "client/submitter.h"
#include "common/io/loop/loop.h"
#include "proxy/resp/connection/connection_scheduler.h"
#include "proxy/resp/connection/load_limit.h"
#include "proxy/resp/connection/value_sizes.h"
#include "proxy/resp/connection/window.h"
#include "proxy/resp/server.h"

namespace weir::resp {

// Passes one connection's requests to the store as early as the order of each key allows, and
// writes the replies in the order of the requests.
//
//  1. A request waits until its predecessors, the earlier ones on its keys, have settled.
//  2. But a write need not wait for a write that has been sent, because the store orders those.
//     A WATCH is sent as a write, but lets none pass.
//  3. And a GET may ride on the plain SET or the GET just ahead of it, if it had arrived before
//     that was sent: it takes effect at the same instant, which then lies between the GET's own
//     arrival and its reply. A write need not wait for the riders of a SET either, unless
//     that has failed.
//  4. Any other lookup or RANGE goes out beside the reads and the blind writes ahead of it. The
//     store has it see those writes. Its answer stands if it was read no earlier in the log than
//     those reads were, and otherwise it is sent again by the first rule.
//  5. A SET or DEL goes out beside the lookups ahead of it, and is marked. A lookup that may have
//     seen it is read again at its mark: the instant before the write, which lies between the
//     lookup's arrival and its reply.
//
// pipeline_order.cc has these rules.
//
// A simple command that can go at once is copied from the input straight into the store, and is
// only a slot from then on. Any other keeps its request: pipeline_calls.cc has those.
//
// On a paced loop, the replies to a short pipeline that arrived in one piece leave in one too. Its
// client awaits them all, and a packet costs both sides more than several commands do.
//
// It must outlive the store's callbacks: destroy it only when it is idle.
class Pipeline final : client::Completion {
 public:
  class Sink {
   public:
    virtual Buffer& Output() = 0;
    // Moves the reply to the output.
    virtual void Splice(Buffer& reply) = 0;
    virtual size_t unsent() const = 0;
    // Requests were answered or retired. It must not call Submit() or destroy the pipeline.
    virtual void OnProgress() = 0;
    // See OnOverload().
    virtual void OnShed() = 0;
    // For the first slow command that is answered in a turn. It names a key, or a scan's bounds.
    virtual void OnSlow(const Slot& slot, std::span<const std::string_view> keys) = 0;

   protected:
    ~Sink() = default;
  };

  Pipeline(io::Loop& loop, client::Submitter& store, const Options& options,
           Spares<Request>& requests, ConnectionScheduler& connection_scheduler, Sink& sink)
      : loop_(loop),
        store_(store),
        large_store_(options.store_for_large_reads ? *options.store_for_large_reads : store),
        options_(options),
        requests_(requests),
        connection_scheduler_(connection_scheduler),
        sink_(sink) {}

  // Says that all requests submitted until the next call have already arrived.
  void BeginBatch() { ++batch_; }
  // Before about so many requests.
  void Warm(size_t count) const { window_.Warm(count); }
  // Requires that a request with a plan has been described. `load` is from LoadOf().
  void Submit(std::unique_ptr<Request> request, size_t load = 0);
  // Must follow Submit() in the same turn, while the input that the requests point into is still
  // there. No further GET rides on the SETs that have gone out.
  void EndRun();
  // Nobody will read the replies, so none is kept from now on.
  void DropReplies();
  // From now on a request that has waited for others gets BUSY when its turn comes.
  void RefuseUnsent() {
    refusing_ = true;
    SetPatient(false);
  }
  // So do the reads that the store has now, which may take longer than any write.
  void GiveUpReads() { GiveUp(/*writes=*/false); }
  // And the writes that it has get UNKNOWN. Requires RefuseUnsent().
  void GiveUpWrites() { GiveUp(/*writes=*/true); }
  // From now on, a DELRANGE begins no further range.
  void CutErasesShort() { cuts_erases_ = true; }
  // A FEED READ soon ends its wait for a change, since the client may be gone.
  void StopBlocking() { may_block_ = false; }

  // Whether writes wait for a busy owner. They do so only while the store takes some
  // patient connection's.
  void SetPatient(bool patient);
  // Whether an owner that lacks CPU may refuse the next requests.
  void SetSheddable(bool sheddable) { sheddable_ = sheddable; }

  // Until then, a request that has long waited for others gets BUSY when its turn comes.
  void OnOverload(Instant until) { overloaded_until_ = until; }

  // What a request would add to the load: see ConnectionScheduler.
  size_t LoadOf(const Request& request) const;
  size_t load() const { return load_; }
  // Its memory, but for the requests that are in flight. Those that wait for earlier ones, before
  // or after they are carried out, or for a change, may do so for ever.
  size_t held_size() const { return window_.held_size() + waiting_size_; }

  // Commands whose replies have not left.
  size_t size() const { return window_.size(); }
  bool empty() const { return window_.empty(); }
  bool idle() const { return empty() && given_up_count_ == 0; }
  // Whether another request may be submitted. The waiting requests and large replies, with an
  // estimate for those that are still to come, should stay within `size_max`.
  bool HasRoom(size_t size_max) const {
    return unanswered_count_ - straggler_count_ + planless_count_ < kRequestCountMax &&
           window_.HasRoom() && scan_count_ < kScanCountMax &&
           expected_size_ + waiting_size_ + window_.large_size() < size_max && load_ < kLoadMax &&
           (!patient_ || load_limit_.HasRoom(load_)) &&
           connection_scheduler_.HasRoomBeside(unanswered_count_);
  }

 private:
  using Number = Slot::Number;

  static constexpr size_t kRequestCountMax = 4096;
  static constexpr size_t kScanCountMax = 256;
  static constexpr size_t kLoadMax = 2 * kMiB;
  // Riders copy their leader's value, and replies that have waited are copied to the output.
  static constexpr size_t kTurnCopySizeMax = 2 * kMiB;
  // Slots are fetched so far ahead of their use.
  static constexpr size_t kLookahead = 6;

  struct Follower {
    Number number = 0;
    Window::Numbers predecessors;  // Those that have not settled.
    // By those that have, for a read that was sent early: where it may have been read at the
    // earliest. Nothing if that cannot be told.
    std::optional<wire::Stamp> earliest = wire::Stamp();
  };

  void SubmitReply(std::unique_ptr<Request> request);
  void ExcuseStraggler();
  void Advance();
  std::optional<std::string_view> RefusalOf(const Slot& follower) const;
  void BeginOrRefuse(Number number);
  void Refuse(Number number, std::string_view error);
  void GiveUp(bool writes);
  // True if it has had its reply, so that the store's answer is of no use.
  bool WasGivenUp(Number number);

  // In pipeline_order.cc.
  // False if the rest must wait for the next turn.
  bool ReviewFollowers();
  void Review(Follower& follower);
  void DropSettledPredecessors(Follower& follower);
  void TryToPass(Number number, const Window::Numbers& predecessors);
  bool LetsWritesPass(Number number) const;
  std::optional<Number> LookupAtRisk(Number number) const;
  Number LeaderOf(Number number) const;
  bool TryToRide(Number number, Number ahead);
  void KeepFreshValue(Number number);
  void FinishRide(Number number);
  bool HasStamp(const Slot& read) const;
  void TryToSendEarly(Number number, const Window::Numbers& predecessors);
  void HeedPredecessor(Follower& follower, Number ahead);
  // For a read that has its answer. False if that stands without more ado.
  bool AwaitsJudgement(Number number);
  void Judge(Follower& follower);
  const Slot* FirstWritePast(Number lookup) const;

  // A store then acts for this connection, until another uses it.
  void ActOn(client::Submitter& store) const {
    store.ActFor(party_);
    store.AllowShedding(sheddable_);
  }
  client::Submitter& StoreFor(const Slot& read) const;
  client::Submitter& StoreForWrite(lease::Birth birth, bool is_long = false) const;
  void ChangeParty();
  void Send(Number number, const client::ReadOrder& order = {});
  void OnWritten(uint64_t tag, Status status, std::span<const Outcome> outcomes) override;
  void OnRead(uint64_t tag, Status status, Value value, const wire::Stamp& at) override;
  void Foresee(uint64_t tag) override { window_.Prefetch(tag); }
  void OnMarked(uint64_t tag, const wire::Stamp& mark) override;

  // In pipeline_calls.cc.
  void SendTransaction(Request& request, lease::Birth birth);
  void SendMultiGet(Request& request);
  void SendScan(Request& request, const client::ReadOrder& order);
  void SendErase(Request& request, const Bounds& keys);
  void OnErased(Request& request, const Bounds& keys, Status status, std::string_view rest);
  void ReadFeed(Request& request);
  void ListKeys(Request& request);
  void FindCursor(Request& request);
  void ListPage(Request& request);
  void OnOutcomes(Request& request, Status status, std::span<const Outcome> outcomes);
  // `write_reply` is given the request's reply.
  template <class WriteReply>
  void OnAnswer(Request& request, Status status, WriteReply write_reply);

  void OnOutcome(Number number, Status status, const Outcome& outcome);
  // Every answer passes these two. The first may turn it into a refusal.
  Status BeginAnswer(Slot& slot, Status status);
  void EndAnswer(Number number);
  void Fail(Number number, Status status);

  void NoteValueSize(size_t size);
  void AddLoad(Slot& slot);
  void EndFlight(Slot& slot);
  void RemoveLoad(Slot& slot);
  void CountMemory(Slot& slot);
  void Finish(Number number);
  void ReportSlow(const Slot& slot);
  void Release(Slot& slot);
  bool GathersReplies() const;
  bool HasReplyReady() const {
    return !window_.empty() && window_.IsSettled(window_.front_number());
  }
  void Retire();

  io::Loop& loop_;
  client::Submitter& store_;
  client::Submitter& large_store_;
  const Options& options_;
  Spares<Request>& requests_;
  ConnectionScheduler& connection_scheduler_;
  Sink& sink_;

  // Its own requests do not count against its late writes, as they are ordered here.
  uint64_t party_ = loop_.Random();
  Number party_since_ = 0;  // Earlier commands may have been sent for another.
  Window window_{party_};
  // In order. Nothing is retired before they have been reviewed, so a rider's leader is always
  // there.
  std::vector<Follower> followers_;
  // A hot key may have thousands, and most answers concern none of them.
  bool followers_may_move_ = false;
  Number run_start_ = 0;           // The SETs from here on still have their values.
  std::vector<Number> kept_puts_;  // Those of them that have their requests too.
  uint32_t batch_ = 0;
  // Of the requests since the window was last empty.
  Instant first_arrival_;
  Instant last_arrival_;
  Instant answered_at_;
  Instant slow_at_;
  Instant marks_from_ = Instant::min();
  Instant overloaded_until_;
  Instant patient_until_;
  Instant busy_at_ = Instant::min();  // When the store last refused a write.

  size_t unanswered_count_ = 0;
  size_t scan_count_ = 0;       // Of those.
  size_t straggler_count_ = 0;  // Likewise.
  // In the window. The store does not pace those. Refusals are left out, or they would take the
  // room of the commands that can be served.
  size_t planless_count_ = 0;
  size_t expected_size_ = 0;
  size_t waiting_size_ = 0;
  size_t load_ = 0;
  size_t given_up_count_ = 0;  // That the store has yet to answer.
  bool dropping_ = false;
  bool refusing_ = false;
  bool cuts_erases_ = false;
  bool patient_ = false;
  bool sheddable_ = false;
  bool may_block_ = true;
  ValueSizes value_sizes_;
  io::Deferred advance_{loop_, [this] { Advance(); }};
  io::Timer gather_timer_{loop_, [this] { Advance(); }};  // Armed while replies are held back.
  io::Timer advance_timer_{loop_, [this] { Advance(); }};
  LoadLimit load_limit_{loop_};
  std::vector<std::unique_ptr<Request>> given_up_;  // Retired, but known to the store.
};

// Its whole value is read, which the owner denies to a proxy whose own user may only write.
bool WantsOnlySize(const Slot& read);

// What a read's whole value gives for a step.
Outcome OutcomeOf(Value value);
Outcome OutcomeOf(const Operation& step, Value value);

}  // namespace weir::resp
