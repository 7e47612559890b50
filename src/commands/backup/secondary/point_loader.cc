#include "commands/backup/secondary/point_loader.h"

#include "client/reads/snapshot.h"
#include "commands/backup/merger.h"
#include "common/base/check.h"

namespace weir::backup {
namespace {

using Code = Status::Code;

static_assert(kDeleted == wire::LoadRows::kErased);

constexpr size_t kPieceSize = 128 * kKiB;
constexpr size_t kPieceOverhead = 4 * kKiB;
// Of unanswered bytes. A refusal halves it.
constexpr size_t kWindowMax = 2 * kMiB;

// The parts of the stretch whose keys are gone unless the contents have them. In order, and apart.
std::deque<Bounds> ReplacedIn(const Contents& contents, const Bounds& stretch) {
  std::deque<Bounds> replaced;
  for (const auto& [start, range_delete] : contents.range_deletes().map()) {
    const Bounds keys = range_delete.keys.Intersect(stretch);
    // The secondary ends values by their deadlines itself.
    if (range_delete.expired_by != 0 || keys.empty()) continue;
    if (replaced.empty() || !replaced.back().Contains(keys.start)) replaced.push_back(keys);
    if (replaced.back().EndsBefore(keys.end)) replaced.back().end = keys.end;
  }
  return replaced;
}

// Takes the rows before `end` off the front.
std::span<const wire::StoredRow> TakeBefore(std::span<const wire::StoredRow>& rows,
                                            std::string_view end) {
  const auto taken =
      rows.first(std::ranges::lower_bound(rows, end, {}, &wire::StoredRow::key) - rows.begin());
  rows = rows.subspan(taken.size());
  return taken;
}

}  // namespace

PointLoader::PointLoader(const Target& target, WorkerPool& worker_pool, Session& session,
                         const log::Phase& phase, RateLimit& limit)
    : target_(target),
      worker_pool_(worker_pool),
      session_(session),
      phase_(phase),
      limit_(limit),
      window_(kWindowMax) {}

PointLoader::~PointLoader() {
  while (sent_size_ > 0) session_.Turn();
}

// Each page answers for the keys after the last of the page before it, up to its own last.
absl::Status PointLoader::Load(const Contents& contents, const Bounds& stretch,
                               Progress* progress) {
  session_.Refresh();
  std::deque<Bounds> replaced;
  if (phase_.anew) {
    // An empty stretch is read once, and not for each page amid its writes.
    const absl::Status read = session_.ReadLoaded(stretch, [&](const wire::StoredRow& held) {
      replaced.push_back({std::string(held.key), stretch.end});
      return absl::AlreadyExistsError("");
    });
    if (replaced.empty()) WEIR_TRY(read);
  } else {
    replaced = ReplacedIn(contents, stretch);
  }
  Merger merger(contents, stretch, phase_.anew ? Merger::Deletes::kOmit : Merger::Deletes::kGive);
  for (Bounds page{stretch.start};; page.start = page.end) {
    const absl::StatusOr<Rows> found = merger.NextPage();
    WEIR_TRY(found.status());
    WEIR_TRY(worker_pool_.Sleep(limit_.Charge(merger.page_size())));
    Rows rows = *found;
    page.end = rows.empty() ? stretch.end : std::string(rows.back().key) + '\0';
    for (; !replaced.empty(); replaced.pop_front()) {
      const Bounds keys = replaced.front().Intersect(page);
      if (!keys.empty()) {
        for (const wire::StoredRow& row : TakeBefore(rows, keys.start)) WEIR_TRY(Add(row));
        WEIR_TRY(Replace(keys, TakeBefore(rows, keys.end)));
      }
      if (page.EndsBefore(replaced.front().end)) break;
    }
    for (const wire::StoredRow& row : rows) WEIR_TRY(Add(row));
    if (found->empty()) break;
    if (progress == nullptr) continue;
    progress->Count(found->size(), merger.page_size());
    progress->Advance(merger.read_size());
  }
  return Finish();
}

// Reads go on showing the point, while ReadLoaded() gives what has become of it.
absl::Status PointLoader::FallBack(const Bounds& keys) {
  session_.Refresh();
  clears_ = false;
  Bounds rest = keys;
  WEIR_TRY(session_.Read(keys, /*snapshot=*/0, [&](std::string_view /*bytes*/, Rows rows) {
    const Bounds page{rest.start, std::string(rows.back().key) + '\0'};
    rest.start = page.end;
    return Replace(page, rows);
  }));
  if (!rest.empty()) WEIR_TRY(Replace(rest, {}));
  return Finish();
}

absl::Status PointLoader::Finish() {
  ClosePiece();
  WEIR_TRY(Drain(0));
  std::ranges::sort(uncleared_, {}, &Bounds::start);
  for (const Bounds& keys : std::exchange(uncleared_, {})) WEIR_TRY(Replace(keys, {}));
  ClosePiece();
  return Drain(0);
}

absl::Status PointLoader::Replace(const Bounds& keys, Rows rows) {
  if (clears_ &&
      std::ranges::all_of(rows, [](const auto& row) { return row.deadline == kDeleted; })) {
    Queue({keys});
    return Drain(window_);
  }
  // Add() turns the loop, but no page is on its way then.
  WEIR_TRY(session_.ReadLoaded(keys, [&](const wire::StoredRow& held) {
    for (const wire::StoredRow& row : TakeBefore(rows, held.key)) WEIR_TRY(Add(row));
    if (rows.empty() || rows.front().key != held.key)
      return Add({.key = held.key, .deadline = kDeleted});
    if (rows.front().value == held.value && rows.front().deadline == held.deadline)
      rows = rows.subspan(1);
    return absl::OkStatus();
  }));
  for (const wire::StoredRow& row : rows) WEIR_TRY(Add(row));
  return absl::OkStatus();
}

// The keys ascend.
absl::Status PointLoader::Add(const wire::StoredRow& row) {
  if (open_rows_.size() >= kPieceSize || (!open_keys_.end.empty() && row.key >= open_keys_.end)) {
    ClosePiece();
    WEIR_TRY(Drain(window_));
  }
  if (open_rows_.empty()) {
    const RouteMap::Entry& route = session_.reads().locator().routes().Find(row.key);
    open_keys_ = {std::string(row.key), route ? route->range.bounds.end : ""};
  }
  wire::EncodeRow(open_rows_, row);
  last_key_ = row.key;
  return absl::OkStatus();
}

void PointLoader::ClosePiece() {
  if (open_rows_.empty()) return;
  Queue({{std::move(open_keys_.start), last_key_ + '\0'}, std::string(open_rows_.view())});
  open_rows_.Clear();
  open_keys_ = {};
}

void PointLoader::Queue(Piece piece) {
  unsent_size_ += kPieceOverhead + piece.rows.size();
  unsent_.push_back(std::move(piece));
}

absl::Status PointLoader::Drain(size_t size_left) {
  for (session_.Turn(0ns);; session_.Turn()) {
    if (code_ != Code::kOk && sent_size_ == 0) {
      WEIR_TRY(retries_.OnFailure("load", std::exchange(code_, Code::kOk), message_));
      window_ = window_ / 2 + 1;
      session_.Refresh();
    }
    for (; !unsent_.empty() && sent_size_ < window_ && code_ == Code::kOk; unsent_.pop_front())
      Send(std::move(unsent_.front()));
    if (unsent_size_ + sent_size_ <= size_left) return worker_pool_.status();
  }
}

void PointLoader::Send(Piece piece) {
  const size_t size = kPieceOverhead + piece.rows.size();
  unsent_size_ -= size;
  sent_size_ += size;
  auto kept = std::make_unique<Piece>(std::move(piece));
  const wire::LoadRows request{phase_.rank(), kept->interval, kept->rows};
  session_.reads().Ask(client::LeadingKey(request.interval, false), request,
                       [this, size, kept = std::move(kept)](const auto& result, client::Link*) {
                         sent_size_ -= size;
                         OnAnswer(std::move(*kept), result);
                       });
}

void PointLoader::OnAnswer(Piece piece, const rpc::Result<Route>& result) {
  if (result.code == rpc::Code::kInvalid && result.detail == wire::LoadRows::kTooManyClears) {
    clears_ = false;
    return uncleared_.push_back(std::move(piece.interval));
  }
  if (!result.ok()) {
    const Status status = client::ToStatus(result.code, result.detail);
    code_ = status.code;
    message_ = status.message;
    return Queue(std::move(piece));
  }
  retries_.OnProgress();
  window_ = std::min(window_ + piece.rows.size() / 8, kWindowMax);
  session_.reads().locator().Confirm(piece.interval.start, result.reply);
  const Bounds& reached = result.reply.range.bounds;
  if (!reached.EndsBefore(piece.interval.end)) return;
  // The rest keeps at least the last row.
  piece.interval.start = reached.end;
  wire::StoredRow row;
  Reader reader(piece.rows);
  std::string_view rest = reader.rest();
  while (GetRow(reader, row.key, row.value, row.deadline) && row.key < reached.end)
    rest = reader.rest();
  WEIR_CHECK(rest.empty() == piece.rows.empty());
  Queue({std::move(piece.interval), std::string(rest)});
}

}  // namespace weir::backup
