// What is parsed without much state: handshakes, frames, and the encodings that nest in messages.

#include <absl/strings/escaping.h>

#include "client/feed/feed_cursor.h"
#include "client/reads/snapshot_id.h"
#include "common/base/check.h"
#include "common/base/hash.h"
#include "common/io/security/handshake.h"
#include "common/rpc/channel.h"
#include "control/etcd/records.h"
#include "protocol/log/removal_mark.h"
#include "protocol/wire/operations.h"
#include "proxy/resp/test_rig.h"
#include "testing/fuzz/sample.h"
#include "testing/fuzz/target.h"

namespace weir::fuzz {
namespace {

using io::Handshake;

// One side of a handshake, which takes bytes as they come.
struct Party {
  // Returns what it says in turn.
  std::string Hear(std::string_view bytes) {
    std::string said;
    for (unused += bytes; !failed && !done() && unused.size() >= handshake.wanted();) {
      const Exact piece(unused.substr(0, handshake.wanted()));
      unused.erase(0, handshake.wanted());
      const absl::StatusOr<std::string> answer = handshake.Next(piece.view());
      failed = !answer.ok();
      said += answer.value_or("");
    }
    return said;
  }
  bool done() const { return handshake.wanted() == 0; }

  Handshake handshake;
  std::string unused;
  bool failed = false;
};

// The nonces differ each time, so the input is not what is said, but is XORed into it on its way.
// Its first byte says who has which credentials.
void RunHandshake(std::string_view input) {
  if (input.empty()) return;
  const auto given = [flags = input.front()](int bit) { return (flags >> bit & 1) != 0; };
  input.remove_prefix(1);
  const io::Purpose purpose{given(4) ? io::Service::kOwner : io::Service::kVerbs, 3};
  Party caller{{Handshake::Side::kCaller, {given(0) ? "s" : "", given(1) ? "p" : ""}, purpose}};
  Party node{{Handshake::Side::kNode, {given(2) ? "s" : "", given(3) ? "p" : ""}}};
  const auto spoil = [&](std::string bytes) {
    const size_t size = std::min(bytes.size(), input.size());
    for (size_t i = 0; i < size; ++i) bytes[i] ^= input[i];
    input.remove_prefix(size);
    return bytes;
  };
  node.Hear(spoil(caller.handshake.opening()));
  node.Hear(spoil(caller.Hear(spoil(node.handshake.opening()))));
  if (!node.done()) return;
  caller.Hear(spoil(node.handshake.Verdict(/*service_offered=*/true)));

  const bool admitted = node.handshake.admission().ok();
  if (given(0) && caller.done()) WEIR_CHECK(given(2) && admitted);
  if (!admitted || !given(2)) return;
  if (node.handshake.trusted()) {
    WEIR_CHECK(given(0));
  } else {
    WEIR_CHECK(given(1) && given(3));
    WEIR_CHECK(purpose.service == io::Service::kOwner);
  }
  WEIR_CHECK(node.handshake.purpose().service == purpose.service);
  WEIR_CHECK(node.handshake.purpose().lane == purpose.lane);
}

Inputs HandshakeSeeds() {
  Inputs seeds;
  for (char flags = 0; flags < 32; ++flags)
    seeds.push_back(flags + std::string(584 + 2 * 129, '\0'));
  return seeds;
}

// Notes the frames that arrive, and sends each back.
class Echo final : rpc::Channel::Receiver {
 public:
  Echo(std::string_view input, size_t packet_size, rpc::Channel::Role role) {
    channel_.emplace(std::make_unique<resp::FakeStream>(peer_), role, Self());
    for (size_t used = 0, arrived = 0; arrived < input.size() && channel_;) {
      arrived += std::min(packet_size, input.size() - arrived);
      used += peer_.receiver->OnData(Exact(input.substr(used, arrived - used)).view());
    }
  }

  bool operator==(const Echo& other) const {
    return frames_ == other.frames_ && peer_.closed() == other.peer_.closed();
  }
  // The frames, each with its length.
  std::string_view sent() const { return peer_.output.view(); }

 private:
  rpc::Channel::Receiver& Self() { return *this; }
  void Foresee(std::string_view frame, rpc::Channel::Distance distance) override {
    if (distance == rpc::Channel::Distance::kFar) foreseen_.emplace_back(frame);
  }
  bool OnFrame(std::string_view frame) override {
    WEIR_CHECK(foreseen_.empty() || foreseen_.at(frames_.size()) == frame);
    frames_.emplace_back(frame);
    std::string_view body;
    if (!Decode(frame, body) || Encoded(body) != frame) return false;
    channel_->Send(body);
    return true;
  }
  void OnClose(const absl::Status& /*reason*/) override { channel_.reset(); }

