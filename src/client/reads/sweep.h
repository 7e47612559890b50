#pragma once

#include <deque>
#include <map>

#include "client/reads/snapshot.h"

namespace weir::client {

// Makes a call on every range of some intervals, whose reply names the range's bounds. The ranges
// that the routes show are asked side by side, and the others as they come to light. A lane gets
// only so many calls at a time that its writes do not wait long behind them.
template <class Request>
class Sweep {
 public:
  // Gets each reply, with the keys that it is for.
  using Visit = absl::AnyInvocable<void(const Bounds&, const typename Request::Reply&)>;

  // `on_done` runs when all are answered. It may destroy the sweep, or use it again.
  Sweep(Reads& reads, Task on_done, Visit visit = nullptr)
      : reads_(reads), on_done_(std::move(on_done)), visit_(std::move(visit)) {}

  // Requires an interval that is not empty.
  void Cover(Bounds rest, const Request& request) {
    while (true) {
      const RouteMap::Entry& route = reads_.locator().routes().Find(LeadingKey(rest, false));
      const Bounds piece = route ? rest.Intersect(route->range.bounds) : rest;
      Queue& queue = queues_[route ? LaneKey(route->owner.node, route->owner.lane) : LaneKey()];
      ++unanswered_count_;
      queue.waiting.emplace_back(piece, request);
      AskNext(queue);
      if (piece.end == rest.end) return;
      rest.start = piece.end;
    }
  }
  void Reset() { code_ = rpc::Code::kOk; }

  // Of the first call that failed. Its range's keys, and perhaps some after them, were left out.
  rpc::Code code() const { return code_; }
  Status status() const { return ToStatus(code_, detail_); }
  // Whether any reply said so.
  bool found() const { return found_; }

 private:
  static constexpr size_t kCallsPerLaneMax = 128;

  using LaneKey = std::pair<std::string, uint32_t>;

  struct Queue {
    size_t asked_count = 0;
    std::deque<std::pair<Bounds, Request>> waiting;
  };

  void AskNext(Queue& queue) {
    if (queue.waiting.empty() || queue.asked_count == kCallsPerLaneMax) return;
    ++queue.asked_count;
    Ask(queue, queue.waiting.front().first, queue.waiting.front().second);
    queue.waiting.pop_front();
  }

  void Ask(Queue& queue, const Bounds& piece, Request request) {
    if constexpr (requires { request.interval; }) request.interval = piece;
    reads_.Ask(LeadingKey(piece, false), request,
               [this, &queue, piece, request](const auto& result, Link* /*link*/) {
                 --queue.asked_count;
                 AskNext(queue);
                 if (result.ok()) {
                   OnReply(piece, request, result.reply);
                 } else if (code_ == rpc::Code::kOk) {
                   code_ = result.code;
                   detail_ = result.detail;
                 }
                 if (--unanswered_count_ == 0) on_done_();
               });
  }

  void OnReply(const Bounds& piece, const Request& request, const Request::Reply& reply) {
    if constexpr (requires { reply.found; }) found_ |= reply.found;
    if (visit_) visit_(piece.Intersect(reply.bounds), reply);
    const Bounds rest{reply.bounds.end, piece.end};
    if (rest.start > piece.start && !rest.empty()) Cover(rest, request);
  }

  Reads& reads_;
  Task on_done_;
  Visit visit_;
  std::map<LaneKey, Queue> queues_;
  size_t unanswered_count_ = 0;  // With those that wait.
  rpc::Code code_ = rpc::Code::kOk;
  std::string detail_;
  bool found_ = false;
};

}  // namespace weir::client
