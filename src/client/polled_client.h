#pragma once

#include "common/io/security/credentials.h"
#include "weir/client.h"

namespace weir::client {

inline bool IsClusterId(std::string_view text) {
  return text.size() == 32 && text.find_first_not_of("0123456789abcdef") == text.npos;
}

// Client::Create(), for credentials that have been read already.
std::unique_ptr<Client> CreateClient(const std::vector<std::string>& addresses,
                                     io::Credentials credentials);

}  // namespace weir::client
