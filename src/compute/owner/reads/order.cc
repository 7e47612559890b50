#include "compute/owner/reads/order.h"

#include "common/base/check.h"

namespace weir::owner {

// Another write may have changed nothing. If its record were then lost, it could take effect behind
// a lookup that had not waited for it.
bool HasBlindWrites(const Replicator& log, uint64_t client, std::string_view numbers) {
  for (Reader reader(numbers); !reader.done();) {
    Fixed64 number;
    if (!reader(number)) return false;
    std::optional<std::string_view> outcomes = log.retries().Find(client, number);
    if (!outcomes) return false;
    wire::Mark::Take(*outcomes);
    if (!outcomes->empty()) return false;
  }
  return true;
}

bool FollowsHeldWrite(const KeyUses& uses, uint64_t client, std::string_view numbers) {
  Fixed64 number;
  for (Reader reader(numbers); reader(number);) {
    if (uses.Holds(client, number)) return true;
  }
  return false;
}

std::optional<log::Mutation> LastWriteIn(const log::Record& record, std::string_view key) {
  std::optional<log::Mutation> last;
  if (!log::HoldsEntries(record.kind())) return last;
  log::EntryCoder coder(record.kind());
  for (Reader reader(record.body()); !reader.done();) {
    log::Entry entry;
    WEIR_CHECK(coder.Get(reader, entry));
    for (uint32_t left = entry.write.mutation_count; left > 0; --left) {
      log::Mutation mutation;
      WEIR_CHECK(reader(mutation));
      if (mutation.key == key) last = mutation;
    }
  }
  return last;
}

}  // namespace weir::owner
