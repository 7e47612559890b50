#pragma once

#include <array>
#include <map>

#include "testing/sim/actors/front_end.h"
#include "testing/sim/checks/recorder.h"
#include "testing/sim/world/nodes.h"

namespace weir::sim {

// Anyone writes the shared groups, in every way, and adds to the tally that some have. Between them
// lie the chain keys, each of which one client alone overwrites, so that snapshots can be judged
// against a known order. A transaction keeps to one linked set of shared groups, or to one client's
// chain keys, since the search for an order grows with the calls that overlap.
struct KeySpace {
  KeySpace(const Settings& settings, Chance& chance);

  // Any of the shared groups that are linked to this one, which must be an element of those.
  const std::vector<KeyId>& PickLinked(const std::vector<KeyId>& group, Chance& chance) const;

  std::vector<std::string> keys;
  std::vector<std::vector<KeyId>> shared_groups;
  std::vector<KeyId> chain_keys;
  std::map<KeyId, KeyId> tallies;               // By the group's first key.
  std::map<KeyId, std::vector<KeyId>> wallets;  // Likewise.
  size_t linked_set_count = 0;
  // In half of the runs each, so that the others take the paths of ranges without them.
  bool has_deadlines = false;
  bool has_clears = false;
};

// The real client, making random calls in bursts. Every other one holds a lease, unless clocks
// run at such different speeds that a lease would be lost all the time. Such a client gives
// up each write that is not done when it is due.
class Client final : public Node {
 public:
  Client(Network& network, const Settings& settings, const KeySpace& space, Recorder& recorder,
         uint32_t index);

  // Starts it as a new client. The calls that the old one had open stay unknown.
  void Restart();
  // It makes a burst of calls now, so that a fault has something to hit.
  void Stir();
  // It makes this many more calls, one `pause` apart on average.
  void Allow(size_t call_count, Duration pause);
  // Reads every key by itself, all of them in one scan each way, and each lasting snapshot.
  void ReadBack();

  // Whether it has made all its calls and they have been answered, and any lease is safe.
  bool idle() const {
    return calls_left_ == 0 && in_flight_ == 0 && (!front_end_ || front_end_->settled());
  }

 private:
  // As a Redis port has.
  struct Connection {
    uint64_t party = 0;
    size_t open_count = 0;
  };

  void Burst();
  void Freeze();
  bool MayCall() const { return calls_left_ > 0 && in_flight_ < settings_.calls_in_flight_max; }
  void Issue(const std::vector<KeyId>& group);
  Recorder::Caller NewCall(
      std::function<void()> then = [] {}, bool writes = false,
      std::optional<uint64_t> party = std::nullopt);
  Duration lease_length() const { return lease::LeasePeriods::LengthFor(settings_.lease_timeout); }
  void ExtendChain();
  void Expire(const std::vector<KeyId>& group);
  void PutTwins(const std::vector<KeyId>& group);
  void ReadTwins(const std::vector<KeyId>& group, bool locks, Duration until);
  void EraseRange(const std::vector<KeyId>& group);
  void Transact(const std::vector<KeyId>& group, const std::vector<Step>& first_steps);
  void Transfer(const std::vector<KeyId>& group);
  void AddPayment(KeyId wallet, int64_t money, std::vector<Step>& steps);
  void Guard(const std::vector<KeyId>& group);
  void Watch(const std::vector<KeyId>& group);
  std::optional<Step> Addition(const std::vector<KeyId>& group);
  Step OnCondition(Step step);
  void Read(Request request);
  void UseSnapshot();
  // Reads the keys one page after another.
  void Page(size_t snapshot, Recorder::Interval keys, bool reverse);
  Recorder::Interval PartOf(Recorder::Interval whole);
  Step Put(KeyId key);
  const std::vector<KeyId>& PickGroup();
  Chance& chance() { return world().chance(); }

  const KeySpace& space_;
  Recorder& recorder_;
  uint32_t index_;
  uint32_t identity_;
  Duration freeze_at_;  // If it holds a lease. For every other client that is after the storm.
  std::vector<KeyId> own_chain_keys_;
  Loop* loop_ = nullptr;
  std::optional<io::Timer> timer_;
  std::optional<FrontEnd> front_end_;
  std::array<Connection, 2> connections_;
  std::unique_ptr<Store> store_;
  size_t calls_left_ = 0;
  size_t in_flight_ = 0;
  Duration pause_{};
};

}  // namespace weir::sim
