#pragma once

#include <memory>
#include <string>
#include <vector>

#include "io/credentials.h"

namespace weir::control {

struct EtcdEndpoints {
  std::vector<std::string> urls;        // Such as http://127.0.0.1:2379.
  std::shared_ptr<io::TlsContext> tls;  // Exactly if they say https.
};

}  // namespace weir::control
