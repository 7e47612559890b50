#pragma once

#include "log/range_state.h"
#include "log/tombstone.h"
#include "owner/search.h"

namespace weir::owner {

// Frees the copies that are left of a range whose keys others have taken. Neither a tombstone nor a
// route shows that those others still have a copy, so their owners are asked, for all the keys.
//
// Only nodes that answer just then are told. A frozen one could get the word when it is long
// untrue. It outlives the take-over that began it, which would keep requests for those keys
// waiting.
class Burial {
 public:
  struct Order {
    log::RangeState log;  // The best that is known.
    Bounds keys;          // Of the widest copy that is known.
    log::Tombstone tombstone;
    // A replica had that tombstone. Copies that must stay are then told that they have lost writes,
    // so that only a recovery reopens them.
    bool proven = false;
  };

  // Joins the range's burial, if one is under way. `on_heir` runs once an owner has confirmed that
  // it has the range's first key, unless a later call has replaced it.
  static void Begin(Lane& lane, Order order, Task on_heir);

  Burial(Lane& lane, Order order);

 private:
  void Confirm(const std::string& key);
  void OnConfirmed(const std::string& key, const rpc::Result<Route>& result);
  void TellHolders();
  void Tell(const std::string& node, const wire::ReplicaSummary& copy);
  void End();

  Lane& lane_;
  const Order order_;
  Task on_heir_;
  std::optional<Bounds> served_;  // From its first key on, by other ranges.
  std::optional<rpc::Caller> owner_;
  io::Timer patience_;
  std::optional<Search> search_;
};

}  // namespace weir::owner
