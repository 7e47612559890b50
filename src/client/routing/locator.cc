#include "client/routing/locator.h"

#include <fmt/core.h>

#include "client/routing/backoff.h"
#include "common/base/counter.h"

namespace weir::client {
namespace {

// How long a round waits for an answer before the next node is asked as well.
constexpr Duration kAnswerWait = 5ms;
// After so long without a round, the next one belongs to a new search.
constexpr Duration kSearchOver = 4 * kBackoffMax;
constexpr size_t kWidthMax = 64;

Counter probes("weir_client_probes_total", "Questions about who owns a key.");

}  // namespace

Locator::Locator(io::Loop& loop, const std::vector<std::string>& seeds,
                 absl::AnyInvocable<void(Instant)> wake)
    : loop_(loop), wake_(std::move(wake)) {
  for (const std::string& address : seeds) links_.To(address, 0);
}

void Locator::AddNodes(const std::vector<RunningNode>& nodes) {
  for (const RunningNode& node : nodes) links_.To(node.address, 0);
}

Path& Locator::PathOf(std::string_view key) {
  if (!edges_) {
    if (++uses_without_edges_ <= routes_.edge_count()) return FindPath(key);
    edges_.emplace(routes_.Edges());
    ranked_paths_.assign(routes_.edge_count() + 1, nullptr);
    targets_.assign(ranked_paths_.size(), {});
  }
  Path*& path = ranked_paths_[edges_->Rank(key)];
  if (path == nullptr) path = &FindPath(key);
  return *path;
}

Target Locator::QuickTarget(std::string_view key) {
  if (!edges_) return {};
  Target& target = targets_[edges_->Rank(key)];
  if (target.link == nullptr) {
    if (const Path& path = PathOf(key); path.open()) target = {path.link(), path.range()};
  }
  return target.link != nullptr && !target.link->down() ? target : Target{};
}

void Locator::ForgetEdges() {
  edges_.reset();
  uses_without_edges_ = 0;
}

Path& Locator::FindPath(std::string_view key) {
  const RouteMap::Entry& route = routes_.Find(key);
  std::shared_ptr<Path>& path = paths_[route.get()];
  if (path == nullptr) {
    path = std::make_shared<Path>(
        route, route ? &links_.To(route->owner.address, route->owner.lane) : nullptr);
    path->turn_ = static_cast<uint32_t>(loop_.Random());
  }
  return *path;
}

void Locator::Learn(const Route& route) {
  links_.To(route.owner.address, route.owner.lane).Revive();
  ForgetEdges();
  routes_.Learn(route);
  if (paths_.size() > 2 * paths_in_use_) {
    absl::erase_if(paths_, [](const auto& entry) { return entry.second->route_.use_count() == 1; });
    paths_in_use_ = paths_.size();
  }
  wake_(loop_.now());
}

void Locator::HearOf(const wire::AwaitMoves::Move& move) {
  const RouteMap::Entry known = routes_.Find(move.route.range.bounds.start);
  if (known && (*known == move.route || known->epoch > move.route.epoch)) return;
  if (known && move.tentative) links_.To(known->owner.address, known->owner.lane).Distrust();
  Learn(move.route);
}

void Locator::Refused(std::string_view key, const Link& by, std::string_view detail) {
  TakeHint(key, by, detail);
  Path& path = PathOf(key);
  if (path.link_ == &by && !std::exchange(path.refused_, true)) ForgetEdges();
}

void Locator::TakeHint(std::string_view key, const Link& from, std::string_view detail) {
  std::optional<Route> hint;
  if (!Decode(detail, hint) || !hint || !hint->range.bounds.Contains(key)) return;
  Path& path = PathOf(key);
  if (path.route_ == nullptr || hint->epoch > path.route_->epoch) return Learn(*hint);
  Link& named = links_.To(hint->owner.address, hint->owner.lane);
  if (&named != &from && &named != path.link_) path.hinted_ = &named;
}

void Locator::Confirm(std::string_view key, Route route) {
  if (!route.range.bounds.Contains(key)) return;
  Path& path = PathOf(key);
  if (path.route_) route.epoch = std::max(route.epoch, path.route_->epoch);
  if (path.route_ == nullptr || *path.route_ != route) return Learn(route);
  if (std::exchange(path.refused_, false)) wake_(loop_.now());
}

void Locator::Want(Path& path, std::string_view key) {
  if (loop_.now() < path.next_round_) return wake_(path.next_round_);
  if (path.wanted_count_++ == 0) {
    due_.push_back(path.shared_from_this());
    path.width_ = std::exchange(path.found_, false) ? std::min(4 * path.width_, kWidthMax) : 1;
  }
  if (path.sample_.size() < path.width_) {
    path.sample_.emplace_back(key);
  } else if (const size_t place = loop_.Random() % path.wanted_count_; place < path.width_) {
    path.sample_[place] = key;
  }
}

void Locator::Search() {
  for (const std::shared_ptr<Path>& path : due_) StartRound(*path);
  due_.clear();
}

void Locator::StartRound(Path& path) {
  const Instant now = loop_.now();
  if (now - std::exchange(path.last_round_, now) > kSearchOver) path.search_began_ = now;
  Link* const hinted = std::exchange(path.hinted_, nullptr);
  Link* const other = NextToAsk(path);
  Duration wait = Backoff(now - path.search_began_);
  for (Link* link : {path.link_, hinted, other == hinted ? nullptr : other}) {
    for (const std::string& key : path.sample_) {
      if (link == nullptr || !link->MayProbe()) break;
      Probe(path, *link, key);
      wait = std::max(wait, kAnswerWait);
    }
  }
  path.sample_.clear();
  path.wanted_count_ = 0;
  path.next_round_ = now + wait;
  wake_(path.next_round_);
}

// The next node in turn, apart from the route's own.
Link* Locator::NextToAsk(Path& path) {
  const std::vector<Link*>& nodes = links_.nodes();
  for (size_t tried = 0; tried < nodes.size(); ++tried) {
    Link* node = nodes[path.turn_++ % nodes.size()];
    const bool is_own = path.link_ != nullptr && node->address() == path.link_->address();
    if (node != path.link_ && node->MayProbe() && (!is_own || nodes.size() == 1)) return node;
  }
  return nullptr;
}

void Locator::Probe(Path& path, Link& link, const std::string& key) {
  probes.Add();
  link.BeginProbe();
  link.caller().Call(wire::Hold{.key = key, .route_only = true},
                     [this, path = path.shared_from_this(), &link, key](const auto& result) {
                       link.EndProbe();
                       OnProbed(*path, link, key, result);
                     });
}

void Locator::OnProbed(Path& path, Link& link, std::string_view key,
                       const rpc::Result<wire::Hold::Reply>& result) {
  const Instant now = loop_.now();
  const bool was_down = link.down();
  link.Note(result.code);
  if (was_down && !link.down()) wake_(now);
  preconnector_.Watch();

  if (result.ok()) {
    Confirm(key, result.reply.route);
  } else if (result.code == rpc::Code::kElsewhere) {
    obstacle_ = fmt::format("{} does not own it", link.address());
    Refused(key, link, result.detail);
  } else if (link.denied() && (path.link_ == nullptr || path.link_ == &link) &&
             OthersAreDown(link)) {
    denial_ = result.detail;
    path.denied_until_ = now + kSearchOver;
    wake_(now);
  } else {
    obstacle_ = result.detail;
    // It does own the key, and each operation should hear its answer without waiting.
    if (result.code == rpc::Code::kBusy && path.link_ == &link) path.refused_ = false;
  }

  const bool found = routes_.Find(key) != path.route_;
  path.found_ |= found;
  // The path's other keys begin a new search. A wide read may go through thousands, one by one.
  if (found) path.search_began_ = now;
  path.next_round_ =
      std::min(path.next_round_, now + (found ? 0ns : Backoff(now - path.search_began_)));
  wake_(path.next_round_);
}

// While another node may admit the client, the fault may be this node's, and not the caller's.
bool Locator::OthersAreDown(const Link& link) const {
  return std::ranges::all_of(links_.nodes(), [&](const Link* node) {
    return node->down() || node->address() == link.address();
  });
}

void Locator::Distrust(const std::string& address) {
  for (auto& [lane_id, link] : links_.all()) {
    if (link.address() == address) link.Distrust();
  }
}

bool Locator::Watch(Duration elapsed) {
  bool any_suspect = false;
  for (auto& [lane_id, link] : links_.all()) {
    link.Watch(elapsed);
    any_suspect |= link.suspect();
  }
  move_listener_.Watch();
  preconnector_.Watch();
  return any_suspect;
}

}  // namespace weir::client
