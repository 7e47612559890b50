#include "common/io/net/socket_stream.h"

#include <absl/cleanup/cleanup.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/copy.h"
#include "common/base/counter.h"
#include "common/base/histogram.h"

namespace weir::io {

struct SocketStream::Traffic {
  Counter sent;
  Counter received;
  Histogram input_waits;
  Histogram output_waits;
};

namespace {

// A larger remainder is extended where it lies, rather than copied to the loop's read buffer.
constexpr size_t kSmallRemainderSize = 16 * kKiB;
// A read tells when its last packet came, so a short one dates its bytes better.
constexpr size_t kDatedReadSize = 64 * kKiB;
// What an idle stream may keep in each direction.
constexpr size_t kKeptCapacity = 2 * kKiB;
// What all of a loop's streams may keep until they are trimmed.
constexpr size_t kLoopKeptCapacity = 16 * kMiB;
constexpr Duration kTrimPeriod = 1s;
// What a source is asked for at a time, and how often in a turn.
constexpr int kFillSize = 240 * kKiB;
constexpr int kFillCountMax = 4;
constexpr size_t kSentPieceCountMax = 16;
// Plain text that is encrypted for one send, and for one turn.
constexpr size_t kBatchSize = 128 * kKiB;
constexpr size_t kEncryptedSizeMax = 2 * kMiB;

// How long input may wait for a reply to carry its acknowledgment. The kernel would wait for 40 ms.
constexpr Duration kAcknowledgmentDelay = 10ms;

// The kernel's times are coarse by this much at most.
constexpr Duration kJiffy = 10ms;

constexpr std::string_view kInputWait = "weir_net_input_wait_seconds";
constexpr std::string_view kInputWaitHelp = "For each read, since its last packet arrived.";
constexpr std::string_view kOutputWait = "weir_net_output_wait_seconds";
constexpr std::string_view kOutputWaitHelp =
    "For each send, since the turn of its first bytes began.";

// Indexed by Service.
SocketStream::Traffic traffic[] = {
    {{"weir_net_plain_sent_bytes_total", "Bytes sent on RESP connections."},
     {"weir_net_plain_received_bytes_total", "Bytes received on RESP connections."},
     {kInputWait, kInputWaitHelp, {"service", "plain"}},
     {kOutputWait, kOutputWaitHelp, {"service", "plain"}}},
    {{"weir_net_owner_sent_bytes_total", "Bytes sent between clients and owners."},
     {"weir_net_owner_received_bytes_total", "Bytes received between clients and owners."},
     {kInputWait, kInputWaitHelp, {"service", "owner"}},
     {kOutputWait, kOutputWaitHelp, {"service", "owner"}}},
    {{"weir_net_verbs_sent_bytes_total", "Bytes sent for one-sided verbs."},
     {"weir_net_verbs_received_bytes_total", "Bytes received for one-sided verbs."},
     {kInputWait, kInputWaitHelp, {"service", "verbs"}},
     {kOutputWait, kOutputWaitHelp, {"service", "verbs"}}},
    {{"weir_net_replica_sent_bytes_total", "Bytes sent for calls to replicas."},
     {"weir_net_replica_received_bytes_total", "Bytes received for calls to replicas."},
     {kInputWait, kInputWaitHelp, {"service", "replica"}},
     {kOutputWait, kOutputWaitHelp, {"service", "replica"}}},
    {{"weir_net_lease_sent_bytes_total", "Bytes sent for leases."},
     {"weir_net_lease_received_bytes_total", "Bytes received for leases."},
     {kInputWait, kInputWaitHelp, {"service", "lease"}},
     {kOutputWait, kOutputWaitHelp, {"service", "lease"}}},
};

SocketStream::Traffic& TrafficOf(std::optional<Service> service) {
  const size_t index = service ? static_cast<size_t>(*service) : 0;
  WEIR_CHECK(index < std::size(traffic));
  return traffic[index];
}

std::optional<tcp_info> InfoOf(const FileDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return std::nullopt;
  return info;
}

Duration RoundTripOf(const tcp_info& info) {
  return std::min(info.tcpi_min_rtt, info.tcpi_rtt) * 1us;
}

size_t UnreadSize(const FileDescriptor& socket) {
  int size = 0;
  ioctl(socket.get(), FIONREAD, &size);
  return size;
}

// Since data last went either way.
Duration QuietTime(const FileDescriptor& socket) {
  const tcp_info info = InfoOf(socket).value_or(tcp_info{});
  return std::min(info.tcpi_last_data_sent, info.tcpi_last_data_recv) * 1ms;
}

Duration DurationOf(const timespec& time) { return time.tv_sec * 1s + time.tv_nsec * 1ns; }

}  // namespace

// The kernel stamps packets by its wall clock, which a preloaded library may show otherwise.
ArrivalClock::Reading SocketStream::ReadClocks() {
  timespec wall{};
  syscall(SYS_clock_gettime, CLOCK_REALTIME, &wall);
  return {DurationOf(wall), Now()};
}

// The peer had to wait for this side's packet of TCP's handshake. If that was sent twice, there is
// no telling when the first one left.
Instant SocketStream::OpenedAfter(const FileDescriptor& accepted) {
  const Instant now = Now();
  const std::optional<tcp_info> info = InfoOf(accepted);
  if (!info || info->tcpi_total_retrans > 0) return Instant::min();
  return now - info->tcpi_last_data_sent * 1ms - info->tcpi_rtt * 1us - kJiffy;
}

SocketStream::SocketStream(EpollLoop& loop, const std::string& address,
                           std::optional<Purpose> purpose)
    : Watcher(loop, /*in_crowd=*/false, purpose ? RankOfAnswers(purpose->service) : Rank::kAnswers),
      traffic_(TrafficOf(purpose ? std::optional(purpose->service) : std::nullopt)) {
  connector_ = std::make_unique<Connector>(loop, address, std::move(purpose),
                                           [this](auto opened) { OnOpened(std::move(opened)); });
}

SocketStream::SocketStream(EpollLoop& loop, Connection connection, std::optional<Service> service)
    : Watcher(loop, /*in_crowd=*/!service),
      traffic_(TrafficOf(service)),
      tls_(std::move(connection.tls)),
      opened_after_(connection.opened_after),
      ever_connected_(true),
      wire_version_(connection.wire_version) {
  Exchange(std::move(connection.socket));
  WatchPeer(std::move(connection.peer));
  if (tls_ && in_crowd()) dates_.OnHandshake(Now(), AskForFlow());
}

SocketStream::~SocketStream() {
  if (socket() && !output_.empty() && (output_held_ || source_ != nullptr)) Send(SIZE_MAX);
  loop().kept_capacity() -= kept_capacity_;
  if (socket() && output_.empty() && !output_ended_) SendEndNotice();
}

// Some TLS clients take a close without notice for an attack.
void SocketStream::SendEndNotice() {
  if (!tls_) return;
  Buffer notice;
  tls_->EncryptEnd(notice);
  send(socket().get(), notice.data(), notice.size(), MSG_NOSIGNAL);
}

void SocketStream::Start(Receiver& receiver) {
  receiver_ = &receiver;
  MarkDirty();
}

void SocketStream::OnOpened(absl::StatusOr<Connection> connection) {
  connector_.reset();
  if (!connection.ok()) return Close(connection.status());
  Exchange(std::move(connection->socket));
  tls_ = std::move(connection->tls);
  ever_connected_ = true;
  wire_version_ = connection->wire_version;
  WatchPeer(std::move(connection->peer));
  MarkDirty();
  if (limits_kernel_queue_) LimitKernelQueue();
  if (source_ != nullptr) source_->OnConnected();
}

void SocketStream::WatchPeer(JudgedPeer peer) {
  if (!peer.check) return;
  peer_watch_ = std::make_unique<PeerWatch>(loop(), std::move(peer), [this](const auto& refusal) {
    if (socket()) Close(refusal);
  });
}

void SocketStream::LimitKernelQueue() {
  limits_kernel_queue_ = true;
  if (socket())
    setsockopt(socket().get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kFillSize, sizeof kFillSize);
}

void SocketStream::Finish() {
  if (linger_timer_) return;
  Pause(false);
  linger_timer_ = std::make_unique<Timer>(loop(), [this] { Linger(); });
  linger_timer_->After(1ms);  // Behind the output of this turn.
}

// Polls, because a socket does not say when its peer has acknowledged the output.
void SocketStream::Linger() {
  if (!socket()) return;
  if (output_.empty()) {
    // Asked first, since the notice counts as traffic.
    const bool is_over = IsAcknowledged(socket()) && QuietTime(socket()) >= kLingerTime;
    if (!std::exchange(output_ended_, true)) {
      SendEndNotice();
      shutdown(socket().get(), SHUT_WR);
    }
    if (is_over) return Close(absl::UnavailableError("the connection has ended"));
  }
  linger_timer_->After(kLingerPeriod);
}

void SocketStream::Pause(bool paused) {
  if (paused_ == paused) return;
  paused_ = paused;
  if (in_crowd()) {
    NoteIfEmpty();
    watched_since_ = Instant::max();
    if (!paused) dates_.OnHeldBack(Now(), AskForFlow());
  }
  MarkDirty();
  if (!paused) Later([this] { OfferRemainder(); });
}

bool SocketStream::ShouldYield() {
  if (!loop().ShareIsUsed()) return false;
  OfferAgain();
  return true;
}

void SocketStream::OfferAgain() {
  yielded_ = true;
  Revisit();
}

std::string SocketStream::peer_address() const {
  SocketAddress peer{.size = sizeof peer.storage};
  if (getpeername(socket().get(), reinterpret_cast<sockaddr*>(&peer.storage), &peer.size) != 0)
    return "";
  return peer.ToString();
}

Stream::Inflow SocketStream::Acknowledge() {
  const int on = 1;
  setsockopt(socket().get(), IPPROTO_TCP, TCP_QUICKACK, &on, sizeof on);
  const size_t unread = UnreadSize(socket());
  const Instant now = Now();
  const tcp_info info = InfoOf(socket()).value_or(tcp_info{});
  round_trip_ = RoundTripOf(info);
  window_end_ = info.tcpi_bytes_acked + info.tcpi_snd_wnd;
  NoteAcknowledgment(now);
  return {.unread = unread + (tls_ ? tls_->unfinished_size() : 0),
          .round_trip = info.tcpi_rtt * 1us,
          .last_arrival = now - info.tcpi_last_data_recv * 1ms - kJiffy,
          .packet_count = info.tcpi_data_segs_in,
          .packet_bytes = info.tcpi_bytes_received,
          .packet_size_max = info.tcpi_snd_mss};
}

InputDates::Flow SocketStream::AskForFlow() const {
  const tcp_info info = InfoOf(socket()).value_or(tcp_info{});
  return {.unread = UnreadSize(socket()),
          .packet_size_max = info.tcpi_snd_mss,
          .round_trip = RoundTripOf(info)};
}

void SocketStream::NoteAcknowledgment(Instant now) {
  acknowledgment_timer_.Cancel();
  dates_.OnAcknowledged(now, round_trip_);
}

void SocketStream::NoteWholeInput() {
  if (!dates_.is_held() || paused_ || !socket() || (tls_ && tls_->unfinished_size() > 0)) return;
  const Instant now = Now();
  if (UnreadSize(socket()) == 0) dates_.OnEmptyAfterMessage(now);
}

void SocketStream::NoteIfEmpty() {
  const Instant served_until = loop().crowd_served_until();
  if (served_until > watched_since_) dates_.OnEmpty(served_until);
}

void SocketStream::OnEvents(uint32_t events) {
  if (!socket()) return;
  const bool broken = (events & (EPOLLERR | EPOLLHUP)) != 0;
  if (broken && paused_) {
    const int error = PendingError(socket());
    return Close(SocketError(error != 0 ? error : ECONNRESET));
  }
  const auto alive = AliveCheck();
  if (std::exchange(yielded_, false)) {
    OfferRemainder();
    if (alive() && (unread_ || (events & EPOLLIN) != 0)) {
      unread_ = true;
      Revisit();
    }
  } else if (const bool readable = std::exchange(unread_, false) || (events & EPOLLIN) != 0;
             broken || (readable && !paused_ && !input_ended_)) {
    // What a peer sent before it broke the connection is read first.
    Read();
  }
  if (!broken && (events & EPOLLOUT) != 0 && alive() && socket()) OnWritable();
}

void SocketStream::Read() {
  const std::span<char> shared = loop().read_buffer();
  const size_t held = remainder_.size();
  const bool in_place = held > kSmallRemainderSize;
  char* room = in_place ? remainder_.Reserve(shared.size()) : shared.data() + held;
  const size_t room_size = shared.size() - (in_place ? 0 : held);
  const bool in_parts = loop().running() && !in_crowd();
  const size_t size_max = std::min(room_size - (tls_ ? TlsSession::kRecordSize : 0),
                                   in_parts ? kDatedReadSize : ration());
  char* landing = tls_ ? loop().record_buffer().Reserve(size_max) : room;
  ssize_t count = Receive({landing, size_max});
  if (count == 0) return OnInputEnded();
  if (count < 0) {
    if (errno != EAGAIN) Close(SocketError(errno));
    return;
  }
  traffic_.received.Add(count);
  const bool filled = std::cmp_equal(count, size_max);
  loop().CountSocketCall(false);
  if (filled && !in_parts) loop().NoteInputLeft();
  unread_ = filled && in_parts;
  if (unread_) Revisit();
  if (in_crowd()) loop().CountCrowdBytes(count);
  if (tls_) {
    const auto opened = tls_->Open({landing, static_cast<size_t>(count)}, {room, room_size});
    if (!opened.ok()) return Close(absl::UnavailableError(opened.status().message()));
    // The socket then reports the end of the input in its turn.
    if (tls_->peer_ended()) shutdown(socket().get(), SHUT_RD);
    if (*opened == 0) return;
    count = static_cast<ssize_t>(*opened);
  }
  if (in_place) {
    remainder_.Commit(count);
    NoteUse(remainder_.size());
    return OfferRemainder();
  }
  CopyBytes(remainder_.view(), shared.data());
  remainder_.Clear();
  Offer({shared.data(), held + count});
}

ssize_t SocketStream::Receive(std::span<char> room) {
  iovec piece{room.data(), room.size()};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(timespec))];
  msghdr message{
      .msg_iov = &piece, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
  const Instant began = Now();
  const ssize_t count = recvmsg(socket().get(), &message, 0);
  if (count <= 0) return count;
  const cmsghdr* stamp = CMSG_FIRSTHDR(&message);
  const ArrivalClock::Reading now = ReadClocks();
  arrivals_.OnInput(
      stamp == nullptr
          ? now.wall
          : DurationOf(Load<timespec>(reinterpret_cast<const char*>(CMSG_DATA(stamp)))),
      now);
  if (in_crowd()) {
    NoteIfEmpty();
    if (watched_since_ != Instant::max()) watched_since_ = now.steady;
    dates_.OnRead(count, /*emptied=*/std::cmp_less(count, room.size()), arrivals_.arrival(), began,
                  now.steady, [this] { return AskForFlow(); });
    acknowledgment_timer_.Within(kAcknowledgmentDelay);
  }
  loop().totals().Add(LoopTotals::kReceives);
  loop().totals().Add(LoopTotals::kReceiving, Now() - began);
  traffic_.input_waits.Observe(std::max<Duration>(began - arrivals_.arrival(), 0ns));
  return count;
}

