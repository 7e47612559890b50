// A load generator. In each tick it sends every share one message of each kind of request, and
// counts that message's wait as that of its oldest request: with the whole tick.

#include <cmath>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>

#include "in_order.h"
#include "loop.h"

namespace weir::wire_model {
namespace {

constexpr double kWarmUpMs = 1000;
constexpr int kLateMs = 50;
// Beyond about 300 ms of requests to one share, further ones are refused, and count as late.
constexpr size_t kCallCountMax = 300;
// To hear from no owner at all for this long is a stall of the client's own machine.
constexpr double kOwnStallMs = 10;

class Client {
 public:
  Client(const Settings& settings, int index)
      : settings_(settings),
        index_(index),
        loop_(settings),
        due_ms_(settings.start_ms() + settings.tick_ms * std::fmod(index * 0.618, 1)) {
    for (const std::string& owner : settings.owners) {
      owners_.push_back(&loop_.Dial(owner));
      owners_.back()->Send({.kind = Kind::kHello, .sender = index});
    }
    loop_.on_message = [this](Link& /*link*/, const Message& message, std::string_view /*body*/) {
      OnMessage(message);
    };
    loop_.before_sending = [this] {
      for (Share& share : shares_) {
        if (std::exchange(share.moved, false)) Resend(share, share.epoch);
      }
      for (; due_ms_ <= NowMs() && due_ms_ < settings_.end_ms(); due_ms_ += settings_.tick_ms) {
        Issue();
      }
      for (Share& share : shares_) Hedge(share);
    };
  }

  void Run() {
    while (NowMs() < settings_.exit_ms()) {
      loop_.Turn(due_ms_ < settings_.end_ms() ? due_ms_ - NowMs() : 1);
    }
    int unanswered = 0;
    for (const Share& share : shares_) {
      unanswered += share.calls.size();
      for (const auto& [number, call] : share.calls) Record(call, 0);
    }
    nlohmann::json in_order = nlohmann::json::object();
    for (const int count : settings_.connections)
      in_order[std::to_string(count)] = in_order_.WaitsOfWrites(count, settings_.tick_ms);
    std::cout
        << nlohmann::json{{"writes", waits_[0]},         {"updates", waits_[1]},
                          {"lookups", waits_[2]},        {"late_anyway", late_anyway_},
                          {"stalled_ms", stalled_ms_},   {"resent", resent_},
                          {"late_resent", late_resent_}, {"late_committing", late_committing_},
                          {"unanswered", unanswered},    {"in_order", in_order}}
        << '\n';
  }

 private:
  struct Call {
    Message request;  // With the epoch that it was last sent to.
    double due_ms;
    double stalled_ms;   // The client's total, when it was due.
    double sent_ms = 0;  // By Clock().
    bool resent = false;
  };
  struct Share {
    int epoch = 0;
    bool hedged = false;  // In this epoch.
    bool moved = false;   // In this turn.
    double moved_ms = 0;
    std::map<int64_t, Call> calls;
  };

  // It stops while the client hears nothing, so that the client's own stalls start no hedges.
  double Clock() const { return heard_ms_ - stalled_ms_; }

  void OnMessage(const Message& message) {
    const double now = NowMs();
    if (now - heard_ms_ > kOwnStallMs && now < settings_.end_ms()) stalled_ms_ += now - heard_ms_;
    heard_ms_ = now;
    Share& share = shares_[message.share];
    if (message.kind != Kind::kMoved) {
      if (const auto call = share.calls.extract(message.number))
        Record(call.mapped(), message.clock_ms);
    } else if (message.epoch > share.epoch) {
      share.epoch = message.epoch;
      share.hedged = false;
      share.moved_ms = now;
      share.moved = true;
    }
  }

