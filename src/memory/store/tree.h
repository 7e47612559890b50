#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <memory>
#include <optional>
#include <vector>

#include "common/base/codec.h"
#include "common/base/keys.h"
#include "common/io/disk/read_queue.h"
#include "protocol/pool/arena.h"

namespace weir::store {

// Reads at this position see every version.
inline constexpr Position kNewest = UINT64_MAX;

// The positions at which reads must stay possible: each pin, and all from `floor` on.
struct Retention {
  Position floor = 0;
  std::vector<Position> pins;  // Ascending, and below the floor.
  WEIR_FIELDS(floor, pins)
};

// What a read may take, as far as that is known beforehand.
struct ReadCost {
  size_t reply_size = 0;
  size_t memory_size = 0;  // With the reply.
};

// The rest of a lookup that needs the disk. It pins what it reads, so it may run at any later
// time, on any thread.
class ColdLookup {
 public:
  struct Step {
    bool done = false;
    std::optional<std::string_view> value;
    UnixMs deadline = 0;
    std::optional<io::ReadRequest> read;
    size_t block_size = 0;  // Of the block that it needs next.
  };

  virtual ~ColdLookup() = default;
  // Never blocks. Unless it is done, call it again once `read` has succeeded, or else call Run().
  virtual Step Advance() = 0;
  // Blocks. The value lasts as long as this object. A failed checksum is a DataLoss error.
  virtual absl::StatusOr<Step> Run() = 0;
};

struct Lookup {
  // Lasts until the next call on the tree.
  std::optional<std::string_view> value;
  UnixMs deadline = 0;
  // If set, it has the answer instead.
  std::unique_ptr<ColdLookup> cold;
};

struct PageQuery {
  Bounds interval;  // Inside the tree's bounds, and not empty.
  bool reverse = false;
  Position at = kNewest;
  uint64_t row_count_max = 0;  // At least 1.
  // The page ends once its rows, with the dead entries that it passed over, come to this much.
  size_t bytes_max = 0;
  // Whether it may leave out stretches in which earlier scans found no value.
  bool may_leap = true;
  // No user waits for it, so its cost is no reason to merge or to cache.
  bool background = false;
};

struct Page {
  Buffer rows;  // As common/base/rows.h encodes them.
  // The part of the interval that was not reached, always smaller than the interval and not empty;
  // nothing if the end was reached.
  std::optional<Bounds> rest;
};

// Reads one page of a scan. It pins what it reads, so it may run at any later time, on any thread.
class PageReader {
 public:
  virtual ~PageReader() = default;
  // Nothing if the page needs the disk or a long sort; Read() may then be called.
  virtual std::optional<Page> ReadIfResident() = 0;
  // Blocks. The page ends short of damage. DataLoss if that is at the very start.
  virtual absl::StatusOr<Page> Read() = 0;
  // Of Read().
  virtual ReadCost Cost() const = 0;
};

// A flush or a merge. It pins its inputs and shares no lock with the tree, so its steps run on any
// thread, one at a time, while the tree goes on. Dropping it unfinished discards its output.
class Job {
 public:
  struct Progress {
    uint64_t bytes = 0;  // Read from and written to the disk in this step.
    uint64_t written_bytes = 0;
    bool done = false;  // The output's contents are durable.
  };

  virtual ~Job() = default;
  // A guess at the bytes that it will write, before the first step.
  virtual void Expect(uint64_t /*bytes*/) {}
  // Blocks for a slice of about 1 MiB of output. After an error the job can only be dropped.
  virtual absl::StatusOr<Progress> Step() = 0;
};

// An immutable set of a tree's files, with its bounds and retention. It keeps them on disk.
class FileSet;
class LookupBatch;

// What a rebuild asks of each set of files.
struct SalvageQuery {
  Bounds interval;           // Inside the set's bounds.
  Position version_max = 0;  // Later versions are left out: the requester's newer runs have them.
  Retention retention;       // The reads that the requester must answer.
};

// Blocks. Reads about 1 MiB from the start of the interval, for Rebuild::Add(). It stops short of
// damage. If that is at the very start, it reads what it can of the keys that the damage spans.
absl::StatusOr<std::string> ReadSalvage(const FileSet& files, const SalvageQuery& query);

// Writes a tree's files anew as one run, taking each key from whichever replica can read it. Like a
// Job it runs on any thread, and dropping it discards its output.
class Rebuild {
 public:
  virtual ~Rebuild() = default;

