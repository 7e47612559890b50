#pragma once

#include <thread>
#include <vector>

#include "io/event_loop.h"
#include "io/thread_pool.h"

namespace weir::node {

// A node's event loops. They stand still before Start() and after Stop(), so that what lives on
// them can be built and destroyed by one thread.
class Loops {
 public:
  explicit Loops(io::Credentials credentials) : credentials_(std::move(credentials)) {}
  ~Loops() { Stop(); }

  io::EventLoop& Add(std::string thread_name) {
    return *entries_
                .emplace_back(Entry{std::move(thread_name), io::EventLoop::Create(credentials_)})
                .loop;
  }

  // For leases, which must be on time however busy the machine is.
  io::EventLoop& AddUrgent(std::string thread_name) {
    io::EventLoop& loop = Add(std::move(thread_name));
    loop.Post(io::RaiseThisThread);
    return loop;
  }

  void Start() {
    for (Entry& entry : entries_) {
      entry.thread = std::thread([&entry] {
        io::NameThisThread(entry.name);
        entry.loop->Run();
      });
    }
  }

  void Stop() {
    for (Entry& entry : entries_) entry.loop->Stop();
    for (Entry& entry : entries_) {
      if (entry.thread.joinable()) entry.thread.join();
    }
  }

 private:
  struct Entry {
    std::string name;
    std::unique_ptr<io::EventLoop> loop;
    std::thread thread;
  };

  io::Credentials credentials_;
  std::vector<Entry> entries_;
};

}  // namespace weir::node
