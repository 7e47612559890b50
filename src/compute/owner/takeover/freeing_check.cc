#include "compute/owner/takeover/freeing_check.h"

#include "protocol/wire/replica_calls.h"

namespace weir::owner {
namespace {

constexpr Duration kOwnerPatience = 2s;
constexpr Duration kPauseMin = 5ms;
constexpr Duration kPauseMax = 1s;
// After so long without any reading, all files are read again.
constexpr Duration kVerifiedFor = 10s;
// While more are under way, the end of one is not worth a new verdict.
constexpr size_t kFewReads = 16;

}  // namespace

FreeingCheck::FreeingCheck(Lane& lane, quorum::Purpose purpose, Bounds keys, Task on_news,
                           std::string holder)
    : lane_(lane),
      purpose_(purpose),
      holder_(std::move(holder)),
      keys_(std::move(keys)),
      pause_(kPauseMin),
      next_survey_(lane.loop, [this] { Survey(); }),
      owner_patience_(lane.loop, [this] { ListCopies(); }),
      news_(lane.loop, std::move(on_news)) {
  next_survey_.After(0s);
}

void FreeingCheck::Hurry() {
  if (surveyed_) next_survey_.Within(0s);
}

void FreeingCheck::Survey() {
  search_.reset();
  news_.Cancel();
  confirming_.Renew();
  confirmed_.clear();
  copies_.clear();
  surveyed_ = false;
  if (!reading() && lane_.loop.now() > last_read_at_ + kVerifiedFor) verified_.clear();
  counted_ = verified_;
  purpose_ == quorum::Purpose::kLeftOver ? Confirm(keys_.start) : ListCopies();
}

void FreeingCheck::Confirm(const std::string& key) {
  const std::optional<Route> route = lane_.directory.Find(key);
  if (!route) return ListCopies();
  owner_patience_.After(kOwnerPatience);
  const LaneId& lane_id = route->owner;
  const io::Endpoint endpoint{lane_id.address, io::Service::kOwner, lane_id.lane, lane_id.node};
  owners_.try_emplace({lane_id.node, lane_id.lane}, lane_.loop, endpoint)
      .first->second.Call(wire::Confirm{key}, confirming_.Guard([this, key](const auto& result) {
        OnConfirmed(key, result);
      }));
}

void FreeingCheck::OnConfirmed(const std::string& key, const rpc::Result<Route>& result) {
  const Bounds& bounds = result.reply.range.bounds;
  // A join may have come between two answers.
  if (!result.ok() || !bounds.Contains(key) || (!confirmed_.empty() && bounds.start != key)) {
    return ListCopies();
  }
  if (confirmed_.empty()) news_.Within(0s);
  confirmed_.push_back(result.reply);
  bounds.EndsBefore(keys_.end) ? Confirm(std::string(bounds.end)) : ListCopies();
}

void FreeingCheck::ListCopies() {
  owner_patience_.Cancel();
  confirming_.Renew();
  const auto visit = [this](const std::string& node, const wire::ReplicaSummary& copy) {
    if (copy.route.range.bounds.Intersect(keys_).empty()) return;
    copies_.push_back({node, copy});
    news_.Within(0s);
  };
  const auto done = [this](const std::set<std::string>& /*missing*/) {
    surveyed_ = true;
    news_.After(0s);
    next_survey_.After(pause_);
    pause_ = std::min(2 * pause_, kPauseMax);
  };
  if (holder_.empty()) {
    search_.emplace(lane_, keys_, std::vector<std::string>(), visit, done);
  } else {
    std::set<std::string> nodes = {holder_};
    for (const Route& route : confirmed_) {
      nodes.insert(route.range.replicas.begin(), route.range.replicas.end());
    }
    search_.emplace(lane_, std::move(nodes), keys_, visit, done);
  }
  owners_.clear();
}

bool FreeingCheck::Allows(const quorum::Freeing& freeing, bool urgent) {
  if (keys_.EndsBefore(freeing.keys.end)) keys_.end = freeing.keys.end;
  const std::vector<quorum::CopyPart> later = freeing.LaterParts(copies_, confirmed_);
  if (!freeing.IsCoveredBy(later)) return false;
  const auto covered_by = [&](const std::set<quorum::CopyPart>& read) {
    std::vector<quorum::CopyPart> sound = later;
    std::erase_if(sound, [&](const quorum::CopyPart& part) { return !read.contains(part); });
    return freeing.IsCoveredBy(sound);
  };
  if (covered_by(counted_)) return true;
  if (covered_by(verified_)) {
    next_survey_.Within(0s);
    return false;
  }
  for (const quorum::CopyPart& part : later) {
    if (!asked_.contains(part) && !verified_.contains(part)) Verify(part, urgent);
  }
  return false;
}

void FreeingCheck::Verify(const quorum::CopyPart& part, bool urgent) {
  asked_.insert(part);
  lane_.PeerNamed(part.node).calls().Call(
      wire::Verify{part.range, part.keys, urgent},
      lifetime_.Guard([this, part](const rpc::Result<rpc::Done>& result) {
        asked_.erase(part);
        last_read_at_ = lane_.loop.now();
        if (!result.ok()) return;
        verified_.insert(part);
        if (asked_.size() <= kFewReads) news_.Within(0s);
      }));
}

}  // namespace weir::owner