  // For the keys that it has yet to get; nothing once the output's contents are durable.
  virtual const std::optional<SalvageQuery>& rest() const = 0;

  // Both block, and return the bytes taken in. DataLoss if the salvage is malformed, or if it and
  // the others since the last AddOwn() leave the next key in doubt. It may then go on with another
  // source; after any other error it can only be dropped.
  virtual absl::StatusOr<uint64_t> AddOwn() = 0;
  // What ReadSalvage() gave for rest(), out of files that stand at `position`.
  virtual absl::StatusOr<uint64_t> Add(std::string_view salvage, Position position) = 0;
};

struct MergeEstimate {
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;  // Counts moved files too.
  uint64_t freed_bytes = 0;
  double merit = 0;  // The bytes freed for the work.
};

// Of the files' records, by newer ones in the memtables.
struct HiddenBytes {
  uint64_t by_tombstones = 0;
  uint64_t by_values = 0;
};

struct TreeStats {
  uint64_t active_bytes = 0;  // Keys and values in the memtable that takes inserts.
  uint64_t immutable_bytes = 0;
  uint64_t immutable_count = 0;
  uint64_t file_bytes = 0;  // Inside the bounds, estimated where files are shared.
  // These four are estimates too.
  uint64_t unpacked_bytes = 0;    // The same without compression. The others are bytes of disk.
  uint64_t stored_bytes = 0;      // With its share of what no tree uses of shared files.
  uint64_t garbage_bytes = 0;     // The part of that which sweeps could free now.
  uint64_t erased_bytes = 0;      // What unflushed tombstones, clears and expiry make garbage of.
  uint64_t whole_file_bytes = 0;  // Shared or not.
  Position last_version = 0;
  Position lowest_readable = 0;
  uint64_t run_count = 0;
  uint64_t clear_count = 0;  // The clears that reads must still heed.
  bool clears_want_flush = false;
  uint64_t debt_bytes = 0;          // What the merges that are due would read.
  uint64_t merge_output_bytes = 0;  // And about what they would write.
  uint64_t merge_freed_bytes = 0;
  MergeEstimate sweep;
  // 0 if no merge is due, and otherwise from 1 up with how overdue it is.
  double merge_urgency = 0;
  // From 0 to 1, as the runs go from well beyond a due merge to their bound.
  double run_pressure = 0;
  // At the bound on sorted runs: flushes should wait for a merge.
  bool runs_full = false;
  // A file has been found damaged. Until a rebuild, merges leave its run and all older ones alone.
  bool damaged = false;
  bool rebuilding = false;  // The last rebuild that was planned may still be kept.
  // For a rebuild that waits to be installed: the highest position at which a source's files stood.
  std::optional<Position> rebuilt_at;
};

// One replica's LSM tree: memtables that index the log where it lies, and runs of sorted files.
//
//   Insert -> active memtable -> Rotate -> immutable ones -> flush -> a new run -> merge -> fewer
//   runs
//
// A version is a position in the log. Along that row, and from the newest run to the oldest, a
// key's versions never rise, so a read ends at the first one that is not above its position. A
// version is dropped only if no Readable() position sees it. The tree starts no work: its caller
// asks Stats() what is due, plans a Job, runs that elsewhere, and installs it.
//
// The caller serialises calls on one tree, but not across trees, even ones related by a split. No
// call waits for the disk or for a job, and none takes more than about a millisecond, whatever the
// size of the memtables. That includes dropping the tree or anything it returns.
class Tree {
 public:
  virtual ~Tree() = default;

