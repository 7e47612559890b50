#include "memory/replica/feed/log_copy.h"

#include "common/io/disk/file_error.h"

namespace weir::replica {

using rpc::Code;

LogCopy::LogCopy(JobContext& context, wire::CopyLogFile request, const LogFile& file,
                 LogArchive::PieceId piece, Done done)
    : context_(context),
      request_(std::move(request)),
      piece_(piece),
      done_(std::move(done)),
      draft_(context.node.files_disk, file),
      next_step_(context) {
  context_.node.imports.Begin(/*cleaned_by=*/0);  // It may bring back what a purge has removed.
  Fetch();
}

void LogCopy::Fetch() {
  context_.sources.Call(request_.node, request_.address,
                        wire::FetchLogFile{request_.extent, draft_.sector_count()},
                        [this](const auto& result) {
                          result.ok() ? Write(result.reply.sectors)
                                      : Abandon(result.code, std::string(result.detail));
                        });
}

void LogCopy::Write(std::string_view sectors) {
  context_.node.fetched_bytes += sectors.size();
  io::SectorBuffer buffer(sectors.size());
  std::ranges::copy(sectors, buffer.data());
  context_.offloader.Run(
      context_.node.environment.mergers,
      [this, buffer = std::move(buffer)] {
        return buffer.size() == 0 ? draft_.Finish() : draft_.Append(buffer.view());
      },
      [this, size = sectors.size()](const absl::Status& status) {
        if (!status.ok()) {
          return End(io::IsShortage(status) ? Code::kTooLarge : Code::kBusy,
                     std::string(status.message()));
        }
        size == 0 ? End(Code::kOk) : next_step_.AfterBytes(size, [this] { Fetch(); });
      });
}

void LogCopy::Abandon(Code code, std::string detail) {
  context_.offloader.Run(
      context_.node.environment.mergers,
      [this] {
        draft_.Abandon();
        return true;
      },
      [this, code, detail = std::move(detail)](bool /*done*/) {
        End(rpc::IsReply(code) ? code : Code::kRetry, detail);
      });
}

void LogCopy::End(Code code, std::string_view detail) {
  context_.node.log_archive.EndWrite(piece_, /*stored=*/code == Code::kOk);
  context_.node.imports.End(/*cleaned_by=*/0, /*failed=*/code != Code::kOk);
  context_.node.wake_job_scheduler();
  std::exchange(done_, nullptr)(code, detail);
}

}  // namespace weir::replica
