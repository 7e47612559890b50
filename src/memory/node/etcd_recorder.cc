#include "memory/node/etcd_recorder.h"

#include <spdlog/spdlog.h>

#include "common/base/check.h"
#include "common/base/clock.h"
#include "common/base/counter.h"
#include "common/io/disk/file_error.h"
#include "control/etcd/registry.h"

namespace weir::node {
namespace {

constexpr Duration kTick = 500ms;
constexpr uint64_t kTicksPerMark = 4;
constexpr Duration kRecentMarkAge = (kTicksPerMark + 1) * kTick;
constexpr uint32_t kDoubtOfNoDisk = UINT32_MAX;
constexpr int kTakeAttemptsMax = 4;
// Between the marks that owners ask for. Forty nodes then make 2,000 writes a second at most.
constexpr Duration kSpacingPerNode = 500us;
constexpr Duration kSpacingMax = 20ms;

Counter asked_marks("weir_journal_asked_marks_total",
                    "Marks sent to etcd because writes waited that no third copy held");

absl::Status StatusOf(const absl::Status& status) { return status; }
absl::Status StatusOf(const auto& result) { return result.status(); }

auto Patiently(Duration patience, const auto& call) {
  const Instant deadline = Now() + patience;
  auto result = call();
  for (; absl::IsUnavailable(StatusOf(result)) && Now() < deadline; result = call()) {
    std::this_thread::sleep_for(kTick);
  }
  return result;
}

control::Etcd::Entry EntryIn(const control::Etcd::Listing& listing, const std::string& key) {
  return listing.entries.empty() ? control::Etcd::Entry{key} : listing.entries.front();
}

}  // namespace

EtcdRecorder::EtcdRecorder(const control::EtcdEndpoints& etcd_endpoints, std::string cluster_id,
                           const std::string& node_name, uint64_t start, Duration patience)
    : etcd_(etcd_endpoints),
      key_(control::JournalKey(node_name)),
      patience_(patience),
      mark_{.cluster_id = std::move(cluster_id), .start = start} {}

absl::StatusOr<EtcdRecorder::Past> EtcdRecorder::ReadMark(uint64_t pair_id, uint64_t last_run) {
  const absl::StatusOr<control::Etcd::Listing> listing =
      Patiently(patience_, [&] { return etcd_.Read(key_); });
  WEIR_TRY(listing.status());
  // Ports learn from this list where the copies of earlier runs may have gone.
  WEIR_TRY(Patiently(patience_, [this] { return ReadAddresses(); }));
  found_ = EntryIn(*listing, key_);
  found_at_revision_ = listing->revision;
  has_run_before_ = found_.value.has_value() || last_run > 0;
  if (found_.value) {
    absl::StatusOr<control::JournalMark> found = control::JournalMark::Parse(key_, *found_.value);
    WEIR_TRY(found.status());
    found->start = mark_.start;
    if (found->cluster_id == mark_.cluster_id) mark_ = *std::move(found);
  }
  found_token_ = std::exchange(mark_.token, 0);
  const uint64_t latest_end = mark_.durable_end;
  // By the start, it is also above the numbers that interrupted starts left only in other folders.
  run_ = std::max({mark_.start, mark_.run + 1, last_run + 1});
  const absl::StatusOr<bool> is_restored =
      Patiently(patience_, [&] { return FitRaftLead(found_.revision); });
  WEIR_TRY(is_restored.status());
  const bool is_missing = *is_restored || !mark_.Names(pair_id);
  std::set<RangeId> outdated = mark_.MoveTo(pair_id);
  if (control::JournalMark::DurableEndIn(found_.value, mark_.cluster_id))
    found_end_ = mark_.durable_end;
  // The new lead must not vouch for them either.
  for (auto& former : mark_.formers) former.doubt = *is_restored ? kDoubtOfNoDisk : former.doubt;
  missed_run_ = last_run < mark_.run;
  return Past{mark_.durable_end, latest_end, std::move(outdated),
              missed_run_,       is_missing, mark_.doubt};
}

absl::StatusOr<uint64_t> EtcdRecorder::CountSetbacks(const Testimony& folders) {
  const uint64_t found =
      folders.ShowsSetback(found_at_revision_, found_end_) ? folders.setbacks + 1 : 0;
  absl::StatusOr<uint64_t> count =
      Patiently(patience_, [&] { return control::CountSetbacks(etcd_, folders.setbacks, found); });
  WEIR_TRY(count.status());
  confirmed_ = {*count, static_cast<uint64_t>(found_at_revision_), mark_.durable_end};
  return count;
}

// A swap fails if the last stop's write landed late, or if this one was sent twice.
absl::StatusOr<uint64_t> EtcdRecorder::TakeToken(std::function<absl::Status(uint64_t)> save_run,
                                                 const Beginning& process, uint32_t doubt) {
  mark_.boot_id = process.boot_id;
  mark_.began_at = process.journal_end;
  mark_.doubt = doubt;
  save_run_ = std::move(save_run);
  // Folders that have missed a run would seem to have done so at each later start.
  if (absl::Status saved = SaveRun(); missed_run_ || !io::IsShortage(saved)) WEIR_TRY(saved);
  for (int attempt = 0; attempt < kTakeAttemptsMax; ++attempt) {
    const absl::StatusOr<control::Etcd::Entry> entry =
        attempt == 0 ? found_ : Patiently(patience_, [&] { return etcd_.Get(key_); });
    WEIR_TRY(entry.status());
    const absl::StatusOr<bool> swapped =
        Patiently(patience_, [&] { return Replace(*entry, mark_); });
    WEIR_TRY(swapped.status());
    if (*swapped) return attempt == 0 ? found_token_ : 0;
  }
  return absl::UnavailableError(key_ + " in etcd keeps changing: another node has this name");
}

void EtcdRecorder::Start(std::function<uint64_t()> journal_durable_end,
                         std::function<std::vector<RangeId>()> held_ranges,
                         std::function<void(uint64_t, uint64_t)> note_mark, Heed heed) {
  heed_ = std::move(heed);
  note_mark_ = std::move(note_mark);
  held_ranges_ = std::move(held_ranges);
  journal_durable_end_ = std::move(journal_durable_end);
  end_at_save_ = mark_.durable_end;
  thread_ = std::thread(&EtcdRecorder::Run, this);
}

void EtcdRecorder::Stop(uint64_t token) {
  if (!thread_.joinable()) return;
  stop_.Open();
  thread_.join();
  marker_.Stop();
  save_due_ = true;
  if (LeaveMark(token).ok() || token == 0) return;
  spdlog::warn("etcd has no record of this stop, so the node will catch up before it votes again");
}

void EtcdRecorder::MarkJournal(OnMarked done) {
  const bool is_covered = run_marked_ && marked_end_ >= journal_durable_end_();
  is_covered ? done(true) : MarkSoon(std::move(done));
}

void EtcdRecorder::MarkRun(RangeId range, OnMarked done) {
  if (Covers(range)) return done(true);
  MarkSoon([this, range, done = std::move(done)](bool /*left*/) mutable { done(Covers(range)); });
}

bool EtcdRecorder::Covers(RangeId range) {
  const std::lock_guard lock(outdated_mutex_);
  return run_marked_ && (!outdated_ || outdated_->contains(range));
}

bool EtcdRecorder::IsRunMarked() {
  if (const std::lock_guard lock(outdated_mutex_); !run_marked_ || !outdated_) return run_marked_;
  return std::ranges::all_of(held_ranges_(), [this](RangeId range) { return Covers(range); });
}

void EtcdRecorder::CheckMarks(bool anew, OnMarked done) {
  const bool is_recent = marked_at_.load() >= Now() - kRecentMarkAge;
  is_recent && !anew ? done(true) : MarkSoon(std::move(done));
}

void EtcdRecorder::MarkSoon(OnMarked done) {
  const std::lock_guard lock(waiters_mutex_);
  waiters_.push_back(std::move(done));
  if (waiters_.size() == 1) marker_.Submit([this] { ServeWaiters(); });
}

void EtcdRecorder::ServeWaiters() {
  const bool stops = stop_.WaitFor(std::max<Duration>(last_asked_ + spacing_.load() - Now(), 0s));
  last_asked_ = Now();
  std::unique_lock lock(waiters_mutex_);
  std::vector<OnMarked> waiters = std::exchange(waiters_, {});
  lock.unlock();
  ++asked_count_;
  asked_marks.Add();
  const bool left = !stops && WriteMark(/*token=*/0, Haste::kWritesWait).ok();
  for (OnMarked& waiter : waiters) waiter(left);
}

void EtcdRecorder::FitSpacing() {
  const std::lock_guard lock(etcd_mutex_);
  const absl::StatusOr<int64_t> node_count = etcd_.Count(control::JournalKey(""));
  if (node_count.ok()) spacing_ = std::min(*node_count * kSpacingPerNode, kSpacingMax);
}

std::string EtcdRecorder::AddressOf(const std::string& node_name) {
  addresses_wanted_ = true;
  return directory_.AddressOf(node_name);
}

std::map<std::string, std::string> EtcdRecorder::MemoryNodes() {
  const std::lock_guard lock(memory_nodes_mutex_);
  if (Now() >= memory_nodes_fresh_until_) addresses_wanted_ = true;
  return memory_nodes_;
}

void EtcdRecorder::Run() {
  uint64_t asked_count = 0;
  for (uint64_t tick = 1; !stop_.WaitFor(kTick); ++tick) {
    if (addresses_wanted_.exchange(false)) ReadAddresses().IgnoreError();
    if (tick % kTicksPerMark != 0 || !LeaveMark(/*token=*/0).ok()) continue;
    if (asked_count != asked_count_) FitSpacing();
    asked_count = asked_count_;
  }
}

absl::Status EtcdRecorder::SaveRun() {
  WEIR_TRY(save_run_(run_));
  save_due_ = false;
  run_saved_ = true;
  return absl::OkStatus();
}

// The status gives at least the lead. With a revision that is read after it, it gives at most that.
absl::StatusOr<bool> EtcdRecorder::FitRaftLead(int64_t revision) {
  const std::lock_guard lock(etcd_mutex_);
  const absl::StatusOr<control::Etcd::LogPosition> member = etcd_.ReadLogPosition();
  WEIR_TRY(member.status());
  if (member->revision < revision) return absl::UnavailableError("a member of etcd lags behind");
  const bool has_fallen = member->raft_index - member->revision < mark_.raft_lead;
  if (mark_.raft_lead && !has_fallen) return false;
  const absl::StatusOr<control::Etcd::Listing> later = etcd_.List(key_);
  WEIR_TRY(later.status());
  mark_.raft_lead = member->raft_index - later->revision;
  return has_fallen;
}

absl::Status EtcdRecorder::LeaveMark(uint64_t token) {
  const uint64_t durable_end = journal_durable_end_();
  if (std::exchange(end_at_save_, durable_end) != durable_end) save_due_ = true;
  if (save_due_) SaveRun().IgnoreError();
  WEIR_TRY(FitRaftLead(/*revision=*/0).status());
  WEIR_TRY(WriteMark(token, Haste::kNone));
  std::unique_lock lock(etcd_mutex_);
  const Testimony confirmed = confirmed_;
  lock.unlock();
  note_mark_(confirmed.marked_end, confirmed.revision);
  return absl::OkStatus();
}

absl::Status EtcdRecorder::WriteMark(uint64_t token, Haste haste) {
  const std::lock_guard lock(etcd_mutex_);
  absl::Status status = SwapMark(token, haste);
  marked_at_ = status.ok() ? Now() : Instant::min();
  return status;
}

absl::Status EtcdRecorder::SwapMark(uint64_t token, Haste haste) {
  const uint64_t durable_end = journal_durable_end_();
  if (std::exchange(mark_.durable_end, durable_end) != durable_end) end_moved_ = true;
  std::vector<RangeId> held;
  if (mark_.run != run_ || !mark_.formers.empty()) held = held_ranges_();
  // A run that journals nothing, or holds no range, leaves other folders as good as they were.
  if ((end_moved_ || asked_count_ > 0) && !held.empty() && run_saved_) mark_.run = run_;
  mark_.token = token;
  for (const RangeId range : held) mark_.Outdate(range);
  // The last value names the cluster and this process. So if etcd has it, it has not gone back.
  const std::string last = std::exchange(confirmed_value_, "");
  std::string value = mark_.ToJson();
  if (haste == Haste::kNone || last.empty() || !etcd_.SwapValue(key_, last, value)) {
    WEIR_TRY(ReadAndReplace());
  }
  confirmed_value_ = std::move(value);
  confirmed_.marked_end = marked_end_ = durable_end;
  const std::lock_guard lock(outdated_mutex_);
  // The latest former folders have the fewest.
  outdated_ = mark_.formers.empty() ? std::nullopt : std::optional(mark_.formers.front().outdated);
  run_marked_ = mark_.run == run_;
  return absl::OkStatus();
}

// It reads first, as etcd may have been wiped or restored since the last write.
absl::Status EtcdRecorder::ReadAndReplace() {
  const absl::StatusOr<control::Etcd::Listing> listing = etcd_.Read(key_);
  WEIR_TRY(listing.status());
  const control::Etcd::Entry entry = EntryIn(*listing, key_);
  const absl::StatusOr<control::JournalMark> stored =
      control::JournalMark::Parse(key_, entry.value.value_or(""));
  if (stored.ok() && stored->cluster_id == mark_.cluster_id && stored->start > mark_.start) {
    return absl::AlreadyExistsError("a later process has this node's name");
  }
  WEIR_TRY(NoticeSetback(listing->revision, entry));
  if (entry.value != mark_.ToJson()) {
    const absl::StatusOr<bool> swapped = Replace(entry, mark_);
    WEIR_TRY(swapped.status());
    if (!*swapped) return absl::AbortedError(key_ + " in etcd has changed meanwhile");
  }
  confirmed_.revision = listing->revision;
  return absl::OkStatus();
}

// Before a new mark hides it.
absl::Status EtcdRecorder::NoticeSetback(int64_t revision, const control::Etcd::Entry& mark) {
  if (!heed_) return absl::OkStatus();
  uint64_t count = 0;
  if (confirmed_.ShowsSetback(revision,
                              control::JournalMark::DurableEndIn(mark.value, mark_.cluster_id))) {
    const absl::StatusOr<uint64_t> counted =
        control::CountSetbacks(etcd_, /*known=*/0, confirmed_.setbacks + 1);
    WEIR_TRY(counted.status());
    count = *counted;
    confirmed_.revision = 0;
  }
  confirmed_.setbacks = heed_(count);
  return absl::OkStatus();
}

absl::StatusOr<bool> EtcdRecorder::Replace(const control::Etcd::Entry& entry,
                                           const control::JournalMark& mark) {
  const control::Etcd::Entry change{key_, mark.ToJson()};
  return etcd_.Commit({&entry, 1}, {&change, 1});
}

absl::Status EtcdRecorder::ReadAddresses() {
  const std::lock_guard lock(etcd_mutex_);
  const auto state = control::ReadState(etcd_, control::MemberKey(""));
  WEIR_TRY(state.status());
  for (const auto& [name, member] : state->members) directory_.SetAddress(name, member.address);
  const std::lock_guard nodes_lock(memory_nodes_mutex_);
  memory_nodes_.clear();
  for (const auto& [name, member] : state->members) {
    if (member.role == control::Role::kMemory && !member.lost) memory_nodes_[name] = member.address;
  }
  // So a node reads ten members a second at most, in a cluster of any size.
  memory_nodes_fresh_until_ = Now() + state->members.size() * 100ms;
  return absl::OkStatus();
}

}  // namespace weir::node
