#pragma once

#include <algorithm>
#include <map>
#include <random>
#include <vector>

namespace weir::wire_model {

// What the same answers would cost callers who share Redis connections, on which a reply leaves
// only after all earlier ones. No request waits to be sent, so this too is a floor.
class InOrder {
 public:
  struct Answer {
    double due_ms;
    double answered_ms;
    int count;  // Of requests.
    bool is_write;
  };

  void Add(const Answer& answer) { ticks_[answer.due_ms].push_back(answer); }

  // Counts of writes by whole milliseconds, if each request takes one of so many connections.
  std::map<int, int> WaitsOfWrites(int connection_count, double tick_ms) const {
    std::mt19937 random(connection_count);
    std::vector<double> replied_ms(connection_count);
    std::map<int, int> waits;
    for (const auto& [due_ms, answers] : ticks_) {
      std::vector<const Answer*> requests;
      for (const Answer& answer : answers) requests.insert(requests.end(), answer.count, &answer);
      std::ranges::shuffle(requests, random);
      for (const Answer* request : requests) {
        double& replied = replied_ms[random() % connection_count];
        replied = std::max(replied, request->answered_ms);
        if (request->is_write) ++waits[static_cast<int>(replied - due_ms + tick_ms)];
      }
    }
    return waits;
  }

 private:
  std::map<double, std::vector<Answer>> ticks_;
};

}  // namespace weir::wire_model
