#include "compute/owner/transactions/messenger.h"

#include "client/routing/dispatcher.h"
#include "common/base/check.h"
#include "common/base/kept_bytes.h"
#include "common/base/slab.h"
#include "protocol/wire/operations.h"

namespace weir::owner {

using rpc::Code;

class Messenger::Call final : public client::PendingCall {
 public:
  Call(Calls& calls, std::string_view bytes, Listener& listener)
      : PendingCall({1s, 3s}),
        calls_(calls),
        listener_(listener),
        is_heard_(listener.lifetime_.watch()) {
    item_.call = bytes_.Copy(bytes);
    std::string_view operations;
    WEIR_CHECK(Reader(item_.call)(kind_, intent_, operations));
    key_ = wire::FirstKeyOf(operations);
  }

 private:
  friend Messenger;

  bool prepares() const { return kind_ == wire::IntentCall::Kind::kPrepare; }

  bool Prepare(client::Link& /*link*/, Needs& needs) override {
    needs = {.kind = client::Frame::Kind::kIntents, .size = item_.call.size()};
    return true;
  }
  rpc::Caller::CallId SendBatch(client::Frame& frame) override;
  rpc::Caller::CallId Send(rpc::Caller& caller, rpc::Sheddable sheddable) override;
  void OnAnswer(client::Link& link, Code code, std::string_view body) override;
  // A second Prepare could open an intent again after its close, and have it delivered twice.
  void OnUncertain() override { is_spent_ = prepares(); }
  void OnGivenUp(Code /*code*/, std::string_view why) override {
    End(is_spent_ ? Code::kLost : Code::kBusy, why);
  }
  void End(Code code, std::string_view body);

  Calls& calls_;
  Listener& listener_;
  std::weak_ptr<const void> is_heard_;
  uint32_t place_ = 0;
  wire::IntentCall::Kind kind_{};
  Fixed64 intent_;
  wire::IntentBatch::Item item_;
  KeptBytes<168> bytes_;
};

struct Messenger::Calls {
  Calls(io::Loop& loop, const std::string& own_address)
      : last_id(loop.Random()), dispatcher(loop, {own_address}) {}

  log::IntentId last_id;
  Buffer scratch;
  client::Dispatcher dispatcher;
  Slab<Call> pending;
};

rpc::Caller::CallId Messenger::Call::SendBatch(client::Frame& frame) {
  return calls_.dispatcher.SendBatch<Call>(frame, wire::IntentBatch{},
                                           [](const Call& call) { return call.item_; });
}

// As a batch of one, which is never answered in parts.
rpc::Caller::CallId Messenger::Call::Send(rpc::Caller& caller, rpc::Sheddable /*sheddable*/) {
  const auto done = [this](const rpc::Result<wire::Answers>& result) {
    if (result.is_part) return;
    wire::Answer answer{.code = result.code, .body = result.detail};
    if (result.ok() && !Decode(result.reply.items, answer)) answer = {.code = Code::kLost};
    OnAnswer(calls_.dispatcher.Answered(*this, answer.code), answer.code, answer.body);
  };
  return caller.Call(wire::IntentBatch{Encoded(item_)}, done, this);
}

void Messenger::Call::OnAnswer(client::Link& /*link*/, Code code, std::string_view body) {
  const bool is_refused = prepares() && (rpc::IsFinal(code) || code == Code::kStaleNumber);
  if (code != Code::kOk && !is_refused) return calls_.dispatcher.Retry(*this, code, body);
  calls_.dispatcher.Finish(*this);
  End(code, body);
}

void Messenger::Call::End(Code code, std::string_view body) {
  if (!is_heard_.expired()) listener_.OnAnswer({kind_, intent_, key_}, code, body);
  calls_.pending.Remove(place_);
}

Messenger::Messenger(io::Loop& loop, std::string own_address)
    : loop_(loop), own_address_(std::move(own_address)) {}

Messenger::~Messenger() = default;

Messenger::Calls& Messenger::calls() {
  if (calls_ == nullptr) calls_ = std::make_unique<Calls>(loop_, own_address_);
  return *calls_;
}

log::IntentId Messenger::NewId() { return ++calls().last_id; }

void Messenger::Send(const wire::IntentCall& call, Listener& listener) {
  Calls& all = calls();
  all.scratch.Clear();
  Encode(all.scratch, call);
  const uint32_t place = all.pending.Add(all, all.scratch.view(), listener);
  all.pending[place].place_ = place;
  all.dispatcher.Start(all.pending[place]);
}

std::string NamingOnly(std::string_view key) {
  Buffer operations;
  wire::EncodeOperation(operations, {.kind = Operation::Kind::kRead, .key = key});
  return std::string(operations.view());
}

}  // namespace weir::owner