  resp::Peer peer_;
  std::optional<rpc::Channel> channel_;
  Inputs frames_;
  Inputs foreseen_;
};

void RunFrames(std::string_view input) {
  const Echo whole(input, SIZE_MAX, rpc::Channel::Role::kServes);
  WEIR_CHECK(input.starts_with(whole.sent()));
  for (const size_t packet_size : {3, 64}) {
    WEIR_CHECK(Echo(input, packet_size, rpc::Channel::Role::kAsks) == whole);
  }
}

Inputs FrameSeeds() {
  std::string frames;
  for (size_t size = 0; size < 12; ++size) {
    const std::string frame = Encoded(std::string(size, 'x'));
    frames += Encoded(Fixed64(frame.size())).substr(0, sizeof(uint32_t)) + frame;
  }
  return {frames};
}

// Each of these reads bytes and, if it can, writes what it read anew.
using Rewritten = std::optional<std::string>;

Rewritten RewriteState(std::string_view bytes) {
  const std::optional<log::RangeState> state = log::RangeState::Parse(bytes);
  return state ? Rewritten(state->Serialize()) : std::nullopt;
}

Rewritten RewriteRemovalMark(std::string_view bytes) {
  const std::optional<log::RemovalMark> removal_mark = log::RemovalMark::Parse(bytes);
  return removal_mark ? Rewritten(Encoded(*removal_mark)) : std::nullopt;
}

Rewritten RewriteOperations(std::string_view bytes) {
  std::vector<Operation> operations;
  if (!wire::DecodeOperations(bytes, operations) || !wire::Validate(operations).ok()) return {};
  Buffer out;
  for (const Operation& operation : operations) wire::EncodeOperation(out, operation);
  return std::string(out.view());
}

Rewritten RewriteSnapshotId(std::string_view bytes) {
  client::SnapshotId id;
  if (id.Parse(bytes).ok()) WEIR_CHECK(id.Text() == bytes);
  // The fields alone, to get past the checksum.
  if (!Decode(bytes, id) || !id.Parse(id.Text()).ok()) return std::nullopt;
  return Encoded(id);
}

// The bytes get their checksum here.
template <bool kIsInBatch>
Rewritten RewriteFeedCursor(std::string_view bytes) {
  client::FeedCursor cursor;
  std::string whole = std::string(bytes) + Encoded(Fixed64{Hash(bytes)});
  const std::string digits = absl::WebSafeBase64Escape(whole);
  const auto parses = [&](const char* prefix) { return cursor.Parse(prefix + digits).ok(); };
  if (kIsInBatch ? !parses("f3") : !parses("f2") && !parses("f1")) return std::nullopt;
  Bounds interval;
  WEIR_CHECK(client::FeedCursor::ParseInterval(cursor.Text(), interval).ok());
  WEIR_CHECK(interval == cursor.interval());
  WEIR_CHECK(absl::WebSafeBase64Unescape(cursor.Text().substr(2), &whole));
  return whole.substr(0, whole.size() - sizeof(Fixed64));
}

Rewritten RewriteEtcdValue(std::string_view bytes) {
  control::ClusterState state;
  const auto read = [&](const std::string& key) {
    return state.Apply(key, std::string(bytes), /*lease=*/0).ok();
  };
  if (read(control::RouteKey(1))) return control::ToValue(state.routes.at(1));
  if (read(control::MemberKey("a"))) return control::ToValue(state.members.at("a"));
  return read(control::kClusterKey) ? Rewritten(control::ToValue(*state.record)) : std::nullopt;
}

constexpr Rewritten (*kRewriters[])(std::string_view) = {
    RewriteState,     RewriteRemovalMark,       RewriteOperations,      RewriteSnapshotId,
    RewriteEtcdValue, RewriteFeedCursor<false>, RewriteFeedCursor<true>};

void RunEncodings(std::string_view input) {
  for (const Part& part : PartsOf(input)) {
    const auto rewrite = kRewriters[part.number % std::size(kRewriters)];
    const Rewritten once = rewrite(Exact(part.bytes).view());
    if (once) {
      WEIR_CHECK(rewrite(*once) == once);
      WEIR_CHECK(once->size() <= 2 * part.bytes.size());
    }
  }
}

Inputs EncodingSeeds() {
  StoredNode node(WriteSample());
  const log::RangeState& state = node.replica(kSampleRange).contents()->state();
  Buffer operations;
  wire::EncodeOperation(operations, {Operation::Kind::kPut, "{g}a", "1"});
  wire::EncodeOperation(operations, {.key = "{g}b", .report = Operation::Report::kValue});
  const client::SnapshotId id{9, {"a", "z"}};
  return {
      InputOf({0, state.Serialize()}),
      InputOf({1, Encoded(log::RemovalMark{.epoch = 2, .commit = 9, .history = state.history})}),
      InputOf({2, operations.view()}),
      InputOf({3, id.Text()}),
      InputOf({3, Encoded(id)}),
      InputOf({5, Encoded(id.interval, 1U, wire::FeedPlace{9, 100, 2}, 1U, 1U, std::string("m"),
                          wire::FeedPlace{11, 300}, 4U)}),
      InputOf({4, control::ToValue(Route{state.range, 2, {"compute-0", 1, "host:1"}})}),
      InputOf({4, control::ToValue(control::Member{.name = "a"})}),
      InputOf({4, control::ToValue(control::ClusterRecord{"id", true, state.range})})};
}

}  // namespace

std::vector<Target> CodecTargets() {
  return {{"handshake", 10'000, HandshakeSeeds, RunHandshake},
          {"frames", 30'000, FrameSeeds, RunFrames},
          {"encodings", 30'000, EncodingSeeds, RunEncodings}};
}

}  // namespace weir::fuzz
