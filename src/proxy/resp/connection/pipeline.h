#pragma once

#include <memory>
#include <vector>

#include "common/io/loop/loop.h"
#include "proxy/resp/connection/connection_scheduler.h"
#include "proxy/resp/connection/load_window.h"
#include "proxy/resp/connection/window.h"
#include "proxy/resp/server.h"
#include "weir/store.h"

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
//  4. A GET that comes too late to ride on a GET goes out beside it. Its answer stands if it was
//     read no earlier in the log. Otherwise it is sent again, by the first rule.
//
// On a paced loop, the replies to a short pipeline that arrived in one piece leave in one too. Its
// client awaits them all, and a packet costs both sides more than several commands do.
//
// It must outlive the store's callbacks: destroy it only when it is idle.
class Pipeline {
 public:
  class Sink {
   public:
    virtual Buffer& Output() = 0;
    // Moves the reply to the output.
    virtual void Splice(Buffer& reply) = 0;
    // The output ends with a whole reply.
    virtual void OnReply() = 0;
    virtual size_t unsent() const = 0;
    // Requests were answered or retired. It must not call Submit() or destroy the pipeline.
    virtual void OnProgress() = 0;
    // See ShedFollowers().
    virtual void OnShed() = 0;
    // For the first slow command that is answered in a turn.
    virtual void OnSlow(const PendingReply& pending_reply) = 0;

   protected:
    ~Sink() = default;
  };

  struct Pools {
    Spares<Request> requests;
    // Apart, because only those of reads need keep a buffer.
    Spares<PendingReply> for_reads;
    Spares<PendingReply> for_writes;

    Spares<PendingReply>& pending_replies(bool is_write) {
      return is_write ? for_writes : for_reads;
    }
  };

  Pipeline(io::Loop& loop, Store& store, const Options& options, Pools& pools,
           ConnectionScheduler& connection_scheduler, Sink& sink)
      : loop_(loop),
        store_(store),
        large_store_(options.store_for_large_reads ? *options.store_for_large_reads : store),
        pools_(pools),
        connection_scheduler_(connection_scheduler),
        sink_(sink),
        origin_(options.origin),
        patient_parties_(options.patient_parties),
        slow_log_(*options.slow_log),
        read_at_(options.read_at),
        routes_(options.routes),
        cursors_(options.cursors),
        store_has_user_(options.store_has_user) {}

  // Says that all requests submitted until the next call have already arrived.
  void BeginBatch() { ++batch_; }
  // Requires that a request with a plan has been prepared.
  void Submit(std::unique_ptr<Request> submitted);
  // Must follow Submit() in the same turn. No further GET rides on the SETs that have gone out.
  void EndVisit();
  // Nobody will read the replies, so none is kept from now on.
  void DropReplies();
  // From now on a request that has waited for others gets BUSY when its turn comes.
  void RefuseUnsent() {
    refusing_ = true;
    SetPatient(false);
  }
  // So do the reads that the store has now, which may take longer than any write.
  void GiveUpReads();
  // And the writes that it has get UNKNOWN. Requires RefuseUnsent().
  void GiveUpWrites();
  // From now on, a DELRANGE begins no further range.
  void CutErasesShort() { cuts_erases_ = true; }
  // A FEED READ soon ends its wait for a change, since the client may be gone.
  void StopBlocking() { may_block_ = false; }

  // Whether writes wait for a busy owner. They do so only while the store takes some
  // patient connection's.
  void SetPatient(bool patient);

  lease::Progress& progress() { return progress_; }

  // For a while, a request that has long waited for others gets BUSY when its turn comes.
  void ShedFollowers() { sheds_until_ = loop_.now() + 400ms; }

  // What a request would add to the load: see ConnectionScheduler.
  size_t LoadOf(const Request& request) const;
  size_t load() const { return load_; }
  // Of the replies that wait for earlier ones.
  size_t answered_size() const { return answered_size_; }

  // The other memory of the commands that are not in flight: they wait for earlier ones, before or
  // after they are carried out, or for a change. That may last for ever.
  size_t waiting_size() const { return waiting_size_; }

  bool empty() const { return window_.empty(); }
  bool idle() const { return empty() && given_up_count_ == 0; }
  // Whether another request may be submitted. Requests and replies, those still to come counted
  // at an estimate, should stay within `size_max`.
  bool HasRoom(size_t size_max) const {
    return unanswered_count_ + planless_count_ < kRequestCountMax &&
           window_.size() < kWindowSizeMax && window_.scan_count() < kScanCountMax &&
           held_size_ < size_max && load_ < kLoadMax && (!patient_ || load_window_.HasRoom(load_));
  }

