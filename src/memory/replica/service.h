#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "common/base/level.h"
#include "common/io/disk/disk.h"
#include "common/io/loop/executor.h"
#include "common/io/loop/loop.h"
#include "memory/replica/repair/findings.h"
#include "protocol/log/witnesses.h"
#include "protocol/pool/arena.h"
#include "protocol/topology/replica_sets.h"
#include "protocol/topology/route.h"
#include "protocol/topology/seen_marks.h"
#include "protocol/topology/testimony.h"

namespace weir::replica {

class Replica;

struct Options {
  bool ack_disk = true;
  size_t memtable_size = 64 * kMiB;
  // The oldest memtables are flushed to keep the journal small, and near this size at most.
  size_t journal_size = 4 * kGiB;
  // For files and journal together. Writes are refused early enough to stay within it.
  uint64_t disk_limit = UINT64_MAX;
  bool compresses = true;  // Sorted files, where they shrink and the level allows it.
  Duration verb_latency = 2us;
  // How many flushes, and how many merges, may run at once.
  size_t job_count_max = 2;
  // Old files are kept to be overwritten while the journal takes more bytes a second than this.
  uint64_t recycling_rate = 16 * kMiB;
  // How long the scrub takes to read all files once.
  Duration scrub_period = 24h;
  // For all copies and repairs together that no quorum waits for.
  uint64_t copy_bytes_per_second = 128 * kMiB;
  // What each lane's reads may take: see ReadGate.
  size_t read_memory_size = 64 * kMiB;
  // Puts are refused while the files' indexes and the retry tables take more than this.
  size_t index_memory_size = SIZE_MAX;
  // So many removal marks keep their checkpoints, or up to half as many again. The rest are
  // archived.
  size_t recent_mark_count = 1024;
  // A start that finds more in the archive forgets all but half as many, and counts that as a loss.
  size_t archived_mark_count_max = 500'000;
  uint32_t known_level = kKnownLevel;  // Only the simulator plays other releases.
};

// All that a memory node's logic gets from outside. It must outlive the service.
struct Environment {
  io::Disk& files;
  io::Disk& journal;
  pool::Arena& arena;
  // Lane i is verb_loops[i] and call_loops[i]; there are equally many of each.
  std::vector<io::Loop*> verb_loops;
  std::vector<io::Loop*> call_loops;
  io::Executor& journal_writer;  // One thread.
  io::Executor& readers;         // Cold reads and long scans.
  io::Executor& flushers;        // Flushes, checkpoints and file housekeeping.
  io::Executor& mergers;         // Merges, paced copies, repairs and the scrub, at low priority.
  // A journal_durable_end() of this node's past, kept elsewhere. It unmasks an old disk.
  uint64_t journal_durable_end = 0;
  bool mark_is_missing = false;  // Nothing is kept elsewhere of these disks.
  uint32_t marked_doubt = 0;     // What take_token() was last given for them.
  // Open() gives it what the disks have seen of etcd, and gets the count of etcd's setbacks.
  std::function<absl::StatusOr<uint64_t>(const Testimony&)> count_setbacks =
      [](const Testimony& testimony) { return testimony.setbacks; };
  // Of these disks and this process, as its marks name them.
  uint64_t pair_id = 0;
  uint64_t start = 0;
  // The numbers of the disks' last run and of this one, which is higher.
  uint64_t last_run = 0;
  uint64_t run = 0;
  std::string machine_boot;  // Names the boot from which the loops' Uptime() counts, if known.
  // If the node has run on other disks since these: where their journal ended, and what they held.
  uint64_t journal_offset_min = 0;
  std::vector<RangeId> outdated_ranges;
  // It has run on another copy of these disks since, or the operator says so. They record that
  // before take_token() is called.
  bool missed_run = false;
  // Nothing outside these disks shows that their last run had today's --ack.
  bool ack_may_have_changed = false;
  // They have the number of a run, and so would have a record of one under --ack memory.
  bool has_run_number = true;
  // Open() calls it once, and fails if it does. Both disks then still have all that they held.
  std::function<absl::Status(const Findings&)> approve = [](const Findings&) {
    return absl::OkStatus();
  };
  // Durably removes the token that Close() gave from where it was left, and returns it; 0 if there
  // is none. It leaves the node's beginning and latest doubt there. Open() calls it once, and fails
  // if it does.
  std::function<absl::StatusOr<uint64_t>(const Beginning&, uint32_t doubt)> take_token =
      [](const Beginning&, uint32_t) { return 0; };
  // Has what is kept elsewhere unmask any disk that lacks something that the node has acknowledged
  // of that range, and says on any thread whether it does. Thread-safe. It must not block.
  std::function<void(RangeId, absl::AnyInvocable<void(bool)>)> leave_mark;
  // Likewise says whether that would succeed now. See wire::CheckMarks.
  std::function<void(bool anew, absl::AnyInvocable<void(bool)>)> check_marks;
  // The level that the disks are durably marked with, and a blocking way to raise it. Thread-safe.
  std::function<uint32_t()> level = [] { return kFirstLevel; };
  std::function<absl::Status(uint32_t)> raise_level;
  // For repairs: this node's name, and another's address or nothing. It must not block.
  std::string name;
  std::function<std::string(const std::string& name)> address_of = [](const std::string& other) {
    return other;
  };
  // The addresses of all memory nodes by their names, as last heard. It must not block.
  std::function<std::map<std::string, std::string>()> memory_nodes = [] {
    return std::map<std::string, std::string>();
  };
  // Makes and retires the journal's files. If that falls behind, a commit must make its own.
  io::Executor& journal_files = flushers;
};

// A memory node: its replicas, the verbs on their logs and the calls in
// protocol/wire/replica_calls.h.
//
// A verb loop executes owners' WRITEs into each replica's Inbox and the journal, and takes no
// replica's lock. A call loop runs a CallServer, which fences, applies the log and answers reads.
// JobScheduler, on the first of those, plans the flushes and merges that the executors carry out.
//
// Open it before the loops run. To stop, stop the loops, call Close() and wait for its callback,
// stop the executors, and only then destroy the service, before the loops.
class Service {
 public:
  // Blocks while it recovers from the disks.
  static absl::StatusOr<std::unique_ptr<Service>> Open(const Environment& environment,
                                                       const Options& options);
  virtual ~Service() = default;