void SocketStream::OnInputEnded() {
  if (!std::exchange(input_ended_, true) && receiver_->OnEndOfInput()) return MarkDirty();
  Close(absl::UnavailableError("the peer closed the connection"));
}

void SocketStream::Offer(std::string_view bytes) {
  const auto alive = AliveCheck();
  const size_t used = receiver_->OnData(bytes);
  if (used == bytes.size() || !alive()) return;
  remainder_.Append(bytes.substr(used));
  NoteUse(remainder_.size());
}

void SocketStream::OfferRemainder() {
  if (paused_ || (remainder_.empty() && source_ == nullptr)) return;
  const auto alive = AliveCheck();
  // The bytes must outlast the stream, if the receiver destroys it.
  Buffer bytes = std::move(remainder_);
  bytes.Consume(receiver_->OnData(bytes.view()));
  if (!alive()) return;
  remainder_ = std::move(bytes);
  CountKept();
}

void SocketStream::Flush() {
  if (!socket()) {
    backed_up_ = !output_.empty();
    if (source_ != nullptr) source_->OnLeftOver();
    return;
  }
  const size_t size = sendable();
  const bool has_news = !backed_up_ && size > 0;
  const bool was_held =
      std::exchange(output_held_, has_news && !TakeSend() && size < kFullSendSize);
  if (!was_held) held_since_ = loop().now();
  if (has_news && !output_held_) {
    traffic_.output_waits.Observe(Now() - held_since_);
    // After an error the output stays, and the socket reports the error in the next turn.
    FillAndSend(SIZE_MAX);
    backed_up_ = sendable() > 0;
    // The receiver may have paused because of output that then went all at once.
    if (!backed_up_ && (paused_ || was_held)) {
      Later([this] {
        if (output_.empty()) receiver_->OnDrained();
      });
    }
  }
  if (source_ != nullptr && (backed_up_ || output_held_)) source_->OnLeftOver();
  if (receiver_ == nullptr) return;
  const uint32_t events = (paused_ || input_ended_ ? 0U : EPOLLIN) | (backed_up_ ? EPOLLOUT : 0U);
  if (absl::Status status = Watch(events); !status.ok()) {
    Later([this, status] { Close(status); });
  } else if (in_crowd() && !paused_ && watched_since_ == Instant::max()) {
    watched_since_ = Now();
  }
}

