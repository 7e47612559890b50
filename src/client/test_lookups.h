#pragma once

#include <gtest/gtest.h>

#include "common/rpc/server.h"
#include "protocol/wire/batches.h"

namespace weir::client::test {

// For tests: has the server answer each lookup with what `value_of` gives for its key.
template <class ValueOf>
void HandleLookups(rpc::Server& server, ValueOf value_of) {
  server.Handle<wire::Get>([&server, value_of](rpc::ReplyTo to, const wire::Get& get) {
    const auto value = value_of(get.key);
    server.Reply(to, wire::Get::Reply{value});
  });
  server.Handle<wire::GetBatch>([&server, value_of](rpc::ReplyTo to, const wire::GetBatch& batch) {
    Buffer answers;
    uint32_t index = 0;
    EXPECT_TRUE(wire::ReadItems<wire::GetBatch::Item>(batch.items, [&](const auto& item) {
      const std::string body = Encoded(wire::Get::Reply{value_of(item.key)});
      Encode(answers, wire::Answer{.index = index++, .body = body});
    }));
    server.Reply(to, wire::Answers{answers.view()});
  });
}

}  // namespace weir::client::test
