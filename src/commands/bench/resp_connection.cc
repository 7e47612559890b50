#include "commands/bench/resp_connection.h"

#include <algorithm>

#include "commands/bench/driver.h"
#include "common/base/lists.h"
#include "proxy/resp/syntax/writer.h"

namespace weir::bench {
namespace {

using Type = Reply::Type;

Status::Code CodeOf(std::string_view error) {
  // Weir's word, and those of other stores for a refusal that passes.
  constexpr std::string_view kRefusals[] = {"BUSY",        "LOADING",    "TRYAGAIN",
                                            "CLUSTERDOWN", "MASTERDOWN", "NOREPLICAS"};
  const std::string_view word = error.substr(0, error.find(' '));
  if (word == "UNKNOWN") return Status::Code::kUnknown;
  return Has(kRefusals, word) ? Status::Code::kBusy : Status::Code::kInvalid;
}

bool Fits(const RespConnection::Callback& done, Type type) {
  if (type == Type::kError) return true;
  if (std::holds_alternative<ScanCallback>(done)) return type == Type::kRows;
  if (std::holds_alternative<GetCallback>(done)) return type == Type::kBulk || type == Type::kNull;
  if (std::holds_alternative<TransactionCallback>(done))
    return type == Type::kDone || type == Type::kNull;
  return type == Type::kSimple || type == Type::kInteger;
}

void Deliver(const RespConnection::Callback& callback, Status status, const Reply& reply) {
  std::visit(Overloaded{[&](const WriteCallback& done) { done(status); },
                        [&](const GetCallback& done) {
                          done(status, reply.type == Type::kBulk ? Value(reply.text) : Value());
                        },
                        [&](const ScanCallback& done) { done(status, reply.rows); },
                        [&](const TransactionCallback& done) {
                          const bool failed = status.ok() && reply.type == Type::kNull;
                          done(failed ? Status{Status::Code::kCheckFailed} : status, {});
                        }},
             callback);
}

}  // namespace

void RespConnection::Send(std::span<const std::string_view> words, Callback done) {
  if (!stream_) Dial();
  Buffer& out = commands_.size() < pipeline_ ? stream_->Output() : held_;
  const size_t size_before = out.size();
  resp::Writer writer(out);
  writer.Array(words.size());
  for (const std::string_view word : words) writer.Bulk(word);
  commands_.Push({std::move(done), out.size() - size_before});
}

void RespConnection::Dial() {
  stream_ = loop_.DialPlain(address_);
  stream_->Start(*this);
  if (password_.empty()) return;
  // If it is refused, so are the commands after it.
  Send(std::array<std::string_view, 2>{"AUTH", password_}, WriteCallback([](Status) {}));
}

size_t RespConnection::OnData(std::string_view bytes) {
  size_t used = 0;
  while (used < bytes.size()) {
    Reply reply;
    const ReplyParser::Progress progress = parser_.Parse(bytes.substr(used), reply);
    if (progress == ReplyParser::Progress::kIncomplete) break;
    if (progress == ReplyParser::Progress::kMalformed || commands_.empty() ||
        !Fits(commands_.front().done, reply.type)) {
      OnClose(absl::DataLossError("unexpected reply"));
      return bytes.size();
    }
    used += reply.size;

    const Callback done = commands_.Pop().done;
    ++ended_count_;
    if (commands_.size() >= pipeline_) {
      const size_t size = commands_.items()[pipeline_ - 1].size;
      stream_->Output().Append(held_.view().substr(0, size));
      held_.Consume(size);
    }
    Deliver(done, reply.type == Type::kError ? Status{CodeOf(reply.text), reply.text} : Status(),
            reply);
  }
  return used;
}

void RespConnection::OnClose(const absl::Status& reason) {
  const size_t sent = stream_->ever_connected() ? pipeline_ : 0;
  const std::string refusal = address_ + ": " + std::string(reason.message());
  const Fifo<Command> broken = std::exchange(commands_, {});
  const std::span<const Command> commands = broken.items();
  ended_count_ += commands.size();
  stream_.reset();
  parser_ = {};
  held_.Clear();
  for (size_t i = 0; i < commands.size(); ++i) {
    const bool in_doubt =
        i < sent && (std::holds_alternative<WriteCallback>(commands[i].done) ||
                     std::holds_alternative<TransactionCallback>(commands[i].done));
    Deliver(commands[i].done,
            in_doubt ? Status{Status::Code::kUnknown, kConnectionBroke}
                     : Status{Status::Code::kBusy, refusal},
            {});
  }
}

}  // namespace weir::bench