  void Issue() {
    for (int id = 0; id < settings_.share_count(); ++id) {
      owed_ += settings_.rate * settings_.tick_ms / 1000 / settings_.share_count();
      const int count = std::max(1.0, owed_);
      owed_ -= count;
      for (const Kind kind : {Kind::kWrite, Kind::kUpdate, Kind::kLookup}) {
        const Message request{.kind = kind,
                              .share = id,
                              .sender = index_,
                              .count = kind == Kind::kUpdate ? 1 : count,
                              .number = ++last_number_};
        // What was due during a stall is charged only the rest of it.
        const double stalled = stalled_ms_ - std::max(0.0, heard_ms_ - due_ms_);
        const Call call{request, due_ms_, stalled};
        if (shares_[id].calls.size() >= kCallCountMax) {
          Record(call, 0, /*refused=*/true);
        } else {
          Send(shares_[id].calls[last_number_] = call, shares_[id].epoch);
        }
      }
    }
  }

  void Send(Call& call, int epoch) {
    call.request.epoch = epoch;
    call.sent_ms = Clock();
    const int each = call.request.kind == Kind::kLookup ? kKeyBytes : kWriteBytes;
    owners_[settings_.Holder(call.request.share, epoch)]->Send(call.request,
                                                               call.request.count * each);
  }

  void SendAgain(Call& call, int epoch) {
    call.resent = true;
    resent_ += call.request.kind == Kind::kWrite;
    Send(call, epoch);
  }

  // Oldest first, which keeps pipelined writes in order.
  void Resend(Share& share, int epoch) {
    for (auto& [number, call] : share.calls) {
      if (call.request.epoch >= epoch) continue;
      SendAgain(call, epoch);
    }
  }

  void Hedge(Share& share) {
    const bool second_path = settings_.design == Design::kSecondPath;
    if (share.hedged || (settings_.design != Design::kHedge && !second_path)) return;
    if (NowMs() - share.moved_ms < settings_.hold_ms) return;
    for (auto& [number, call] : share.calls) {
      if (call.request.epoch == kUnfenced) continue;
      if (Clock() - call.sent_ms < settings_.patience_ms) return;
      if (second_path) {
        SendAgain(call, kUnfenced);
      } else if (call.request.kind == Kind::kWrite) {
        share.hedged = true;
        return Resend(share, share.epoch + 1);
      }
    }
  }

  void Record(const Call& call, double commit_ms, bool refused = false) {
    if (call.due_ms < settings_.start_ms() + kWarmUpMs) return;
    const double wait = NowMs() - call.due_ms + settings_.tick_ms + (refused ? kLateMs : 0);
    ++waits_[static_cast<int>(call.request.kind)][static_cast<int>(wait)];
    if (call.request.kind != Kind::kUpdate) {
      // Each write brings half a delete, which is a command of its own.
      const bool is_write = call.request.kind == Kind::kWrite;
      const int count = call.request.count;
      in_order_.Add({.due_ms = call.due_ms,
                     .answered_ms = call.due_ms + wait - settings_.tick_ms,
                     .count = is_write ? count + count / 2 : count,
                     .is_write = is_write});
    }
    if (call.request.kind != Kind::kWrite || wait - (stalled_ms_ - call.stalled_ms) < kLateMs)
      return;
    ++late_anyway_;
    late_resent_ += call.resent;
    late_committing_ += !call.resent && commit_ms > wait / 2;
  }

  const Settings& settings_;
  const int index_;
  Loop loop_;
  std::vector<Link*> owners_;
  std::vector<Share> shares_ = std::vector<Share>(settings_.share_count());
  double due_ms_;
  double owed_ = 0;
  int64_t last_number_ = 0;
  double heard_ms_ = settings_.start_ms();
  double stalled_ms_ = 0;
  std::array<std::map<int, int>, kRequestKinds> waits_;  // Counts, by whole milliseconds.
  int late_anyway_ = 0;      // Writes that are late even without the client's own stalls.
  int late_resent_ = 0;      // Those of them that were sent twice.
  int late_committing_ = 0;  // Those of the rest that waited mostly for replicas.
  int resent_ = 0;
  InOrder in_order_;
};

}  // namespace

void RunClient(const Settings& settings, int index) { Client(settings, index).Run(); }

}  // namespace weir::wire_model
