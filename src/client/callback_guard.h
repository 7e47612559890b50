#pragma once

#include <deque>
#include <exception>
#include <functional>
#include <memory>
#include <variant>

#include "client/callbacks.h"
#include "common/base/slot_table.h"
#include "weir/store.h"

namespace weir::client {

// Keeps the exceptions of a program's callbacks out of the client's own code, which would lose the
// rest of its turn's work.
class CallbackGuard final : public Callbacks {
 public:
  void OnWritten(uint64_t tag, Status status, std::span<const Outcome> outcomes) override {
    Catch([&] { Callbacks::OnWritten(tag, status, outcomes); });
  }
  void OnRead(uint64_t tag, Status status, Value value, const wire::Stamp& at) override {
    Catch([&] { Callbacks::OnRead(tag, status, value, at); });
  }

  // For all other callbacks. The result is small enough to need no allocation.
  template <class... Args>
  std::function<void(Args...)> Wrap(std::function<void(Args...)> done) {
    return [this, id = wrapped_.Add(std::move(done))](Args... args) {
      Catch([&] { std::get<std::function<void(Args...)>>(wrapped_.Take(id))(args...); });
    };
  }

  // Also replaces the sink, if any, by one that lasts as long as the result.
  template <class Item, class Callback>
  Callback Wrap(Callback done, Sink<Item>*& sink) {
    if (sink == nullptr) return Wrap(std::move(done));
    const auto guarded = std::make_shared<GuardedSink<Item>>(*this, *sink);
    sink = guarded.get();
    return [guarded, done = Wrap(std::move(done))](Status status, std::span<const Item> rest) {
      guarded->has_thrown() ? done({Status::Code::kInvalid, "the sink threw an exception"}, {})
                            : done(status, rest);
    };
  }

  // The oldest that was caught, if any.
  void Rethrow() {
    if (caught_.empty()) return;
    const std::exception_ptr exception = std::move(caught_.front());
    caught_.pop_front();
    std::rethrow_exception(exception);
  }

 private:
  template <class Item>
  class GuardedSink final : public Sink<Item> {
   public:
    GuardedSink(CallbackGuard& guard, Sink<Item>& sink) : guard_(guard), sink_(sink) {}
    void Add(std::span<const Item> page) override {
      has_thrown_ |= guard_.Catch([&] { sink_.Add(page); });
    }
    void Clear() override {
      has_thrown_ |= guard_.Catch([&] { sink_.Clear(); });
    }
    bool has_thrown() const { return has_thrown_; }

   private:
    CallbackGuard& guard_;
    Sink<Item>& sink_;
    bool has_thrown_ = false;
  };

  bool Catch(const auto& call) {
    try {
      call();
      return false;
    } catch (...) {
      // A thread that exits or is cancelled unwinds without one.
      if (!std::current_exception()) throw;
      caught_.push_back(std::current_exception());
      return true;
    }
  }

  SlotTable<std::variant<CloseCallback, MultiGetCallback, ScanCallback, OpenCallback, FeedCallback>>
      wrapped_;
  std::deque<std::exception_ptr> caught_;
};

}  // namespace weir::client
