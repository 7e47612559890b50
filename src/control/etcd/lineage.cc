#include "control/etcd/lineage.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/level.h"
#include "common/base/lists.h"

namespace weir::control {

bool Lineage::Includes(const Lineage& other) const {
  return std::ranges::includes(recoveries, other.recoveries);
}

bool Lineage::LacksCloningOf(const Lineage& other) const {
  return std::ranges::any_of(other.recoveries, [this](const RecoveryId& one) {
    return one.epoch == 0 && !recoveries.contains(one);
  });
}

bool Lineage::Retires(const Participant& node, const RecoveryId& latest_known) const {
  return latest_known < named && !Has(survivors, node);
}

void Lineage::Extend(const Lineage& other) {
  WEIR_CHECK(!IsRivalOf(other));
  recoveries.insert(other.recoveries.begin(), other.recoveries.end());
  if (other.named <= named) return;
  named = other.named;
  survivors = other.survivors;
}

void Lineage::Add(const RecoveryId& recovery, std::vector<Participant> its_survivors) {
  WEIR_CHECK(latest() < recovery);
  recoveries.insert(named = recovery);
  survivors = std::move(its_survivors);
}

uint32_t LevelOf(const Lineage& lineage) {
  if (lineage.named != RecoveryId()) return kSurvivorsLevel;
  return lineage.recoveries.empty() ? kFirstLevel : kLineageLevel;
}

}  // namespace weir::control
