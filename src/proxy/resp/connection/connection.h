#pragma once

#include <memory>

#include "common/base/byte_queue.h"
#include "common/io/net/buffer_budget.h"
#include "proxy/resp/commands/session.h"
#include "proxy/resp/connection/backlog.h"
#include "proxy/resp/connection/burst.h"
#include "proxy/resp/connection/connection_scheduler.h"
#include "proxy/resp/connection/held_replies.h"
#include "proxy/resp/connection/input_fence.h"
#include "proxy/resp/connection/pipeline.h"
#include "proxy/resp/syntax/parser.h"

namespace weir::resp {

// One client: reads its commands as fast as the store and the client itself take the results.
// It refuses some if the client keeps sending more than that, unless it is a bulk load.
// Commands that it has begun are carried out even if the client goes away.
class Connection final : io::Stream::Receiver,
                         Pipeline::Sink,
                         ConnectionScheduler::Member,
                         io::BufferBudget::Holder {
 public:
  // What the connections of one server have in common.
  struct Shared {
    io::Loop& loop;
    client::Submitter& store;
    Options options;
    Spares<Request> requests;
    ConnectionScheduler connection_scheduler{loop, options.in_flight_count_max};
    io::BufferBudget holdings{loop, options.held_size_max};
    size_t input_size = 0;  // That waits on all connections.
    Instant next_warning;
  };

  // `on_finished` runs once the stream is closed and no command is left, and destroys this.
  // `on_killed` runs on any thread, and must have Close() called on this one.
  Connection(Shared& shared, int64_t id, std::unique_ptr<io::Stream> stream, Task on_finished,
             Task on_killed);
  ~Connection() { shared_.options.clients->Remove(record_); }

  // Its replies are dropped.
  void Close();

  // Sends the error, and closes as soon as it has left, because descriptors are short.
  void Dismiss(std::string_view error);

  // Serves on until all that has arrived is answered, because some clients
  // send a whole pipeline again if they get only a part of its replies. A client that leaves no
  // such gap is cut off between two commands. Either way, a command that gets no reply was never
  // begun, so it is safe to send again. Neither happens while AwaitsExec().
  void Stop();

 private:
  // What the next command waits for.
  enum class Wait : uint8_t {
    kInput,
    kRoom,  // For earlier commands to be answered, or their replies read.
    kTurn,
    kLaneRoom,
    kFence,  // To learn whether it was sent before the node last lost its lease.
  };

  size_t OnData(std::string_view bytes) override;
  void OnDrained() override { ReviewSoon(); }
  bool OnEndOfInput() override;
  void OnClose(const absl::Status& reason) override;

  Buffer& Output() override;
  void Splice(Buffer& reply) override;
  size_t unsent() const override { return stream_ ? stream_->unsent() : 0; }
  void OnProgress() override;
  void OnShed() override;
  void OnSlow(const Slot& slot, std::span<const std::string_view> keys) override;

  void OnCalled() override;

  size_t held_size() const override;
  void Shed() override;

  Wait RunCommands(std::string_view& input, ConnectionScheduler::Visit& visit);
  Wait BeginCommands(std::string_view& input, ConnectionScheduler::Visit& visit);
  // Sets next_ if a command is complete. False if more input is needed.
  bool Parse(std::string_view& input);
  bool ShedsNext();
  bool IsBulk() const;
  bool IsSending() const;
  bool IsLaneBehind() const;
  void ReviewPatience();
  // Whether the lane has room for the next command. If that is gone, it has been refused instead.
  bool AdmitNext(ConnectionScheduler::Visit& visit, size_t load);
  void Submit(std::unique_ptr<Request> request, size_t load = 0);
  void SubmitHeldReplies();
  void RefuseNext(std::string_view error);
  void SubmitError(std::string_view error, std::string_view command_name = "");
  void QuitWith(std::string_view error);
  void AfterCommands();

  bool HasRoom() const;
  bool AwaitsReader() const;
  bool ShouldRead() const;
  bool IsServed() const;
  bool HasBacklogRoom() const;
  void PauseOrRead();
  void CountInput();

  void ReviewSoon() { review_timer_.Within(0ns); }
  void Review();
  void ReviewEnd();
  void ReviewStop();
  bool AwaitsExec() const;
  bool IsCutOff() const;
  void WatchReader();
  void DeclareHeldSize();

  Shared& shared_;
  std::unique_ptr<io::Stream> stream_;  // Null once closed.
  Task on_finished_;
  ClientRecord record_;
  Session session_;
  Parser parser_;
  Pipeline pipeline_;
  HeldReplies held_replies_{shared_.loop, [this] { SubmitHeldReplies(); }};
  Buffer discarded_;

  ByteQueue input_;
  std::unique_ptr<Request> next_;  // Parsed, but not begun.
  // Offsets in the input: how far it has been read and parsed, and where `next_` begins and ends.
  uint64_t received_size_ = 0;
  uint64_t parsed_size_ = 0;
  uint64_t next_start_ = 0;
  uint64_t next_end_ = 0;
  uint64_t arrived_size_ = 0;    // With unread input, when the kernel was last asked.
  size_t whole_read_count_ = 0;  // In a row, that ended with a command and were parsed at once.
  InputFence fence_;
  Backlog backlog_{shared_.connection_scheduler.backlogs()};
  size_t counted_input_size_ = 0;
  std::optional<Instant> awaits_lane_since_;
  Instant received_at_;
  Instant answered_at_ = Instant::min();
  Burst burst_;
  Wait wait_ = Wait::kInput;
  bool input_ended_ = false;
  bool dismissed_ = false;
  bool output_ended_ = false;
  size_t watched_unsent_size_ = 0;
  Instant last_progress_;
  std::optional<Instant> stop_began_;
  io::Timer review_timer_;
};

}  // namespace weir::resp
