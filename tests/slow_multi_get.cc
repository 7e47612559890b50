// Reads the key "large" 60 times in one MultiGet, with pauses that stand in for a slow link.

#include <weir/client.h>

#include <iostream>
#include <thread>

int main(int /*argc*/, char** argv) {
  using namespace std::chrono_literals;
  const auto client = weir::Client::Create({.addresses = {argv[1]}, .cluster_id = argv[2]});
  bool done = false;
  client->MultiGet(std::vector<std::string_view>(60, "large"), [&](weir::Status status, auto) {
    std::cout << (status.ok() ? "OK" : status.message);
    done = true;
  });
  for (; !done; std::this_thread::sleep_for(10ms)) client->Poll(0ms);
}
