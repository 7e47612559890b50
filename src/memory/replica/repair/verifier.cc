#include "memory/replica/repair/verifier.h"

#include "memory/replica/replica.h"

namespace weir::replica {
namespace {

using rpc::Code;

constexpr size_t kJobCountMax = 4096;
// A byte that is copied is read, sent, written and synced.
constexpr uint64_t kReadsPerCopy = 4;
constexpr Duration kFlushLookPeriod = 2ms;
// Other checks may be waiting for their turn.
constexpr Duration kFlushPatience = 2s;

}  // namespace

void Verifier::Serve(rpc::ReplyTo to, const wire::Verify& request) {
  if (request.keys.empty()) return server_.Fail(to, Code::kInvalid, "there are no keys to verify");
  const auto same = std::ranges::find(jobs_, request, &Job::request);
  if (same != jobs_.end()) return same->callers.push_back(to);
  if (jobs_.size() >= kJobCountMax) return server_.Fail(to, Code::kBusy, "other copies go first");
  const auto job = jobs_.emplace(jobs_.end(), context_, request);
  job->callers.push_back(to);
  request.urgent ? Begin(job) : next_turn_.Within(0s);
}

// The latest goes first, so that a check of all keys holds up no move or catch-up.
void Verifier::BeginNextPaced() {
  auto latest = jobs_.end();
  for (auto job = jobs_.begin(); job != jobs_.end(); ++job) {
    if (job->request.urgent) continue;
    if (job->began) return;
    latest = job;
  }
  if (latest != jobs_.end()) Begin(latest);
}

io::Executor& Verifier::ExecutorOf(const Job& job) const {
  const Environment& environment = context_.node.environment;
  return job.request.urgent ? environment.flushers : environment.mergers;
}

void Verifier::Begin(Jobs::iterator job) {
  job->began = context_.loop.now();
  AwaitCheckpoint(job);
}

void Verifier::AwaitCheckpoint(Jobs::iterator job) {
  const Bounds& keys = job->request.keys;
  Replica* replica = context_.node.Find(job->request.range);
  if (replica == nullptr) return End(job, Code::kRetry, "the range is unknown");
  const std::lock_guard lock(*replica);
  replica->Absorb();
  Contents* contents = replica->contents();
  if (contents == nullptr || !replica->failure().empty() || !replica->durable() ||
      contents->state().range.bounds.Intersect(keys) != keys) {
    return End(job, Code::kRetry, "it has no saved copy of those keys");
  }
  if (job->applied == 0) job->applied = contents->applied();
  if (replica->FlushTo(job->applied) && replica->saved_position() >= job->applied) {
    job->check.emplace(*contents->tree().Files(), keys);
    return job->next_step.After(0s, [this, job] { ReadCheckpoint(job); });
  }
  if (context_.loop.now() - kFlushPatience > job->began) {
    return End(job, Code::kRetry, "its flush has not ended");
  }
  job->next_step.After(kFlushLookPeriod, [this, job] { AwaitCheckpoint(job); });
}

void Verifier::ReadCheckpoint(Jobs::iterator job) {
  Node& node = context_.node;
  context_.offloader.Run(
      ExecutorOf(*job),
      [&node, job] { return node.engine->HasSoundCheckpoint(job->request.range); },
      [this, &node, job](bool sound) {
        if (sound) return Step(job);
        Replica& replica = node.Obtain(job->request.range);
        const std::lock_guard lock(replica);
        replica.SaveAgain();
        End(job, Code::kDamaged, "its checkpoint is damaged");
      });
}

void Verifier::Step(Jobs::iterator job) {
  if (job->check->done()) return AwaitJournal(job);
  context_.offloader.Run(
      ExecutorOf(*job), [job] { return job->check->Step(); },
      [this, job](const absl::StatusOr<uint64_t>& size) {
        if (!size.ok()) return End(job, Code::kDamaged, std::string(size.status().message()));
        if (job->request.urgent) return Step(job);
        job->next_step.AfterBytes(*size / kReadsPerCopy, [this, job] { Step(job); });
      });
}

// Under --ack memory, the rest of the keys may be in memory alone.
void Verifier::AwaitJournal(Jobs::iterator job) {
  context_.node.journal->WhenDurable([this, job](bool durable) {
    context_.loop.Post([this, job, durable] {
      End(job, durable ? Code::kOk : Code::kDamaged, "the journal failed");
    });
  });
}

void Verifier::End(Jobs::iterator job, Code code, std::string_view detail) {
  for (const rpc::ReplyTo to : job->callers) {
    code == Code::kOk ? server_.Reply(to, rpc::Done{}) : server_.Fail(to, code, detail);
  }
  jobs_.erase(job);
  next_turn_.Within(0s);
}

}  // namespace weir::replica
