#pragma once

#include <memory>

#include "io/loop.h"
#include "resp/parser.h"
#include "resp/pipeline.h"
#include "resp/session.h"

namespace weir::resp {

// One client: reads its commands as fast as the store and the client itself take the results.
// Commands that it has begun are carried out even if the client goes away.
class Connection final : io::Stream::Receiver, Pipeline::Sink {
 public:
  // What the connections of one server have in common.
  struct Shared {
    io::Loop& loop;
    Store& store;
    Options options;
    RequestPool pool;
  };

  // `on_finished` runs once the stream is closed and no command is left, and destroys this.
  Connection(Shared& shared, int64_t id, std::unique_ptr<io::Stream> stream, Task on_finished);

 private:
  size_t OnData(std::string_view bytes) override;
  void OnDrained() override { ReviewSoon(); }
  bool OnEndOfInput() override;
  void OnClose(const absl::Status& reason) override;

  Buffer& Output() override;
  void OnReplies() override;

  // False if more input is needed.
  bool RunCommand(std::string_view& input);
  bool HasRoom() const;
  bool AwaitsReader() const;
  bool ShouldReadAhead() const;

  void ReviewSoon() { review_timer_.Within(0ns); }
  void Review();
  void WatchReader();
  void Close();

  Shared& shared_;
  std::unique_ptr<io::Stream> stream_;  // Null once closed.
  Task on_finished_;
  Session session_;
  Parser parser_;
  Pipeline pipeline_;
  Buffer discarded_;

  size_t backlog_size_ = 0;  // Input that was left in the stream for want of room or time.
  bool input_ended_ = false;
  size_t watched_unsent_size_ = 0;
  Instant last_progress_;
  io::Timer review_timer_;
};

}  // namespace weir::resp
