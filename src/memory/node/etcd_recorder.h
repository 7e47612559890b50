#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "common/base/latch.h"
#include "common/io/loop/thread_pool.h"
#include "control/etcd/etcd.h"
#include "control/etcd/journal_mark.h"
#include "protocol/topology/directory.h"
#include "protocol/topology/testimony.h"

namespace weir::node {

// A memory node's calls to etcd besides its membership, on threads of its own.
//
// Every few seconds it leaves a mark of how far the journal is durable. A node that starts with
// less than its mark has an old disk. The disk in turn notes each such mark that etcd has
// confirmed, so that a start can tell one that was lost or restored. From a clean stop to the next
// start, the mark also holds the stop's token. The recorder also looks up the addresses that
// repairs ask for.
//
// It also leaves a mark whenever an owner asks, for a write that no third copy or witness knows of.
// That takes one call while etcd still has the last mark.
//
// Offsets do not compare between two copies of a disk that have both been run on. So each run has
// a higher number than the last, and saves it in its folders. The mark names the run that gave it
// its offset. Folders with a lower number have missed that run, however long their journal is.
//
// Each revision of etcd takes an entry of its Raft log, so the log's lead over the revision never
// falls. But etcd's own restore keeps the revision and begins a new log. So the mark holds that
// lead, and a start that finds less takes the mark for missing.
//
// A node that finds less in etcd than it has seen there counts a setback, which makes all nodes
// distrust the marks by which they started. See Testimony.
//
// Every write of the mark is a compare-and-swap, and every start makes one. So a write that timed
// out cannot land after the next start. Nor does a process overwrite the mark of a later one.
class EtcdRecorder {
 public:
  // Each of a start's calls to etcd is tried again for as long as `patience`.
  EtcdRecorder(const control::EtcdEndpoints& etcd_endpoints, std::string cluster_id,
               const std::string& node_name, uint64_t start, Duration patience = 5s);
  ~EtcdRecorder() { Stop(/*token=*/0); }

  // These three block, and come before Start(), in this order.
  struct Past {
    uint64_t durable_end = 0;    // These folders' journal had at least this much.
    uint64_t latest_end = 0;     // That of the folders that the node last ran on.
    std::set<RangeId> outdated;  // The ranges that it has held on other folders since these.
    bool missed_run = false;
    bool is_missing = false;  // etcd has no mark of these folders, or a restored one.
    uint32_t doubt = 0;
  };
  absl::StatusOr<Past> ReadMark(uint64_t pair_id, uint64_t last_run);
  // Whether etcd or the folders show an earlier run under this name. Only after that.
  bool has_run_before() const { return has_run_before_; }
  uint64_t run() const { return run_; }  // Likewise.
  // Records a setback if the folders show one, and returns the count.
  absl::StatusOr<uint64_t> CountSetbacks(const Testimony& folders);
  // Leaves the mark with those two and without a token. Returns the one that this call surely
  // removed, or 0. It first saves the run's number, so by now the folders must have a record of a
  // missed run. If there is no room for the number, the recorder tries again with each mark. It
  // also saves the number anew before each mark that has moved, and at the stop: see
  // Folders::Renew().
  absl::StatusOr<uint64_t> TakeToken(std::function<absl::Status(uint64_t run)> save_run,
                                     const Beginning& process = {}, uint32_t doubt = 0);

  // Has the node heed that count of setbacks. Returns its own.
  using Heed = std::function<uint64_t(uint64_t setbacks)>;
  void Start(
      std::function<uint64_t()> journal_durable_end,
      std::function<std::vector<RangeId>()> held_ranges,
      std::function<void(uint64_t durable_end, uint64_t revision)> note_mark = [](auto...) {},
      Heed heed = nullptr);
  // Leaves a last mark, with the token unless that is 0.
  void Stop(uint64_t token);

