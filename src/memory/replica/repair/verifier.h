#pragma once

#include <list>

#include "common/rpc/server.h"
#include "memory/replica/job_context.h"
#include "memory/store/repair/file_check.h"
#include "protocol/wire/replica_calls.h"

namespace weir::replica {

// Answers wire::Verify on one loop. Urgent calls begin at once. The others take turns, at the pace
// of copies and at low priority.
//
// It reads all that a restart would need for those keys: the checkpoint and its files. A flush
// comes first, so that the journal is not among that.
class Verifier {
 public:
  Verifier(JobContext& context, rpc::Server& server) : context_(context), server_(server) {}

  void Serve(rpc::ReplyTo to, const wire::Verify& request);

 private:
  struct Job {
    Job(JobContext& context, wire::Verify its_request)
        : request(std::move(its_request)), next_step(context) {}

    const wire::Verify request;
    std::vector<rpc::ReplyTo> callers;
    std::optional<Instant> began;
    Position applied = 0;  // At that time.
    std::optional<store::FileCheck> check;
    StepTimer next_step;
  };
  using Jobs = std::list<Job>;

  void Begin(Jobs::iterator job);
  void AwaitCheckpoint(Jobs::iterator job);
  void ReadCheckpoint(Jobs::iterator job);
  void Step(Jobs::iterator job);
  void AwaitJournal(Jobs::iterator job);
  void End(Jobs::iterator job, rpc::Code code, std::string_view detail);
  void BeginNextPaced();
  io::Executor& ExecutorOf(const Job& job) const;

  JobContext& context_;
  rpc::Server& server_;
  Jobs jobs_;
  io::Timer next_turn_{context_.loop, [this] { BeginNextPaced(); }};
};

}  // namespace weir::replica
