// user_feed ID ADDRESS CA_FILE USER PASSWORD CURSOR UNTIL: reads one change, and says how it went.

#include <weir/client.h>

#include <iostream>

int main(int /*count*/, char** words) {
  const auto client = weir::Client::Create({.addresses = {words[2]},
                                            .cluster_id = words[1],
                                            .password = words[5],
                                            .tls_ca_file = words[3],
                                            .user = words[4]});
  client->ReadFeed({.cursor = words[6], .limit = 1, .until = words[7]},
                   [](weir::Status status, const weir::FeedPage& /*page*/) {
                     const bool denied = status.code == weir::Status::Code::kDenied;
                     std::cout << (status.ok() ? "ok" : denied ? "denied" : status.message);
                   });
  client->Drain();
}
