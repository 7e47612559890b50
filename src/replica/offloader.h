#pragma once

#include <optional>

#include "base/slot_table.h"
#include "io/executor.h"
#include "io/loop.h"

namespace weir::replica {

// Runs blocking work on an executor, and then its continuation on a loop. Both stay in this object
// meanwhile, so that what they hold goes with it and not with a stopped loop's queue.
class Offloader {
 public:
  explicit Offloader(io::Loop& loop) : loop_(loop) {}

  // `done` is given what `work` returned, which may point into `work`.
  template <class Work, class Done>
  void Run(io::Executor& executor, Work work, Done done) {
    const uint64_t id =
        errands_.Add(std::make_unique<Errand<Work, Done>>(std::move(work), std::move(done)));
    executor.Submit([this, id, errand = errands_.Find(id)->get()] {
      errand->Run();
      loop_.Post([this, id] { errands_.Take(id)->Finish(); });
    });
  }

  size_t size() const { return errands_.size(); }

 private:
  struct AnyErrand {
    virtual ~AnyErrand() = default;
    virtual void Run() = 0;
    virtual void Finish() = 0;
  };

  template <class Work, class Done>
  struct Errand final : AnyErrand {
    Errand(Work to_run, Done then) : work(std::move(to_run)), done(std::move(then)) {}
    void Run() override { result.emplace(work()); }
    void Finish() override { done(std::move(*result)); }

    Work work;
    Done done;
    std::optional<std::invoke_result_t<Work&>> result;
  };

  io::Loop& loop_;
  SlotTable<std::unique_ptr<AnyErrand>> errands_;
};

}  // namespace weir::replica
