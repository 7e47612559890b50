#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "memory/journal/journal.h"
#include "memory/store/engine.h"

namespace weir::replica {

// Decides when a replica's files may be saved as a checkpoint, and how much journal it still needs.
// The replica's lock guards all but ever_saved().
//
// Two rules make splits safe. A note from before a split or a join is never paired with files from
// after it, which may lack the upper keys. And nothing is saved until each range split off has a
// checkpoint of its own, because until then only this one's can re-create it.
class Checkpoints {
 public:
  // Where a set of files stands in the log and in the journal.
  struct Mark {
    std::shared_ptr<const std::string> note;  // An encoded CheckpointNote, which may be large.
    Position position = 0;
    journal::Offset replay_from = 0;
    uint64_t changes = 0;
  };

  struct Saved {
    std::shared_ptr<const store::FileSet> files;
    Mark mark;
  };

  // Something was put in the journal for this replica.
  void CountChange() { ++changes_; }
  Mark MarkNow(std::string note, Position position, journal::Offset replay_from) const {
    return {std::make_shared<std::string>(std::move(note)), position, replay_from, changes_};
  }

  // The replica has new contents, which the journal from `now` on will not be enough to restore.
  void Restart(journal::Offset now) {
    if (!needs_from_) needs_from_ = now;
    CountChange();
    saved_.reset();
    Invalidate();
  }
  void Recovered(Saved saved) {
    current_ = saved.mark;
    OnSaved(std::move(saved));
  }
  // The replica has no contents any more. The mark goes with no files.
  void OnDiscarded(Mark mark) {
    saved_.reset();
    OnFlushBegun(std::move(mark));
    OnFlushed();
  }
  void OnSplit(const Checkpoints& child) {
    children_.push_back(&child);
    Invalidate();
  }

  void OnKeysGivenUp() { Invalidate(); }
  void OnJoin() { Invalidate(); }

  // Until the next flush, there is no note that matches the files.
  bool needs_flush() const { return !current_; }
  // Where the tree's files stand in the log, if that is known.
  std::optional<Position> files_position() const {
    return current_ ? std::optional(current_->position) : std::nullopt;
  }
  void OnFlushBegun(Mark mark) { flushing_ = std::move(mark); }
  void OnFlushed() {
    if (flushing_) current_ = std::exchange(flushing_, std::nullopt);
    files_changed_ = true;
  }
  void SaveAgain() { files_changed_ = true; }

  bool save_pending() const { return files_changed_ || saving_; }
  // Whether a range that was split off still needs this one's checkpoint.
  bool has_dependants() {
    std::erase_if(children_, [](const Checkpoints* child) { return child->ever_saved(); });
    return !children_.empty();
  }
  // The mark to save with the current files, if a save is due and allowed.
  std::optional<Mark> BeginSave() {
    if (!files_changed_ || saving_ || !current_ || has_dependants()) return std::nullopt;
    files_changed_ = false;
    saving_ = true;
    return current_;
  }
  // Nothing if the contents were replaced meanwhile.
  void EndSave(std::optional<Saved> saved) {
    saving_ = false;
    if (saved) OnSaved(std::move(*saved));
  }

  // The saved checkpoint gives way to an entry in the MarkArchive. No save begins meanwhile.
  void BeginArchiving() { saving_ = true; }
  void EndArchiving(bool archived) {
    saving_ = false;
    archived_ = archived;
  }
  bool archived() const { return archived_; }

  const std::optional<Saved>& saved() const { return saved_; }
  bool ever_saved() const { return ever_saved_; }

  // The lowest journal offset that is needed. `quiet` says that no entry below `end` is uncounted.
  std::optional<journal::Offset> NeedsFrom(journal::Offset end, bool quiet) {
    if (quiet && saved_ && saved_->mark.changes == changes_) needs_from_ = end;
    return needs_from_;
  }
  // Whether a flush now would let more of the journal go than those under way.
  bool flush_would_free_journal(journal::Offset below) const {
    return !flushing_ && current_ && current_->replay_from < below && current_->changes < changes_;
  }

 private:
  void Invalidate() {
    current_.reset();
    flushing_.reset();
  }
  void OnSaved(Saved saved) {
    needs_from_ = std::max(needs_from_.value_or(0), saved.mark.replay_from);
    saved_ = std::move(saved);
    ever_saved_ = true;
    archived_ = false;
  }

  uint64_t changes_ = 0;
  std::optional<Mark> flushing_;  // Matches the files once the flush under way is installed.
  std::optional<Mark> current_;   // Matches the tree's files.
  std::optional<Saved> saved_;
  bool files_changed_ = false;
  bool saving_ = false;
  bool archived_ = false;
  std::optional<journal::Offset> needs_from_;
  std::vector<const Checkpoints*> children_;
  std::atomic<bool> ever_saved_ = false;
};

}  // namespace weir::replica
