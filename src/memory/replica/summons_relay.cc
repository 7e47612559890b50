#include "memory/replica/summons_relay.h"

#include "protocol/wire/summons_calls.h"

namespace weir::replica {
namespace {

// Kept for one lane, which may never return.
constexpr size_t kSummonsCountMax = 16;

}  // namespace

void SummonsRelay::ServeOn(io::Loop& loop, rpc::Server& server) {
  const auto answer_to = [&loop, &server](rpc::ReplyTo to) -> Answer {
    return [&loop, &server, to](bool succeeded) {
      loop.Post([&server, to, succeeded] {
        succeeded ? server.Reply(to, rpc::Done{}) : server.Fail(to, rpc::Code::kRetry);
      });
    };
  };
  server.Handle<wire::Attend>([this, answer_to](rpc::ReplyTo to, const wire::Attend& request) {
    Attend(request.lane_id, answer_to(to));
  });
  server.Handle<wire::Summon>([this, answer_to](rpc::ReplyTo to, const wire::Summon& request) {
    Summon(request.lane_id, answer_to(to));
  });
}

void SummonsRelay::Attend(const LaneId& lane_id, Answer answer) {
  std::unique_lock lock(mutex_);
  Calls earlier = std::exchange(lanes_[{lane_id.node, lane_id.lane}], {std::move(answer)});
  lock.unlock();
  if (earlier.attendance) earlier.attendance(false);
  for (Answer& summons : earlier.summonses) summons(true);
}

void SummonsRelay::Summon(const LaneId& lane_id, Answer answer) {
  std::unique_lock lock(mutex_);
  Calls& calls = lanes_[{lane_id.node, lane_id.lane}];
  Answer attendance = std::exchange(calls.attendance, nullptr);
  Answer oldest;
  calls.summonses.push_back(std::move(answer));
  if (calls.summonses.size() > kSummonsCountMax) {
    oldest = std::move(calls.summonses.front());
    calls.summonses.pop_front();
  }
  lock.unlock();
  if (attendance) attendance(true);
  if (oldest) oldest(false);
}

}  // namespace weir::replica
