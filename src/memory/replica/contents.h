#pragma once

#include <map>

#include "memory/replica/writes/log_tail.h"
#include "memory/store/tree.h"
#include "protocol/log/range_state.h"

namespace weir::replica {

// A replica's data: its log, and the state and tree that the committed part of that log gives.
//
//   files ... | start of the tail ... applied ... end
class Contents {
 public:
  using OnApplied = absl::FunctionRef<void(const log::Record&, const pool::Block&)>;
  using OnSplit = absl::FunctionRef<void(Contents child)>;

  // The tree holds all that the log says up to the state's position.
  Contents(log::RangeState state, std::unique_ptr<store::Tree> tree)
      : state_(std::move(state)), tail_(state_.history.end), tree_(std::move(tree)) {}

  // Adds records that lie in `block`. Those that the log already has are skipped; one that differs
  // from an unapplied record replaces the log from there. False if one does not fit the chain.
  // Their checksums are not computed again if they are `checked`.
  [[nodiscard]] bool Add(std::string_view records, const pool::Block& block, bool checked = false);
  // Drops the records from that position on. False if it is applied or inside a record.
  [[nodiscard]] bool CutAt(Position position);

  // Whether the unapplied part of the log passes through that point.
  bool Holds(log::Point point) const;
  // Requires that the log is the owner's as far as its commit point.
  void Learn(log::Progress progress);
  // Applies what is known to be committed. False if a record cannot be understood.
  [[nodiscard]] bool Apply(OnSplit on_split, log::RangeState::OnJoin on_join, OnApplied on_applied);

  // Lets go of the pins that the log has ended, even if that is not committed: their time is up.
  void DropEndedPins();

  // Rows before that position may have been disputed, and been written again since.
  void DistrustBefore(Position position) { trusted_from_ = std::max(trusted_from_, position); }
  // A pinned position is always trusted, as no dispute ends without a comparison there.
  bool Trusts(Position at) const;

  // The state as it would be if the whole log were committed.
  std::optional<log::RangeState> StateAtEnd() const;
  // Just its range, seal and rank, which cost far less. It also tells where the last unapplied join
  // ends.
  log::RangeState OutlineAtEnd(std::optional<std::string>* join_end = nullptr) const;
  // Where the longest run of unapplied records begins that ends the log, holds no split and has at
  // most that size.
  log::Point StartOfPlainTail(size_t size_max = SIZE_MAX) const;
  // The records from `from` that end by `to`, or as many as first pass `size_wanted`.
  std::string Copy(Position from, Position to, size_t size_wanted = SIZE_MAX) const;
  // The contents of a new range, with what the whole log has of its keys. `saved` is opened from a
  // checkpoint of these contents, which stay as they are. Nothing if they lack some of the keys.
  std::optional<Contents> Excerpt(Contents saved, const Descriptor& range,
                                  const log::Phase& phase) const;

  Position applied() const { return state_.position(); }
  Position end() const { return tail_.end().position; }
  const log::RangeState& state() const { return state_; }
  // False if it surely has no join to apply.
  bool may_widen() const { return last_join_end_ > applied(); }
  LogTail& tail() { return tail_; }
  store::Tree& tree() { return *tree_; }

 private:
  // Visits records from a position until `visit` returns false.
  void Walk(Position from,
            absl::FunctionRef<bool(const log::Record&, const pool::Block&)> visit) const;
  // Nothing if the position is applied, past the end or inside a record.
  std::optional<log::Point> PointAt(Position position) const;

  log::RangeState state_;
  LogTail tail_;
  std::unique_ptr<store::Tree> tree_;
  log::Progress progress_;
  Position last_join_end_ = 0;
  Position trusted_from_ = 0;
  // What they pin, by the start of their records. A new owner's floor may pass a pin that has
  // committed, if a split has since taken it out of the range.
  std::map<Position, Position> unapplied_pins_;
};

}  // namespace weir::replica
