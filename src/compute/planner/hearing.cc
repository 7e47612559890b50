#include "compute/planner/hearing.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <deque>

#include "common/base/check.h"
#include "common/base/clock.h"
#include "common/io/loop/event_loop.h"
#include "common/io/security/handshake.h"
#include "control/etcd/journal_mark.h"
#include "control/etcd/registry.h"
#include "control/view/closure.h"
#include "control/view/node_client.h"
#include "protocol/wire/mark_calls.h"

namespace weir::control {
namespace {

constexpr Duration kFirstPause = 5ms;
constexpr Duration kPause = 500ms;
constexpr Duration kStartPatience = 5s;
// So a time in which this thread stands still counts little towards the nodes' silence.
constexpr Duration kWaitStep = 50ms;

}  // namespace

Hearing::Hearing(const Access& access, Mirror& mirror, Isolation& isolation)
    : credentials_(access.credentials),
      etcd_(access.etcd_endpoints),
      mirror_(mirror),
      isolation_(isolation) {
  isolation_.SetBarred(true);
  thread_ = std::thread(&Hearing::Run, this);
}

Hearing::~Hearing() {
  stop_.Open();
  thread_.join();
}

void Hearing::Await() { tried_all_.WaitFor(kStartPatience); }

void Hearing::Run() {
  for (Duration pause = kFirstPause; !stop_.WaitFor(pause); pause = std::min(2 * pause, kPause)) {
    if (!HearNewNodes().ok()) continue;
    isolation_.SetBarred(!refusing_.empty() || !has_heard_enough_);
    tried_all_.Open();
  }
}

absl::Status Hearing::HearNewNodes() {
  const std::optional<std::vector<Member>> listed = mirror_.MemoryNodes();
  if (!listed) return absl::UnavailableError("etcd has yet to answer");
  std::vector<Member> unheard = *listed;
  std::erase_if(unheard, [&](const Member& node) { return heard_.contains(node.name); });
  const Answers answers = Ask(unheard);
  for (const std::string& node : answers.refusing) {
    isolation_.SetBarred(true);
    if (!refusing_.insert(node).second) continue;
    spdlog::warn(
        "this node serves nothing, as {} has been through a recovery that etcd lacks. Let that "
        "node reach etcd, or declare it lost",
        node);
  }
  std::erase_if(refusing_, [&](const std::string& node) {
    return answers.answered.contains(node) || std::ranges::count(*listed, node, &Member::name) == 0;
  });
  const uint64_t told = setbacks_;
  WEIR_TRY(Weigh(answers.testimonies));
  // They learn it from etcd too, but perhaps only after this node has taken their ranges over.
  const auto is_behind = [&](const auto& entry) { return entry.second.setbacks < setbacks_; };
  if (setbacks_ > told && std::ranges::any_of(answers.testimonies, is_behind)) {
    std::vector<Member> answering = *listed;
    std::erase_if(answering, [&](const Member& node) {
      return !heard_.contains(node.name) && !answers.answered.contains(node.name);
    });
    Ask(answering);
  }
  heard_.insert(answers.answered.begin(), answers.answered.end());
  CheckEnoughAreHeard(*listed);
  return absl::OkStatus();
}

template <class Request>
void Hearing::CallAll(const std::vector<Member>& nodes, const Request& request,
                      auto on_result) const {
  if (nodes.empty()) return;
  const std::unique_ptr<io::EventLoop> loop = io::EventLoop::Create(credentials_);
  size_t awaited = nodes.size();
  std::deque<rpc::Caller> callers;
  for (const Member& node : nodes) {
    rpc::Caller& caller = callers.emplace_back(*loop, NodeClient::EndpointOf(node));
    caller.Call(request, [&](const auto& result) {
      --awaited;
      on_result(node.name, caller, result);
    });
  }
  for (Duration left = NodeClient::kSurveyTimeout; awaited > 0 && left > 0ns;) {
    const Instant began = Now();
    loop->Turn(kWaitStep);
    left -= std::min(Now() - began, kWaitStep);
    if (stop_.WaitFor(0ns)) break;
  }
}

Hearing::Answers Hearing::Ask(const std::vector<Member>& nodes) const {
  Answers answers;
  CallAll(nodes, wire::Testify{setbacks_},
          [&](const std::string& node, const rpc::Caller& caller, const auto& result) {
            if (result.ok()) answers.testimonies[node] = result.reply;
            if (result.ok() || result.code == rpc::Code::kUnsupported) {
              answers.answered.insert(node);
            } else if (caller.close_reason() == io::ShutOutByPeer()) {
              answers.refusing.insert(node);
            }
          });
  return answers;
}

void Hearing::CheckEnoughAreHeard(const std::vector<Member>& listed) {
  if (has_heard_enough_) return;
  std::vector<Member> heard;
  std::vector<std::string> silent;
  const std::set<std::string> leaving = mirror_.DrainingNodes();
  for (const Member& node : listed) {
    if (heard_.contains(node.name)) {
      heard.push_back(node);
    } else if (!leaving.contains(node.name)) {
      silent.push_back(node.name);
    }
  }
  has_heard_enough_ = silent.empty();
  if (has_heard_enough_) return;
  CallAll(heard, wire::Inventory{}, [this](const auto&, const auto&, const auto& result) {
    has_heard_enough_ = has_heard_enough_ || (result.ok() && HasServed(result.reply));
  });
  if (has_heard_enough_ || std::exchange(has_warned_, true)) return;
  spdlog::warn(
      "after a stop of all memory nodes, this node serves nothing until these answer or are "
      "declared lost: {}",
      fmt::join(silent, ", "));
}

// etcd is read after the nodes have answered, so it must have all that they have seen.
absl::Status Hearing::Weigh(const std::map<std::string, Testimony>& testimonies) {
  if (testimonies.empty()) return absl::OkStatus();
  const absl::StatusOr<Etcd::Listing> marks = etcd_.List(JournalKey(""));
  WEIR_TRY(marks.status());
  uint64_t known = 0;
  uint64_t found = 0;
  for (const auto& [node, testimony] : testimonies) {
    const auto entry = std::ranges::find(marks->entries, JournalKey(node), &Etcd::Entry::key);
    const std::optional<uint64_t> end =
        entry == marks->entries.end() ? std::nullopt
                                      : JournalMark::DurableEndIn(entry->value, etcd_.cluster_id());
    known = std::max(known, testimony.setbacks);
    if (testimony.ShowsSetback(marks->revision, end))
      found = std::max(found, testimony.setbacks + 1);
  }
  const absl::StatusOr<uint64_t> count = CountSetbacks(etcd_, known, found);
  WEIR_TRY(count.status());
  setbacks_ = std::max(setbacks_, *count);
  return absl::OkStatus();
}

}  // namespace weir::control
