#pragma once

#include <absl/cleanup/cleanup.h>

#include "client/feed/feed_order.h"
#include "client/reads/freeze_gate.h"
#include "client/routing/dispatcher.h"
#include "common/base/kept_bytes.h"
#include "common/base/slab.h"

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
    uint32_t place_ = 0;
  };

  Reads(io::Loop& loop, Dispatcher& dispatcher)
      : loop_(loop), dispatcher_(dispatcher), freeze_gate_(loop) {}

  template <class Kind, class... Args>
  Kind& Add(Args&&... args) {
    const uint32_t place = jobs_.Add();
    Kind& job = jobs_[place].Make<Kind>(*this, std::forward<Args>(args)...);
    static_cast<Job&>(job).place_ = place;
    return job;
  }
  // The job lasts as long as what this returns.
  [[nodiscard]] auto Take(Job& job) {
    return absl::Cleanup([this, place = job.place_] { jobs_.Remove(place); });
  }

  // Sends the request to the key's owner until it gets a final answer; kRetry if none came in time.
  // It fills in the request's own `key`, if there is one. `done` takes the rpc::Result and the
  // Link* that answered, and never runs inside this call.
  template <class Request, class Callback>
  void Ask(std::string_view key, Request request, Callback done) {
    dispatcher_.Start(Add<Question<Request, Callback>>(key, std::move(request), std::move(done)));
  }

  // Whose read is being started. A job must keep it, as it changes between the job's calls.
  wire::ReadingParty party() const { return {dispatcher_.party()}; }
  io::Loop& loop() { return loop_; }
  Locator& locator() { return dispatcher_.locator(); }
  FreezeGate& freeze_gate() { return freeze_gate_; }
  FeedOrder& feed_order() { return feed_order_; }

 private:
  // Owns a job. One as small as a lookup needs no allocation.
  class Room {
   public:
    Room() : job_(nullptr) {}  // Not defaulted, which would clear the bytes.
    Room(const Room&) = delete;
    Room& operator=(const Room&) = delete;
    ~Room() { is_inside_ ? job_->~Job() : delete job_; }

    template <class Kind, class... Args>
    Kind& Make(Args&&... args) {
      Kind* job = nullptr;
      if constexpr (sizeof(Kind) <= sizeof bytes_) {
        job = new (bytes_.data()) Kind(std::forward<Args>(args)...);
        is_inside_ = true;
      } else {
        job = new Kind(std::forward<Args>(args)...);
      }
      job_ = job;
      return *job;
    }

   private:
    Job* job_;
    bool is_inside_ = false;
    alignas(std::max_align_t) std::array<std::byte, 368> bytes_;
  };

  template <class Request, class Callback>
  class Question final : public Job, public PendingCall {
   public:
    Question(Reads& reads, std::string_view key, Request request, Callback done)
        : PendingCall({3s, 3s}),
          reads_(reads),
          done_(std::move(done)),
          request_(std::move(request)) {
      key_ = key_bytes_.Copy(key);
      if constexpr (requires { request_.key; }) request_.key = key_;
      // A call at a position is one of many, which its refusal would waste.
      if constexpr (requires { request_.at; }) may_shed_ = request_.at == wire::kLatest;
      if constexpr (requires { request_.snapshot; }) may_shed_ &= request_.snapshot == 0;
      waits_for_bulk_ = true;
      if constexpr (requires { request_.freeze; }) {
        // Other ranges' writes are being held meanwhile.
        if (request_.freeze) patience_ = {10ms, 500ms};
        waits_for_bulk_ = !request_.freeze;
      }
    }

   private:
    using Result = rpc::Result<typename Request::Reply>;

    rpc::Caller::CallId Send(rpc::Caller& caller) override {
      return caller.Call(
          request_, [this](const Result& result) { OnAnswer(result); }, this, sheddable_);
    }

    void OnAnswer(const Result& result) {
      Dispatcher& dispatcher = reads_.dispatcher_;
      Link& link = dispatcher.Answered(*this, result.code);
      if (!result.ok() && !IsFinal(result.code) && !LostPosition(result.code)) {
        return dispatcher.Retry(*this, result.code, result.detail);
      }
      dispatcher.Finish(*this);
      if constexpr (std::is_same_v<Request, wire::Unpin>) {
        // The attempt in doubt may be what removed the pin.
        if (result.ok() && uncertain_) return End({.reply = {result.reply.bounds, true}}, &link);
      }
      End(result, &link);
    }

    void OnUncertain() override { uncertain_ = true; }

    bool LostPosition(rpc::Code code) const {
      if (code != rpc::Code::kExpired) return false;
      if constexpr (requires { request_.from.stream; }) return true;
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
      const auto self = reads_.Take(*this);
      done_(result, link);
    }

    Reads& reads_;
    Callback done_;
    Request request_;
    bool uncertain_ = false;  // An attempt may have taken effect unanswered.
    KeptBytes<64> key_bytes_;
  };

  io::Loop& loop_;
  Dispatcher& dispatcher_;
  FreezeGate freeze_gate_;
  FeedOrder feed_order_;
  Slab<Room> jobs_;
};

}  // namespace weir::client
