// read_until ID ADDRESS CURSOR UNTIL: prints how many changes a page of one has.

#include <weir/client.h>

#include <iostream>

int main(int /*count*/, char** words) {
  const auto client = weir::Client::Create({.addresses = {words[2]}, .cluster_id = words[1]});
  client->ReadFeed({.cursor = words[3], .limit = 1, .until = words[4]},
                   [](weir::Status /*status*/, const weir::FeedPage& page) {
                     std::cout << page.changes.size();
                   });
  client->Drain();
}
