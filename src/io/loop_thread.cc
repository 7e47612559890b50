#include "io/loop_thread.h"

#include <future>

#include "io/thread_pool.h"

namespace weir::io {

LoopThread::LoopThread(const std::string& name, Credentials credentials)
    : loop_(EventLoop::Create(std::move(credentials))), thread_([this, name] {
        NameThisThread(name);
        loop_->Run();
      }) {}

void LoopThread::Call(Task task) {
  std::packaged_task<void()> call(std::move(task));
  const std::future<void> done = call.get_future();
  loop_->Post(std::move(call));
  done.wait();
}

void LoopThread::Stop() {
  if (!thread_.joinable()) return;
  loop_->Stop();
  thread_.join();
}

}  // namespace weir::io
