#pragma once

#include <absl/container/inlined_vector.h>

#include "base/slot_table.h"
#include "client/dispatcher.h"
#include "client/freeze_gate.h"

namespace weir::client {

// Makes the calls that change no data, and owns whatever reads are under way.
class Reads {
 public:
  // Something that lives until it says that it is done, or until the router is destroyed.
  class Job {
   public:
    virtual ~Job() = default;

   private:
    friend class Reads;
    uint64_t id_ = 0;
  };

  Reads(io::Loop& loop, Dispatcher& dispatcher)
      : loop_(loop), dispatcher_(dispatcher), freeze_gate_(loop) {}

  template <class Kind, class... Args>
  Kind& Add(Args&&... args) {
    auto owned = std::make_unique<Kind>(*this, std::forward<Args>(args)...);
    Kind& job = *owned;
    static_cast<Job&>(job).id_ = jobs_.Add(std::move(owned));
    return job;
  }
  [[nodiscard]] std::unique_ptr<Job> Take(Job& job) { return jobs_.Take(job.id_); }

  // Sends the request to the key's owner until it gets a final answer; kRetry if none came in time.
  // It fills in the request's own `key`, if there is one. `done` takes the rpc::Result and the
  // Link* that answered, and never runs inside this call.
  template <class Request, class Callback>
  void Ask(std::string_view key, Request request, Callback done) {
    dispatcher_.Start(Add<Question<Request, Callback>>(key, std::move(request), std::move(done)));
  }

  io::Loop& loop() { return loop_; }
  Locator& locator() { return dispatcher_.locator(); }
  FreezeGate& freeze_gate() { return freeze_gate_; }

 private:
  template <class Request, class Callback>
  class Question final : public Job, public Errand {
   public:
    Question(Reads& reads, std::string_view key, Request request, Callback done)
        : Errand({3s, 3s}),
          reads_(reads),
          key_bytes_(key.begin(), key.end()),
          request_(std::move(request)),
          done_(std::move(done)) {
      key_ = {key_bytes_.data(), key_bytes_.size()};
      if constexpr (requires { request_.key; }) request_.key = key_;
      if constexpr (requires { request_.freeze; }) {
        // Other ranges' writes are being held meanwhile.
        if (request_.freeze) patience_ = {10ms, 500ms};
      }
    }

   private:
    using Result = rpc::Result<typename Request::Reply>;

    rpc::Caller::CallId Send(rpc::Caller& caller) override {
      return caller.Call(request_, [this](const Result& result) { OnAnswer(result); });
    }

    void OnAnswer(const Result& result) {
      Dispatcher& dispatcher = reads_.dispatcher_;
      Link& link = dispatcher.Answered(*this, result.code);
      if (!result.ok() && !IsFinal(result.code) && !LostPosition(result.code)) {
        return dispatcher.Retry(*this, result.code, result.detail);
      }
      dispatcher.Finish(*this);
      End(result, &link);
    }

    bool LostPosition(rpc::Code code) const {
      if (code != rpc::Code::kExpired) return false;
      if constexpr (requires { request_.snapshot; }) {
        if (request_.snapshot != 0) return true;
      }
      if constexpr (requires { request_.at; }) return request_.at != wire::kLatest;
      return false;
    }

    void OnGivenUp(rpc::Code code, std::string_view why) override {
      End({.code = code, .detail = why}, nullptr);
    }

    void End(const Result& result, Link* link) {
      const std::unique_ptr<Job> self = reads_.Take(*this);
      done_(result, link);
    }

    Reads& reads_;
    absl::InlinedVector<char, 64> key_bytes_;
    Request request_;
    Callback done_;
  };

  io::Loop& loop_;
  Dispatcher& dispatcher_;
  FreezeGate freeze_gate_;
  SlotTable<std::unique_ptr<Job>> jobs_;
};

}  // namespace weir::client
