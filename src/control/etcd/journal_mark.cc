#include "control/etcd/journal_mark.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/base/check.h"
#include "common/base/format_version.h"
#include "common/io/disk/disk.h"

namespace weir::control {
namespace {

// Version 1 is the same, but never has a token.
constexpr uint64_t kVersion = 2;
// These keep the mark small. Folders that it no longer lists count as old for every range.
constexpr size_t kFormerCountMax = 3;
constexpr size_t kOutdatedCountMax = 256;

// As text, because many tools round large numbers.
std::string IdText(uint64_t id) { return io::NumberedName("", id); }
uint64_t ParseId(const std::string& text) { return io::NumberInName("", text).value_or(0); }

}  // namespace

bool JournalMark::Names(uint64_t folders_pair_id) const {
  const auto is_theirs = [&](const Former& one) {
    const bool may_be_inherited = one.pair_id == 0 && one.durable_end != 0;
    return may_be_inherited ? folders_pair_id <= kInheritedPairIdMax
                            : folders_pair_id == one.pair_id;
  };
  return is_theirs({pair_id, durable_end}) || std::ranges::any_of(formers, is_theirs);
}

std::set<RangeId> JournalMark::MoveTo(uint64_t new_pair_id) {
  if (new_pair_id == pair_id) return {};
  if (pair_id != 0 || durable_end != 0)
    formers.insert(formers.begin(), {pair_id, durable_end, run, {}, doubt});
  pair_id = new_pair_id;
  doubt = 0;
  std::set<RangeId> outdated;
  auto own = std::ranges::find(formers, pair_id, &Former::pair_id);
  if (own == formers.end() && pair_id <= kInheritedPairIdMax) {
    own = std::ranges::find(formers, uint64_t{0}, &Former::pair_id);
  }
  if (own != formers.end()) {
    run = own->run;
    doubt = own->doubt;
    durable_end = own->durable_end;
    outdated = std::move(own->outdated);
    formers.erase(own);
  }
  if (formers.size() > kFormerCountMax) formers.resize(kFormerCountMax);
  return outdated;
}

void JournalMark::Outdate(RangeId range) {
  for (Former& former : formers) former.outdated.insert(range);
  std::erase_if(formers, [](const Former& one) { return one.outdated.size() > kOutdatedCountMax; });
}

std::string JournalMark::ToJson() const {
  nlohmann::json mark = {{"version", kVersion},
                         {"cluster", cluster_id},
                         {"durable_end", durable_end},
                         {"start", start},
                         {"run", run}};
  if (token != 0) mark["token"] = IdText(token);
  if (pair_id != 0) mark["pair"] = IdText(pair_id);
  if (doubt != 0) mark["doubt"] = doubt;
  if (boot_id != 0) mark.update({{"boot", IdText(boot_id)}, {"began_at", began_at}});
  if (raft_lead) mark["raft_lead"] = *raft_lead;
  for (const Former& former : formers) {
    std::vector<std::string> outdated;
    std::ranges::transform(former.outdated, std::back_inserter(outdated), IdText);
    mark["formers"].push_back({{"pair", IdText(former.pair_id)},
                               {"durable_end", former.durable_end},
                               {"run", former.run},
                               {"doubt", former.doubt},
                               {"outdated", outdated}});
  }
  return mark.dump();
}

absl::StatusOr<JournalMark> JournalMark::Parse(const std::string& key,
                                               const std::string& json) try {
  const nlohmann::json mark = nlohmann::json::parse(json);
  const uint64_t version = mark.at("version");
  if (version != 1) WEIR_TRY(CheckVersion(key + " in etcd", version, kVersion));
  JournalMark parsed{mark.at("cluster"),
                     mark.at("durable_end").get_ref<const uint64_t&>(),
                     ParseId(mark.value("token", "")),
                     mark.value("start", uint64_t{0}),
                     ParseId(mark.value("pair", "")),
                     mark.value("run", uint64_t{0})};
  parsed.doubt = mark.value("doubt", uint32_t{0});
  parsed.boot_id = ParseId(mark.value("boot", ""));
  parsed.began_at = mark.value("began_at", uint64_t{0});
  if (mark.contains("raft_lead")) parsed.raft_lead = mark.at("raft_lead").get<int64_t>();
  for (const nlohmann::json& entry : mark.value("formers", nlohmann::json::array())) {
    Former& former = parsed.formers.emplace_back(
        Former{ParseId(entry.at("pair")), entry.at("durable_end").get_ref<const uint64_t&>(),
               entry.value("run", uint64_t{0})});
    former.doubt = entry.value("doubt", uint32_t{0});
    for (const nlohmann::json& range : entry.at("outdated")) former.outdated.insert(ParseId(range));
  }
  return parsed;
} catch (const nlohmann::json::exception&) {
  return absl::DataLossError(fmt::format(
      "{} in etcd is malformed, so an old disk would not be noticed. If this node's disk is its "
      "latest, delete that key",
      key));
}

std::optional<uint64_t> JournalMark::DurableEndIn(const std::optional<std::string>& value,
                                                  const std::string& cluster_id) {
  const absl::StatusOr<JournalMark> mark = Parse("", value.value_or(""));
  if (!mark.ok() || mark->cluster_id != cluster_id) return std::nullopt;
  return mark->durable_end;
}

}  // namespace weir::control
