#pragma once

#include "memory/replica/job_context.h"

namespace weir::replica {

// Carries out one wire::CopyLogFile, at the pace of the node's other copies.
class LogCopy {
 public:
  // Never runs inside the constructor, and may destroy the copy.
  using Done = absl::AnyInvocable<void(rpc::Code, std::string_view detail)>;

  // `file` and `piece` are from LogArchive::BeginCopy().
  LogCopy(JobContext& context, wire::CopyLogFile request, const LogFile& file,
          LogArchive::PieceId piece, Done done);

 private:
  void Fetch();
  void Write(std::string_view sectors);
  void Abandon(rpc::Code code, std::string detail);
  void End(rpc::Code code, std::string_view detail = {});

  JobContext& context_;
  const wire::CopyLogFile request_;
  const LogArchive::PieceId piece_;
  Done done_;
  LogFileDraft draft_;
  StepTimer next_step_;
};

}  // namespace weir::replica
