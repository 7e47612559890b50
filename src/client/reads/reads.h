#pragma once

#include <absl/cleanup/cleanup.h>

#include "client/feed/feed_order.h"
#include "client/reads/freeze_gate.h"
#include "client/reads/precedence.h"
#include "client/routing/dispatcher.h"
#include "common/base/kept_bytes.h"
#include "common/base/slab.h"
#include "protocol/wire/ordered_calls.h"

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

  // Of a lookup or a page.
  struct Order {
    uint64_t issue = 0;                      // Of a lookup: see wire::Issue.
    std::unique_ptr<Precedence> precedence;  // With one, it is served at the end of the log.
  };

  // `client` is that of the writes among which reads may have an order.
  Reads(io::Loop& loop, Dispatcher& dispatcher, uint64_t client = 0)
      : loop_(loop), dispatcher_(dispatcher), client_(client), freeze_gate_(loop) {}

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
    dispatcher_.Start(Add<Asked<Request, Callback>>(key, std::move(request), std::move(done)));
  }
  template <class Request, class Callback>
  void Ask(std::string_view key, Request request, Order order, Callback done) {
    Question<Request>& asked =
        order.precedence
            ? Add<Following<Request, Callback>>(key, std::move(request), std::move(done),
                                                std::move(order.precedence))
            : Add<Asked<Request, Callback>>(key, std::move(request), std::move(done));
    asked.set_issue(order.issue);
    has_orders_ |= order.issue != 0;
    dispatcher_.Start(asked);
  }

  // Whether Ask() would need no allocation for a short key.
  template <class Request, class Callback>
  static constexpr bool IsSmall() {
    return sizeof(Asked<Request, Callback>) <= kRoomSize;
  }

  // Whose read is being started. A job must keep it, as it changes between the job's calls. A
  // program's reads must count against late writes and wait for locks, whatever number it gives.
  wire::ReadingParty party() const {
    return {dispatcher_.party() == wire::kBystander ? 0 : dispatcher_.party()};
  }
  io::Loop& loop() { return loop_; }
  Locator& locator() { return dispatcher_.locator(); }
  FreezeGate& freeze_gate() { return freeze_gate_; }
  FeedOrder& feed_order() { return feed_order_; }

 private:
  static constexpr size_t kRoomSize = 5 * kCacheLineSize - 16;

  // Owns a job. One as small as a lookup needs no allocation.
  class alignas(kCacheLineSize) Room {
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
    alignas(std::max_align_t) std::array<std::byte, kRoomSize> bytes_;
  };

  template <class Request>
  class Question : public Job, public PendingCall {
   public:
    void set_issue(uint64_t issue) { issue_ = issue; }

   protected:
    using Result = rpc::Result<typename Request::Reply>;

    Question(Reads& reads, std::string_view key, Request&& request)
        : PendingCall({3s, 3s}), reads_(reads), request_(std::move(request)) {
      key_ = key_bytes_.Copy(key);
      if constexpr (requires { request_.key; }) request_.key = key_;
      // A call at a position is one of many, which its refusal would waste.
      if constexpr (requires { request_.at; }) may_shed_ = request_.at == wire::kLatest;
      if constexpr (requires { request_.snapshot; }) may_shed_ &= request_.snapshot == 0;
      waits_for_bulk_ = true;
      if constexpr (requires { request_.freeze; }) {
        // Other ranges' writes are being held meanwhile.
        waits_for_bulk_ = !request_.freeze && !request_.drains();
        if (!waits_for_bulk_) patience_ = {10ms, 500ms};
      }
    }

    virtual void Report(const Result& result, Link* link) = 0;
    virtual Precedence* precedence() { return nullptr; }

   private:
    static constexpr bool kIsLookup = std::is_same_v<Request, wire::Get>;

    bool Prepare(Link& link, Needs& needs) override {
      if ((!kIsLookup || issue_ != 0) && precedence()) {
        needs.follows_all = true;
        return precedence()->MaySendTo(link);
      }
      if constexpr (kIsLookup) {
        if (issue_ != 0 && request_.at != wire::kLatest) return true;
        needs = {.kind = Frame::Kind::kLookups,
                 .size = key_.size() + (request_.presence_only ? 0 : reads_.likely_value_size_)};
      }
      return true;
    }

    rpc::Caller::CallId SendBatch(Frame& frame) override {
      if constexpr (kIsLookup) {
        return reads_.dispatcher_.SendBatch<Question>(
            frame, wire::GetBatch{.issue = {FirstIssueIn(frame)}},
            [](const Question& question) -> wire::GetBatch::Item {
              const wire::Get& get = question.request_;
              return {get.key, get.party.value, get.at, get.unchanged, get.presence_only};
            });
      }
      return 0;
    }

    wire::Issue FirstIssueIn(const Frame& frame) const {
      if (!reads_.has_orders_) return {};
      uint64_t first = UINT64_MAX;
      for (const PendingCall* call : frame.calls) {
        const uint64_t issue = static_cast<const Question*>(call)->issue_;
        if (issue != 0) first = std::min(first, issue);
      }
      return first == UINT64_MAX ? wire::Issue() : wire::Issue{reads_.client_, first};
    }

    rpc::Caller::CallId Send(rpc::Caller& caller, rpc::Sheddable sheddable) override {
      const auto done = [this](const Result& result) {
        OnResult(reads_.dispatcher_.Answered(*this, result.code), result);
      };
      if constexpr (kIsLookup) {
        if (issue_ != 0) {
          const std::string after = precedence() ? precedence()->Numbers() : "";
          const wire::OrderedGet call{
              request_, {reads_.client_, issue_}, precedence() != nullptr, after};
          return caller.Call(call, done, this, sheddable);
        }
      } else if constexpr (std::is_same_v<Request, wire::Scan>) {
        if (precedence())
          request_.order = {wire::Scan::Order{reads_.client_, precedence()->Numbers()}};
      }
      return caller.Call(request_, done, this, sheddable);
    }

    void OnAnswer(Link& link, rpc::Code code, std::string_view body) override {
      if constexpr (kIsLookup) {
        Result result{.code = code};
        if (code != rpc::Code::kOk) {
          result.detail = body;
        } else if (!Decode(body, result.reply)) {
          result = {.code = rpc::Code::kLost};
          link.Note(result.code);
        }
        OnResult(link, result);
      }
    }

    void OnResult(Link& link, const Result& result) {
      Dispatcher& dispatcher = reads_.dispatcher_;
      if (!result.ok() && !IsFinal(result.code) && !LostPosition(result.code) && !MetLock(result)) {
        if (result.code == rpc::Code::kOutOfOrder && precedence()) precedence()->OnOutOfOrder();
        return dispatcher.Retry(*this, result.code, result.detail);
      }
      dispatcher.Finish(*this);
      if constexpr (kIsLookup) {
        if (result.ok() && !request_.presence_only)
          reads_.NoteValue(result.reply.value.value_or(""));
      }
      if constexpr (std::is_same_v<Request, wire::Unpin>) {
        // The attempt in doubt may be what removed the pin.
        if (result.ok() && is_uncertain_) return End({.reply = {result.reply.bounds, true}}, &link);
      }
      End(result, &link);
    }

    void OnUncertain() override { is_uncertain_ = true; }

    bool LostPosition(rpc::Code code) const {
      if (code != rpc::Code::kExpired) return false;
      if constexpr (requires { request_.from.stream; }) return true;
      if constexpr (requires { request_.snapshot; }) {
        if (request_.snapshot != 0) return true;
      }
      if constexpr (requires { request_.at; }) return request_.at != wire::kLatest;
      return false;
    }

    bool MetLock(const Result& result) const {
      if constexpr (requires { request_.freeze; }) return result.detail == wire::Hold::kLocked;
      return false;
    }

    void OnGivenUp(rpc::Code code, std::string_view why) override {
      End({.code = code, .detail = why}, nullptr);
    }

    void End(const Result& result, Link* link) {
      const auto self = reads_.Take(*this);
      Report(result, link);
    }

    Reads& reads_;
    Request request_;
    uint64_t issue_ = 0;
    KeptBytes<48> key_bytes_;
  };

  template <class Request, class Callback>
  class Asked : public Question<Request> {
   public:
    Asked(Reads& reads, std::string_view key, Request&& request, Callback&& done)
        : Question<Request>(reads, key, std::move(request)), done_(std::move(done)) {}

   private:
    void Report(const typename Question<Request>::Result& result, Link* link) override {
      done_(result, link);
    }
    void ForeseeAnswer() override {
      if constexpr (requires { done_.Foresee(); }) done_.Foresee();
    }

    Callback done_;
  };

  template <class Request, class Callback>
  class Following final : public Asked<Request, Callback> {
   public:
    Following(Reads& reads, std::string_view key, Request&& request, Callback&& done,
              std::unique_ptr<Precedence> precedence)
        : Asked<Request, Callback>(reads, key, std::move(request), std::move(done)),
          precedence_(std::move(precedence)) {}

   private:
    Precedence* precedence() override { return precedence_.get(); }

    const std::unique_ptr<Precedence> precedence_;
  };

  // The likely size follows a larger value at once, and smaller ones slowly.
  void NoteValue(std::string_view value) {
    likely_value_size_ = std::max(value.size(), likely_value_size_ - likely_value_size_ / 32);
  }

  io::Loop& loop_;
  Dispatcher& dispatcher_;
  const uint64_t client_;
  bool has_orders_ = false;
  FreezeGate freeze_gate_;
  FeedOrder feed_order_;
  size_t likely_value_size_ = 4 * kKiB;  // It limits a batch of lookups.
  Slab<Room> jobs_;
};

}  // namespace weir::client