int SocketStream::FillAndSend(size_t size_max) {
  if (source_ == nullptr) return Send(size_max);
  loop().CountSend();
  // All sockets fill one queue, which stays in the cache. One that has bytes left over keeps it.
  const bool borrows = output_.empty();
  if (borrows) std::swap(output_, loop().send_queue());
  const absl::Cleanup give_back = [&] {
    if (borrows && output_.empty()) std::swap(output_, loop().send_queue());
    CountKept();
  };
  for (int count = 0; count < kFillCountMax; ++count) {
    source_->Fill(kFillSize);
    if (output_.empty()) return 0;
    if (const int error = Send(size_max); error != 0 || !output_.empty()) return error;
  }
  loop().CountSocketCall(/*fell_short=*/true);
  return 0;
}

int SocketStream::Send(size_t size_max) {
  NoteUse(output_.size());
  if (tls_) return SendEncrypted(std::min(size_max, kEncryptedSizeMax));
  std::array<iovec, kSentPieceCountMax> pieces;
  msghdr message{.msg_iov = pieces.data()};
  output_.VisitPieces([&](std::string_view piece) {
    const size_t size = std::min(piece.size(), size_max);
    pieces[message.msg_iovlen++] = {const_cast<char*>(piece.data()), size};
    size_max -= size;
    return size_max > 0 && message.msg_iovlen < pieces.size();
  });
  const Instant began = Now();
  const ssize_t count = sendmsg(socket().get(), &message, MSG_NOSIGNAL);
  if (count < 0) return errno == EAGAIN ? 0 : errno;
  output_.Consume(count);
  CountSent(count, !output_.empty(), began);
  return 0;
}

