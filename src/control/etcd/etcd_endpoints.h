#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/io/security/credentials.h"
#include "control/etcd/known_lineage.h"

namespace weir::control {

struct EtcdEndpoints {
  std::vector<std::string> urls;        // Such as http://127.0.0.1:2379.
  std::shared_ptr<io::TlsContext> tls;  // Exactly if they say https.
  // The first cluster that was found there. All copies share it.
  std::shared_ptr<io::ClusterId> cluster = std::make_shared<io::ClusterId>();
  // Likewise. An etcd that holds a rival of it counts as another cluster's.
  std::shared_ptr<KnownLineage> lineage = std::make_shared<KnownLineage>();
};

}  // namespace weir::control