  // Thread-safe, after Start(). `done` runs on any thread, perhaps at once, and says whether etcd
  // has taken a mark that covers what was durable at the call.
  using OnMarked = absl::AnyInvocable<void(bool)>;
  void MarkJournal(OnMarked done);
  // The same for a mark that names this run, and outdates the range on all former folders. That is
  // enough under --ack memory, where any disk from within the run shows a crash, and so a loss.
  void MarkRun(RangeId range, OnMarked done);
  // Whether MarkRun() would succeed at once for each range that the node holds.
  bool IsRunMarked();
  // Says in the same way whether etcd takes marks. See wire::CheckMarks.
  void CheckMarks(bool anew, OnMarked done);

  // Thread-safe. It may be empty or outdated, but is then right a moment later.
  std::string AddressOf(const std::string& node_name);
  // The same for all memory nodes that are not lost. The more there are, the longer that moment.
  std::map<std::string, std::string> MemoryNodes();

 private:
  void Run();
  absl::Status SaveRun();
  // Gives the mark today's lead, if it has none or a higher one. Returns whether it had a higher
  // one by the word of a member that has reached that revision.
  absl::StatusOr<bool> FitRaftLead(int64_t revision);
  absl::Status LeaveMark(uint64_t token);
  bool Covers(RangeId range);
  void MarkSoon(OnMarked done);
  void ServeWaiters();
  void FitSpacing();
  enum class Haste : bool { kNone, kWritesWait };
  absl::Status WriteMark(uint64_t token, Haste haste);
  absl::Status SwapMark(uint64_t token, Haste haste);
  absl::Status ReadAndReplace();
  absl::Status NoticeSetback(int64_t revision, const control::Etcd::Entry& mark);
  absl::StatusOr<bool> Replace(const control::Etcd::Entry& entry, const control::JournalMark& mark);
  absl::Status ReadAddresses();

  std::mutex etcd_mutex_;  // After Start(). Also for `mark_`, `end_moved_` and `confirmed_`.
  control::Etcd etcd_;
  const std::string key_;
  const Duration patience_;
  std::function<uint64_t()> journal_durable_end_;
  std::function<std::vector<RangeId>()> held_ranges_;
  std::function<void(uint64_t, uint64_t)> note_mark_;
  Heed heed_;
  std::function<absl::Status(uint64_t)> save_run_;
  bool has_run_before_ = true;
  control::Etcd::Entry found_;  // By ReadMark().
  uint64_t found_token_ = 0;
  int64_t found_at_revision_ = 0;
  std::optional<uint64_t> found_end_;  // Of these folders.
  bool missed_run_ = false;
  uint64_t run_ = 0;
  std::atomic<bool> run_saved_ = false;
  uint64_t end_at_save_ = 0;
  bool save_due_ = true;
  bool end_moved_ = false;
  control::JournalMark mark_;
  // What etcd has taken.
  Testimony confirmed_;
  std::string confirmed_value_;  // Empty after a failure. Under the same lock.
  std::atomic<uint64_t> marked_end_ = 0;
  std::atomic<bool> run_marked_ = false;
  std::mutex outdated_mutex_;
  std::optional<std::set<RangeId>> outdated_;  // On all former folders; nothing if there are none.
  std::atomic<Instant> marked_at_ = Instant::min();  // The lowest if the last mark failed.

  std::mutex waiters_mutex_;
  std::vector<OnMarked> waiters_;
  std::atomic<uint64_t> asked_count_ = 0;  // Of the marks that were waited for.
  std::atomic<Duration> spacing_{};
  Instant last_asked_;

  Directory directory_;
  std::atomic<bool> addresses_wanted_ = false;
  std::mutex memory_nodes_mutex_;
  std::map<std::string, std::string> memory_nodes_;
  Instant memory_nodes_fresh_until_;
  Latch stop_;
  std::thread thread_;
  io::ThreadPool marker_{"marks", 1};  // Unlike the other thread, it never waits for the disk.
};

}  // namespace weir::node