int SocketStream::SendEncrypted(size_t size_max) {
  for (size_t size = 0; size < size_max && !output_.empty();) {
    const bool fresh = encrypted_size_ == 0;
    Buffer& records = fresh ? loop().record_buffer() : unsent_records_;
    if (fresh && !EncryptBatch(std::min(kBatchSize, size_max - size), records)) return EPROTO;
    const Instant began = Now();
    const ssize_t count = send(socket().get(), records.data(), records.size(), MSG_NOSIGNAL);
    const int error = count < 0 && errno != EAGAIN ? errno : 0;
    if (count > 0) records.Consume(count);
    const bool all_went = records.empty();
    if (all_went) {
      size += encrypted_size_;
      output_.Consume(std::exchange(encrypted_size_, 0));
      unsent_records_ = Buffer();
    } else if (fresh) {
      unsent_records_.Append(records.view());
      records.Clear();
    }
    if (count > 0) CountSent(count, !all_went || (size >= size_max && !output_.empty()), began);
    if (!all_went) return error;
  }
  return 0;
}

bool SocketStream::EncryptBatch(size_t size_max, Buffer& records) {
  bool encrypted = true;
  output_.VisitPieces([&](std::string_view piece) {
    piece = piece.substr(0, size_max - encrypted_size_);
    encrypted = tls_->Encrypt(piece, records);
    encrypted_size_ += piece.size();
    return encrypted && encrypted_size_ < size_max;
  });
  if (encrypted) return true;
  // The socket then reports the break.
  shutdown(socket().get(), SHUT_RDWR);
  records.Clear();
  encrypted_size_ = 0;
  return false;
}