  // On the thread of the lane's verb loop or call loop respectively.
  virtual void AcceptVerbs(size_t lane, std::unique_ptr<io::Stream> stream) = 0;
  virtual void AcceptCalls(size_t lane, std::unique_ptr<io::Stream> stream) = 0;

  // Shows the range and last fence of each replica with contents, or of only one. That one may be
  // empty, and its range then has only an id. Thread-safe.
  virtual void VisitReplicas(
      std::optional<RangeId> only,
      absl::FunctionRef<void(const Descriptor&, Epoch promised, const LaneId& holder)> visit) = 0;

  virtual const ReplicaSets& replica_sets() const = 0;

  // For the simulator's audit. Null if the node has not heard of the range.
  virtual Replica* Find(RangeId range) = 0;
  // Likewise. Zeros if it has none.
  virtual log::Note NoteOf(RangeId range) const = 0;

  // Never falls, unless the journal's disk is damaged or swapped. Thread-safe.
  virtual uint64_t journal_durable_end() = 0;
  // Saves that such a value is durably kept elsewhere, so that a start which is given less
  // distrusts its disks. Thread-safe. It blocks.
  virtual absl::Status NoteMark(uint64_t journal_durable_end, uint64_t revision) = 0;
  // Begins a doubt if that count is news, and returns the node's own count. Thread-safe. It blocks
  // only for news.
  virtual uint64_t HeedSetbacks(uint64_t count) = 0;
  virtual bool HasDiskTrouble() = 0;

  // Both are thread-safe. The first blocks, and does what Journal::CheckFiles() does. The
  // second takes all replicas out of service, as a failed disk does.
  virtual absl::Status CheckJournalFiles() = 0;
  virtual void Fail(const absl::Status& cause) = 0;

  // Before a stop, while the loops run. From now on, flushes keep what a start would replay under
  // that size. Returns how many flushes have ended, or nothing once it is that little.
  // Thread-safe.
  virtual std::optional<uint64_t> ShortenJournal(uint64_t size) = 0;

  // Makes all that arrived durable and marks the stop as clean. `done` runs on an executor,
  // with a token. If the next start's take_token() returns that, the replicas keep their votes.
  virtual void Close(absl::AnyInvocable<void(absl::StatusOr<uint64_t>)> done) = 0;
  // Under --ack memory, Close() waits for room on a full device, as the journal may lack writes
  // that were acknowledged. So call this now and then until it ends. Returns whether it was
  // waiting.
  virtual bool LookForRoom() = 0;
};

}  // namespace weir::replica