 private:
  static constexpr size_t kRequestCountMax = 4096;
  static constexpr size_t kWindowSizeMax = 32768;
  static constexpr size_t kScanCountMax = 64;
  static constexpr size_t kLoadMax = 2 * kMiB;
  // However small recent values were, the next ones may be of the largest size.
  static constexpr size_t kExpectedValueSizeMin = 64 * kKiB;

  void Advance();
  void Review(PendingReply& pending_reply);
  void DropSettledPredecessors(PendingReply& pending_reply);
  void Shed(PendingReply& pending_reply);
  void Refuse(PendingReply& pending_reply, std::string_view error);
  bool LetsWritesPass(PendingReply::Number number);
  void TryToRide(PendingReply& read);
  void FinishRide(PendingReply& rider);
  void TryToSendEarly(PendingReply& read);

  // Both stores then act for this connection, until another uses them.
  Store& StoreFor(const PendingReply& pending_reply) const;
  void SetOrigin(lease::Birth birth, bool is_long);
  void ChangeParty();
  void Send(PendingReply& pending_reply);
  void SendGet(PendingReply& pending_reply, Store& store);
  void OnValue(PendingReply& read, const Store& store, Status status, Value value);
  void SendTransaction(PendingReply& pending_reply);
  void ReadByTransaction(PendingReply& read);
  void SendMultiGet(PendingReply& pending_reply);
  void SendScan(PendingReply& pending_reply);
  void SendErase(PendingReply& pending_reply, const Bounds& keys);
  void OnErased(PendingReply& pending_reply, const Bounds& keys, Status status,
                std::string_view rest);
  void ReadFeed(PendingReply& pending_reply);
  void ListKeys(PendingReply& pending_reply);
  void FindCursor(PendingReply& pending_reply);
  void ListPage(PendingReply& pending_reply);
  void OnOutcomes(PendingReply& pending_reply, Status status, std::span<const Outcome> outcomes);
  template <class WriteReply>
  void OnAnswer(PendingReply& pending_reply, Status status, WriteReply write_reply);

  void AddLaneLoad(PendingReply& pending_reply);
  void RemoveLoad(PendingReply& pending_reply);
  void CountMemory(PendingReply& pending_reply);
  void Finish(PendingReply& pending_reply, size_t reply_size);
  void NoteQuickestLookup(Duration delay);
  void NoteValueSize(size_t value_size);
  void Charge(PendingReply& pending_reply, size_t reply_size);
  void Release(PendingReply& pending_reply);
  bool GathersReplies() const;
  void Retire();

  io::Loop& loop_;
  Store& store_;
  Store& large_store_;
  Pools& pools_;
  ConnectionScheduler& connection_scheduler_;
  Sink& sink_;
  lease::Origin* const origin_;
  client::PatientParties* const patient_parties_;
  const SlowLog& slow_log_;
  const decltype(Options::read_at) read_at_;
  const RouteMap* const routes_;
  CursorExchange* const cursors_;
  const bool store_has_user_;

  // Its own requests do not count against its late writes, as they are ordered here.
  uint64_t party_ = loop_.Random();
  lease::Progress progress_{origin_ != nullptr ? origin_->lease_periods.length() : 0ns};
  Window window_;
  LoadWindow load_window_;
  // The pending replies that follow others, in order. Nothing is retired before they have been
  // reviewed, so a rider's leader is always there.
  std::vector<PendingReply*> followers_;
  std::vector<PendingReply*> fresh_puts_;  // Sent in this visit, and still holding their values.
  std::vector<std::unique_ptr<PendingReply>> given_up_;  // Retired, but known to the store.
  size_t given_up_count_ = 0;                            // Of those that it has yet to answer.
  uint64_t batch_ = 0;
  // Of the requests since the window was last empty.
  Instant first_arrival_;
  Instant last_arrival_;
  Instant warmed_at_;
  Instant slow_at_;
  Instant sheds_until_;
  Instant patient_until_;
  Instant busy_at_ = Instant::min();  // When the store last refused a write.

  size_t unanswered_count_ = 0;
  size_t planless_count_ = 0;  // In the window. The store does not pace those.
  size_t held_size_ = 0;
  size_t answered_size_ = 0;
  size_t waiting_size_ = 0;
  size_t load_ = 0;
  bool dropping_ = false;
  bool refusing_ = false;
  bool cuts_erases_ = false;
  bool patient_ = false;
  bool may_block_ = true;
  // A cautious guess for the memory that a value will need, and a fair one for its load.
  size_t expected_value_size_ = kValueSizeMax;
  Duration quickest_lookup_ = Duration::max();
  size_t expected_value_size_min_ = kExpectedValueSizeMin;
  std::optional<size_t> likely_value_size_;
  io::Timer advance_timer_{loop_, [this] { Advance(); }};
  io::Timer gather_timer_{loop_, [this] { Advance(); }};  // Armed while replies are held back.
  io::Deferred advance_{loop_, [this] { Advance(); }};
};

}  // namespace weir::resp