void SocketStream::CountSent(size_t count, bool fell_short, Instant began) {
  const Instant ended = Now();
  loop().totals().Add(LoopTotals::kSends);
  loop().totals().Add(LoopTotals::kSending, ended - began);
  traffic_.sent.Add(count);
  if (in_crowd()) {
    loop().CountCrowdBytes(count);
    sent_size_ += count;
    if (sent_size_ <= window_end_) NoteAcknowledgment(ended);
  }
  loop().CountSocketCall(fell_short);
  CountKept();
}

void SocketStream::OnWritable() {
  if (const int error = FillAndSend(ration())) return Close(SocketError(error));
  if (sendable() > 0) return;
  backed_up_ = false;
  MarkDirty();
  receiver_->OnDrained();
}

void SocketStream::Close(const absl::Status& reason) {
  Exchange(FileDescriptor());
  acknowledgment_timer_.Cancel();
  receiver_->OnClose(reason);
}

void SocketStream::Later(Task task) {
  loop().Defer([this, alive = AliveCheck(), task = std::move(task)]() mutable {
    if (alive() && socket()) task();
  });
}

void SocketStream::NoteUse(size_t size) {
  peak_size_ = std::max(peak_size_, size);
  if (trim_timer_.armed()) return;
  if (capacity() > kKeptCapacity) trim_timer_.After(kTrimPeriod);
}

// Gives back buffers that are far larger than recent traffic needed.
void SocketStream::Trim() {
  const size_t capacity_max = std::max(kKeptCapacity, 16 * std::exchange(peak_size_, 0));
  if (output_.empty() && output_.kept_capacity() > capacity_max) output_ = ByteQueue();
  if (remainder_.empty() && remainder_.capacity() > capacity_max) remainder_ = Buffer();
  CountKept();
  if (capacity() > kKeptCapacity) trim_timer_.After(kTrimPeriod);
}

void SocketStream::CountKept() {
  size_t& total = loop().kept_capacity();
  if (total > kLoopKeptCapacity) {
    if (output_.empty() && output_.kept_capacity() > kKeptCapacity) output_ = ByteQueue();
    if (remainder_.empty() && remainder_.capacity() > kKeptCapacity) remainder_ = Buffer();
  }
  const size_t kept = output_.kept_capacity() + remainder_.capacity();
  total += kept - std::exchange(kept_capacity_, kept);
}

}  // namespace weir::io
