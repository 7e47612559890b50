#include "control/admin/purge.h"

#include <fmt/format.h>

#include "client/reads/snapshot_id.h"
#include "common/base/check.h"
#include "protocol/wire/operations.h"

namespace weir::control {
namespace {

constexpr Duration kRoundPause = 250ms;
constexpr Duration kTellPeriod = 5s;
// Later purges get higher ids, so that they wait for earlier ones.
constexpr uint64_t kRandomIdBits = (1 << 24) - 1;

}  // namespace

bool RecoveryWatch::Sees(const ClusterState& state, const ClusterView& cluster_view) {
  for (const auto& [bounds, epoch] : state.recovery_orders.epochs()) {
    if (epoch != 0 && !keys_.Intersect({bounds.first, bounds.second}).empty()) return true;
  }
  const bool is_first = !highest_;
  Epoch highest = 0;
  bool all_served = std::ranges::all_of(
      cluster_view.gaps, [&](const Bounds& gap) { return gap.Intersect(keys_).empty(); });
  for (const RangeView& view : cluster_view.ranges) {
    highest = std::max(highest, view.route.epoch);
    if (is_first) highest_ = highest;
    const Bounds keys = view.bounds().Intersect(keys_);
    if (keys.empty()) continue;
    const auto is_reopened = [&](const Route& closed) {
      return RecoveredBetween(closed.epoch, view.route.epoch) &&
             !closed.range.bounds.Intersect(keys).empty();
    };
    if (RecoveredBetween(*highest_, view.route.epoch) || std::ranges::any_of(closed_, is_reopened))
      return true;
    all_served = all_served && view.HasQuorum();
    if (view.HasQuorum()) {
      std::erase_if(closed_, [&](const Route& closed) {
        return closed.range.id == view.id() && closed.range.bounds == view.bounds();
      });
    } else if (is_first) {
      closed_.push_back(view.route);
    }
  }
  if (all_served && highest_) highest_ = std::max(*highest_, highest);
  return false;
}

std::optional<std::string> PurgePatience::Judge(const std::vector<Purge::Wait>& waits,
                                                Instant now) {
  const Instant before = std::exchange(judged_at_, now);
  for (const auto& [cause, working, snapshot] : waits) {
    if (working) continue;
    Tally& tally = tallies_.try_emplace(cause, Tally{.seen_at = now}).first->second;
    if (std::exchange(tally.seen_at, now) == before) tally.length += now - before;
    if (tally.length >= patience_) return cause;
  }
  // A node names one cause at a time, so one that is missing from a few rounds may still be there.
  std::erase_if(tallies_,
                [&](const auto& entry) { return entry.second.seen_at + patience_ < now; });
  return std::nullopt;
}

Purge::Purge(io::Loop& loop, NodeClient& nodes, Bounds keys)
    : loop_(loop),
      nodes_(nodes),
      keys_(std::move(keys)),
      id_((loop.WallTime() ^ (loop.Random() & kRandomIdBits)) | 1) {}

template <class Request, class OnReply>
void Purge::Call(const io::Endpoint& endpoint, const Request& request, std::string subject,
                 const OnReply& on_reply) {
  ++unanswered_;
  nodes_.Call(endpoint, request,
              lifetime_.Guard([this, subject = std::move(subject), on_reply](const auto& result) {
                if (result.ok()) {
                  on_reply(result.reply);
                } else {
                  waits_.push_back({fmt::format("{} ({})", subject,
                                                NodeClient::Explain(result.code, result.detail))});
                }
                OnAnswer();
              }));
}

void Purge::Step(const ClusterState& state, const ClusterView& cluster_view, Done done) {
  if (recovery_watch_.Sees(state, cluster_view)) return done({.recovered = true});
  done_ = std::move(done);
  bounds_.clear();
  unanswered_ = 1;
  AskOwners(cluster_view);
  if (stage_ == Stage::kCleaning) AskMemoryNodes(state, cluster_view);
  OnAnswer();
}

void Purge::End(const ClusterState& state, Done done) {
  done_ = std::move(done);
  unanswered_ = 1;
  for (const auto& [name, member] : state.members) {
    if (stage_ != Stage::kCleaning || member.role != Role::kMemory || member.lost) continue;
    Call(NodeClient::EndpointOf(member), wire::Purge{.id = id_, .ended = true}, name,
         [](const auto& /*reply*/) {});
  }
  OnAnswer();
}

// A range that is split off in the last step has a clean retry table, and needs only a position.
void Purge::AskOwners(const ClusterView& cluster_view) {
  const bool cleaning = stage_ == Stage::kCleaning;
  const uint64_t number_max = stage_ == Stage::kFinding ? UINT64_MAX : cleaning ? 0 : number_;
  const bool forget = stage_ == Stage::kForgetting && loop_.now() >= forget_at_;
  const auto on_reply = [this](const wire::PreparePurge::Reply& reply) {
    const Descriptor& range = reply.range;
    if (stage_ == Stage::kFinding) {
      number_ = std::max<uint64_t>(number_, reply.number);
    } else if (reply.number != 0) {
      waits_.push_back({"writes that returned a value may be sent again, for 30 s", true});
    }
    marks_[range.id] = reply.at;
    if (stage_ == Stage::kCleaning) return;
    bounds_[range.bounds.start] = range.bounds.end;
    answers_[RangeName(range.id)] = range.joined;
  };
  if (!cleaning) marks_.clear();
  for (const RangeView& view : cluster_view.ranges) {
    if (marks_.contains(view.id())) continue;
    const std::string subject = "the range " + Describe(view.bounds()) + " is not served";
    if (view.served == nullptr) {
      waits_.push_back({subject});
      continue;
    }
    Call(NodeClient::EndpointOf(view.route.owner),
         wire::PreparePurge{view.id(), number_max, forget}, subject, on_reply);
  }
}

void Purge::AskMemoryNodes(const ClusterState& state, const ClusterView& cluster_view) {
  wire::Purge request{id_, keys_};
  for (const auto& [range, at] : marks_) request.marks.push_back({range, at});
  for (const auto& [name, member] : state.members) {
    if (member.role != Role::kMemory || member.lost) continue;
    const auto on_reply = [this, node = name](const wire::Purge::Reply& reply) {
      answers_[node] = reply.clean;
      if (reply.clean != 0) return;
      std::string& cause =
          waits_.emplace_back(node + " " + reply.waits_for, reply.working, reply.snapshot).cause;
      if (reply.snapshot == 0) return;
      cause += "; let the open snapshot end, or send: SNAPSHOT CLOSE " +
               client::SnapshotId{reply.snapshot}.Text();
    };
    Call(NodeClient::EndpointOf(member), request, name + " does not answer", on_reply);
  }
  for (const RangeView& view : cluster_view.ranges) {
    for (const std::string& node : view.route.range.replicas) {
      if (!state.members.contains(node))
        waits_.push_back({node + " holds copies, and is not running"});
    }
  }
}

void Purge::OnAnswer() {
  if (--unanswered_ > 0) return;
  if (waits_.empty() && stage_ != Stage::kCleaning && !RangesTile()) {
    waits_.push_back({"some keys have no range"});
  }
  if (!waits_.empty()) answers_.clear();
  const bool repeated = !answers_.empty() && answers_ == last_answers_;
  const bool complete = repeated && stage_ == Stage::kCleaning;
  last_answers_ = std::exchange(answers_, {});
  if (repeated && !complete) EndStage();
  std::ranges::sort(waits_, {},
                    [](const Wait& wait) { return std::tie(wait.working, wait.cause); });
  std::exchange(done_, nullptr)({.complete = complete, .waits = std::exchange(waits_, {})});
}

bool Purge::RangesTile() const {
  std::string_view end;
  for (const auto& [start, its_end] : bounds_) {
    if (start != std::exchange(end, its_end)) return false;
  }
  return !bounds_.empty() && end.empty();
}

void Purge::EndStage() {
  last_answers_.clear();
  forget_at_ = loop_.now() + wire::Write::kHorizonLag;
  stage_ = stage_ == Stage::kFinding && number_ != 0 ? Stage::kForgetting : Stage::kCleaning;
}

absl::Status PurgeKeys(const Access& access, const Bounds& keys, Duration patience, Tell tell) {
  if (keys.empty()) return absl::InvalidArgumentError("END must be above START, or empty");
  if (std::max(keys.start.size(), keys.end.size()) > wire::kBoundSizeMax) {
    return absl::InvalidArgumentError(fmt::format("a key has at most {} bytes", kKeySizeMax));
  }
  Console console(access);
  Purge purge(console.loop(), console.node_client(), keys);
  const auto await = [&](auto begin) {
    std::optional<Purge::Round> round;
    console.loop().RefreshClock();
    begin([&](Purge::Round result) { round = std::move(result); });
    while (!round) console.loop().Turn(1s);
    return *std::move(round);
  };

  PurgePatience waits(patience);
  std::optional<std::string> failure;
  for (Instant told_at = Now(); !failure;) {
    WEIR_TRY(console.Refresh());
    const Purge::Round round = await([&](Purge::Done done) {
      purge.Step(console.state(), console.cluster_view(), std::move(done));
    });
    if (round.complete) break;
    if (round.recovered) {
      failure = "a recovery may have brought deleted keys back, so first delete them again";
    } else if (round.waits.empty()) {
      failure = waits.Judge({{"the ranges keep changing"}}, Now());
    } else {
      failure = waits.Judge(round.waits, Now());
      if (Now() >= told_at + kTellPeriod) {
        told_at = Now();
        tell("Waiting: " + round.waits.front().cause);
      }
      console.Pause(kRoundPause);
    }
  }
  await([&](Purge::Done done) { purge.End(console.state(), std::move(done)); });
  if (failure) {
    return absl::UnavailableError("the purge is not complete, and must be run again: " + *failure);
  }
  tell(fmt::format("Purged the keys {}.", Describe(keys)));
  for (const auto& [name, member] : console.state().members) {
    if (member.role != Role::kMemory || !member.lost) continue;
    tell(
        name +
        " is declared lost, so its disks were left out. Erase them, or purge again if it returns.");
  }
  return absl::OkStatus();
}

}  // namespace weir::control
