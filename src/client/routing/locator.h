#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/routing/link.h"
#include "client/routing/move_listener.h"
#include "client/routing/preconnector.h"
#include "protocol/topology/key_ranks.h"
#include "protocol/topology/route_map.h"
#include "protocol/wire/owner_calls.h"

namespace weir::client {

// Where to send a call, and for which range.
struct Target {
  Link* link = nullptr;
  RangeId range = 0;
};

// The way to the keys that share one cached route, or that have none.
class Path : public std::enable_shared_from_this<Path> {
 public:
  Path(RouteMap::Entry route, Link* link)
      : route_(std::move(route)), link_(link), refused_(link == nullptr) {}

  // Null if no route is known.
  Link* link() const { return link_; }
  // Requires a link.
  RangeId range() const { return route_->range.id; }
  // Whether operations may be sent. If not, they wait for a search.
  bool open() const { return !refused_ && !link_->down(); }

 private:
  friend class Locator;

  RouteMap::Entry route_;
  Link* link_;
  bool refused_;

  // The search for a better route, which goes in rounds.
  Link* hinted_ = nullptr;  // Named by a hint too old to replace the route.
  Instant search_began_;
  Instant last_round_;
  Instant next_round_;
  Instant denied_until_;
  size_t turn_ = 0;
  // One route may hide many ranges, so rounds ask about more keys while they are finding some.
  size_t width_ = 1;
  bool found_ = false;
  // The next round's keys: a uniform sample of the `wanted_count_` that were wanted.
  std::vector<std::string> sample_;
  size_t wanted_count_ = 0;
};

// Finds the owners of keys. Operations never look for an owner themselves: they wait, and one
// search for each path sends probes (a Hold without freeze) on behalf of them all.
//
// A hint replaces a route only if its epoch is higher, so hints cannot lead in circles. An owner's
// own word replaces any route, so a dead route with a high epoch cannot stick.
class Locator {
 public:
  // `wake` asks for the waiting operations to be looked at again, no later than the given time.
  Locator(io::Loop& loop, const std::vector<std::string>& seeds,
          absl::AnyInvocable<void(Instant)> wake);

  // Searches ask these too from now on.
  void AddNodes(const std::vector<RunningNode>& nodes);

  MoveListener& move_listener() { return move_listener_; }
  uint32_t level() const { return preconnector_.level(); }
  const RouteMap& routes() const { return routes_; }
  // The reference lasts until the next route is learnt.
  Path& PathOf(std::string_view key);
  // That of an open path, without a look at the path. It may have no link even so.
  Target QuickTarget(std::string_view key);

  // Takes in a kElsewhere.
  void Refused(std::string_view key, const Link& by, std::string_view detail);
  // Takes in the route with which the key's owner answered a Hold.
  void Confirm(std::string_view key, Route route);

  // Says that an operation waits for a better route. Search() must follow in the same turn.
  void Want(Path& path, std::string_view key);
  // Sends the probes that are due.
  void Search();

  // For all lanes of a node.
  void Distrust(const std::string& address);
  // Watches every link, and returns whether one is suspect.
  bool Watch(Duration elapsed);

  // Whether a search on this path has just been stopped by wrong credentials.
  bool Denied(const Path& path) const { return loop_.now() < path.denied_until_; }
  const std::string& denial() const { return denial_; }
  // Why the last fruitless probe failed, for people.
  const std::string& obstacle() const { return obstacle_; }

 private:
  Path& FindPath(std::string_view key);
  void ForgetEdges();
  void Learn(const Route& route);
  void HearOf(const wire::AwaitMoves::Move& move);
  void TakeHint(std::string_view key, const Link& from, std::string_view detail);
  void StartRound(Path& path);
  Link* NextToAsk(Path& path);
  bool OthersAreDown(const Link& link) const;
  void Probe(Path& path, Link& link, const std::string& key);
  void OnProbed(Path& path, Link& link, std::string_view key,
                const rpc::Result<wire::Hold::Reply>& result);

  io::Loop& loop_;
  absl::AnyInvocable<void(Instant)> wake_;
  Links links_{loop_};
  Preconnector preconnector_{loop_, links_};
  MoveListener move_listener_{loop_, links_, [this](const auto& move) { HearOf(move); }};
  RouteMap routes_;
  absl::flat_hash_map<const Route*, std::shared_ptr<Path>> paths_;
  size_t paths_in_use_ = 0;  // When unused ones were last dropped.
  // A quicker way from keys to paths, made once the routes have been used enough to pay for it.
  std::optional<KeyRanks> edges_;
  // Both by rank, and filled in when needed. A refused path has no target.
  std::vector<Path*> ranked_paths_;
  std::vector<Target> targets_;
  size_t uses_without_edges_ = 0;
  std::vector<std::shared_ptr<Path>> due_;
  std::string denial_;
  std::string obstacle_ = "no node answered";
};

}  // namespace weir::client