  // Adds a value, or a tombstone if there is none. Key and value lie in `block`, the value at most
  // 255 bytes behind the key, and are not copied.
  // Versions never fall; of two equal versions of a key the later insert counts.
  // If the value has a deadline, that lies right behind it, as a varint.
  virtual void Insert(std::string_view key, std::optional<std::string_view> value, Position version,
                      const pool::Block& block, bool has_deadline) = 0;
  void Insert(std::string_view key, std::optional<std::string_view> value, Position version,
              const pool::Block& block) {
    Insert(key, value, version, block, /*has_deadline=*/false);
  }
  // From that version on, the values whose deadlines are up to `time` are gone. Times rise.
  virtual void SetTime(UnixMs time, Position version) = 0;
  // From that version on, all earlier values of these keys are gone.
  virtual void Clear(const Bounds& keys, Position version) = 0;

  // Whether Get() and Scan() at this position are allowed.
  virtual bool Readable(Position at) const = 0;
  // Lets flushes and merges drop versions. The floor never falls: a lower one is ignored.
  virtual void Retain(const Retention& retention) = 0;

  // The newest version up to `at`. All unflushed memtables together cost one probe.
  virtual Lookup Get(std::string_view key, Position at) = 0;
  // The same for the keys that were last added to the batch. See there.
  virtual void Get(LookupBatch& batch, Position at,
                   absl::FunctionRef<void(size_t number, Lookup& found)> answer) = 0;
  virtual std::unique_ptr<PageReader> Scan(const PageQuery& query) = 0;

  // Ends the active memtable, if it holds anything. Only between versions.
  virtual void Rotate() = 0;
  // A job that writes all immutable memtables as one run; null if there are none.
  // One flush and one merge may be under way at a time.
  virtual std::unique_ptr<Job> PlanFlush() = 0;
  // Null if no merge is due.
  virtual std::unique_ptr<Job> PlanMerge() = 0;
  // The merge, due or not, that frees the most for its work; null if there is no garbage.
  virtual std::unique_ptr<Job> PlanSweep() = 0;
  // A merge that writes every file anew; null if there is none, or damage is in the way.
  virtual std::unique_ptr<Job> PlanRewrite() = 0;
  // Puts a finished job's output in place of its inputs, also if the bounds changed meanwhile.
  virtual void Install(std::unique_ptr<Job> job) = 0;

  // The files must hold the log up to `position` exactly, and no merge or rebuild may be under way.
  // Sources must stand there or later, but not beyond what this tree has been given.
  // Flushes and merges go on meanwhile. Once the bounds change, the rebuild can only be dropped.
  virtual std::unique_ptr<Rebuild> PlanRebuild(Position position) = 0;
  // Before AddOwn(): frees the rebuild from reads that have ended since it was planned.
  virtual void Refresh(Rebuild& rebuild) const = 0;
  // Takes a finished rebuild's output, to be installed later. A split gives it to both trees.
  // Reads that a source's files no longer allowed end here too.
  virtual void Keep(Rebuild& rebuild) = 0;
  // Requires flushes up to TreeStats::rebuilt_at. False, with no effect, while it allows reads that
  // need more versions of one key than a salvage holds.
  [[nodiscard]] virtual bool InstallRebuilt() = 0;

  // Requires a key inside the bounds and above their start.
  // Rotates, keeps the keys below `key`, and returns a tree with the others, which shares the files
  // and memtables. The new tree's first flush covers every memtable that it inherited.
  virtual std::unique_ptr<Tree> Split(std::string_view key) = 0;
  // Takes in the keys up to `end`, with no values. Whatever older versions of them it holds stay
  // dead. `end` is above the present end, or empty for the end of the key space.
  virtual void Widen(std::string_view end, Position version) = 0;

  virtual std::shared_ptr<const FileSet> Files() const = 0;
  virtual TreeStats Stats() const = 0;
  // From the files' samples, so it takes microseconds for each file.
  virtual HiddenBytes SampleHidden() = 0;
  // A key above the start, and not inside a group, that divides the bytes about evenly; empty if
  // there is none.
  virtual std::string MiddleKey() = 0;
};

}  // namespace weir::store
