#include "protocol/quorum/standing.h"

#include "common/base/lists.h"

namespace weir::quorum {

using wire::Standing;

Standing Judge(std::string_view node, const Copy& copy, const log::Identities& identities) {
  const bool empty = copy.standing == Standing::kEmpty;
  if (!empty && copy.standing != Standing::kVoter) return copy.standing;
  const log::Identity* known =
      log::FindIdentity(empty ? identities.founders : identities.latest, node);
  const bool same_disk_id = known != nullptr && known->disk_id == copy.continuity.disk_id;
  if (empty && (copy.forgotten || !same_disk_id)) return Standing::kForgetful;
  if (empty && copy.continuity.Doubts(known->boot_id)) return Standing::kUnvouched;
  return same_disk_id && Has(copy.continuity.boot_ids, known->boot_id) ? Standing::kVoter
                                                                       : Standing::kRestarted;
}

}  // namespace weir::quorum
