#pragma once

#include <map>

#include "client/routing/line.h"

namespace weir::client {

struct InFlight;

// The line to one lane, and what is known of that lane's health.
class Link {
 public:
  Link(io::Loop& loop, const io::Endpoint& endpoint)
      : loop_(loop), line_(loop, endpoint, [this] { down_ = false; }) {}

  Line& line() { return line_; }
  rpc::Caller& caller() { return line_.caller(); }
  const std::string& address() const { return line_.caller().endpoint().address; }

  // Must be told how each call ended.
  void Note(rpc::Code code) {
    if (!rpc::IsReply(code)) return MarkDown();
    down_ = false;
  }
  void Abandon(rpc::Caller::CallId call);
  // Called every few milliseconds while anything is in flight. Resets a connection that has been
  // silent for seconds, which runs its calls' callbacks.
  void Watch(Duration elapsed);

  // Connects ahead of need, unless there is a connection.
  void Connect();
  // Its connection has ended, and none has been asked for since.
  bool lapsed() const { return !line_.caller().open() && !close_reason().ok(); }

  // Others have heard from the lane. If this connection has long been silent, it may be stuck in
  // TCP's back-off, and the next Watch() resets it.
  void Revive() {
    if (silence_ >= kSilenceStuck) silence_ = kSilenceMax;
  }

  // The last call got no answer. Only probes may be sent until one does.
  bool down() const { return down_; }
  // Its node has lost a range without noticing, and so may have lost them all.
  void Distrust() { distrusted_until_ = loop_.now() + kDistrustTime; }
  // A successor may have taken over: it has long owed an answer, or is distrusted.
  bool suspect() const {
    return (silence_ >= kSilenceSuspect && line_.answer_count() == answer_count_) ||
           loop_.now() < distrusted_until_;
  }
  // A large reply is arriving, or lately was. Others may be on their way behind it.
  bool carries_bulk() const { return loop_.now() < carries_bulk_until_; }
  const absl::Status& close_reason() const { return line_.caller().close_reason(); }
  // The node turned this client's credentials down.
  bool denied() const { return down_ && absl::IsUnauthenticated(close_reason()); }

  // A lane that is down or suspect gets one probe at a time, however many searches want it.
  bool MayProbe() const {
    return (!down_ && !suspect()) || (probe_count_ == 0 && loop_.now() >= retry_at_);
  }
  void BeginProbe() { ++probe_count_; }
  void EndProbe() { --probe_count_; }

  InFlight* in_flight = nullptr;  // The dispatcher's, once it has sent anything here.

 private:
  // Counted from the first Watch() after the call, so the true silence is a little longer.
  static constexpr Duration kSilenceSuspect = 12ms;
  static constexpr Duration kSilenceStuck = 200ms;
  static constexpr Duration kSilenceMax = 3s;
  static constexpr Duration kDistrustTime = 50ms;

  void MarkDown();
  // Whether more of a large reply has come since the last Watch().
  bool NoteBulk();

  bool down_ = false;
  io::Loop& loop_;
  Line line_;
  bool owes_abandoned_ = false;
  bool owed_ = false;          // At the last Watch().
  uint64_t answer_count_ = 0;  // At the last Watch().
  // The connection's, likewise, and its received size when that count last changed.
  uint64_t reply_count_ = 0;
  uint64_t received_size_ = 0;
  uint64_t whole_size_ = 0;
  Instant carries_bulk_until_;
  Duration silence_{};
  Instant down_since_;
  Instant retry_at_;
  Instant distrusted_until_;
  size_t probe_count_ = 0;
};

// One for each lane ever heard of. None is removed, so pointers to them stay valid.
class Links {
 public:
  explicit Links(io::Loop& loop) : loop_(loop) {}

  Link& To(const std::string& address, uint32_t lane);
  auto& all() { return links_; }
  // One link for each address.
  const std::vector<Link*>& nodes() const { return nodes_; }

 private:
  io::Loop& loop_;
  std::map<std::pair<std::string, uint32_t>, Link> links_;
  std::vector<Link*> nodes_;
};

}  // namespace weir::client
