#include "compute/owner/writes/reads_ahead.h"

#include <algorithm>

#include "common/base/check.h"

namespace weir::owner {

ReadsAhead::Read* ReadsAhead::Find(std::string_view key) const {
  const auto found =
      std::ranges::find_if(reads_, [key](const auto& read) { return read->key == key; });
  return found != reads_.end() ? found->get() : nullptr;
}

ReadsAhead::Lookups::Done ReadsAhead::Add(std::string_view key, Position commit) {
  if (Find(key) != nullptr) return nullptr;
  reads_.push_back(std::make_shared<Read>(Read{std::string(key), commit}));
  return [read = reads_.back()](const Lookups::Result& result) {
    if (read->done) return read->done(result);
    // Without what points into the replica's reply.
    read->result = {.code = result.code, .reply = result.reply};
    if (result.reply.value) read->result->reply.value = "";
  };
}

bool ReadsAhead::HandOver(const HashedKey& key, const RecentKeys& recent_keys, Lookups::Done done) {
  Read* const read = Find(key.key);
  if (read == nullptr || recent_keys.MayHaveChanged(key.hash, read->commit)) return false;
  WEIR_CHECK(!read->done);
  read->result ? done(*read->result) : void(read->done = std::move(done));
  return true;
}

}  // namespace weir::owner
