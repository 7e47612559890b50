// user_client ID ADDRESS CA_FILE USER PASSWORD KEY...: writes the keys, and prints how each went.

#include <weir/client.h>

#include <iostream>

int main(int count, char** words) {
  const auto client = weir::Client::Create({.addresses = {words[2]},
                                            .cluster_id = words[1],
                                            .password = words[5],
                                            .tls_ca_file = words[3],
                                            .user = words[4]});
  for (int i = 6; i < count; ++i) {
    client->Put(words[i], "value", [](weir::Status status) {
      const bool denied = status.code == weir::Status::Code::kDenied;
      std::cout << (status.ok() ? "ok" : denied ? "denied" : status.message) << '\n';
    });
    client->Drain();
  }
}
