#include "commands/backup/secondary/promotion_notice.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <random>

#include "commands/backup/secondary/phases.h"
#include "common/base/lists.h"

namespace weir::backup {
namespace {

// With the cluster, before a failure is reported.
constexpr Duration kPatience = 3s;
constexpr Duration kChallengeTime = 10s;
constexpr Duration kRetryPause = 1s;
constexpr Duration kWarningPeriod = 1min;

// A backup heeds a request only if it repeats a challenge that the backup has just set. So none
// counts that was left over or copied.
struct Request {
  uint64_t nonce = 0;
  std::vector<uint64_t> challenges;  // Of all shares that have set one.
  WEIR_FIELDS(nonce, challenges)

  bool operator==(const Request&) const = default;
};

// What a backup has last seen of its cluster.
struct Role {
  uint64_t term = 0;  // The last in which the cluster was writable.
  log::BackupPoint promoted;
  uint64_t heeded = 0;  // The order of that term's notice.
  WEIR_FIELDS(term, promoted, heeded)

  bool operator==(const Role&) const = default;
};

struct Answer {
  Role role;
  uint64_t nonce = 0;  // Of the request that the rest is for.
  uint64_t challenge = 0;
  uint64_t point = 0;  // Taken after the demotion.
  std::string failure;
  bool is_for_another = false;  // It was demoted for another folder first.
  WEIR_FIELDS(role, nonce, challenge, point, failure, is_for_another)

  bool operator==(const Answer&) const = default;
};

struct Notice {
  uint64_t term = 0;
  std::string successor;  // A cluster's id.
  uint64_t order = 0;     // Random, or 0 if the notice only names the successor.
  WEIR_FIELDS(term, successor, order)
};

uint64_t MakeNonce() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

absl::Status Leave(const Folder& folder, const Notice& notice) {
  WEIR_TRY(folder.MakeFolder(names::kSwitch));
  return folder.WriteOnce(names::Notice(notice.term),
                          fmt::format("{}/draft-{:016x}", names::kSwitch, MakeNonce()),
                          Encoded(notice));
}

// In the demoted cluster's etcd, which does not go back with the folder.
std::string HeededKey(const Notice& notice) {
  return fmt::format("{}heeded/{:016x}", control::kKeyPrefix, notice.order);
}

// Fails unless there is at least one.
absl::StatusOr<std::vector<Answer>> ReadAnswers(const Folder& folder, bool only_running) {
  if (folder.secret().empty())
    return absl::InvalidArgumentError("it cannot be asked to stop without --switch-secret-file");
  const auto entries = folder.List("");
  WEIR_TRY(entries.status());
  absl::Status why = absl::UnavailableError("its backup, which would demote it, does not run");
  std::vector<Answer> answers;
  for (const std::string& name : *entries) {
    if (!names::IsShare(name) || (only_running && !folder.IsLocked(name))) continue;
    const absl::StatusOr<Answer> answer = folder.Read<Answer>(names::Answer(name));
    if (answer.ok()) answers.push_back(*answer);
    why = absl::IsNotFound(answer.status())
              ? absl::UnavailableError("its backup was not given --switch-secret-file")
              : answer.status();
  }
  if (answers.empty()) return why;
  return answers;
}

uint64_t LatestTerm(const std::vector<Answer>& answers) {
  return std::ranges::max(answers, {}, [](const Answer& one) { return one.role.term; }).role.term;
}

class Listener {
 public:
  Listener(const Folder& folder, FolderId id, const std::string& share, const Target& target,
           Points& points, WorkerPool& worker_pool)
      : folder_(folder),
        id_(std::move(id)),
        etcd_(target.access.etcd_endpoints),
        name_(names::Answer(share)),
        phases_(target, worker_pool),
        points_(points) {}

  // Until the cluster answers, the role stays that of the last run.
  absl::Status Start() {
    const absl::StatusOr<Answer> last = folder_.Read<Answer>(name_);
    if (IsFailedRead(last.status())) return last.status();
    return Publish({last.value_or(Answer{}).role});
  }

  absl::Status Poll() {
    absl::Status status = HeedRequest();
    // Asking a cluster that is down takes long, which a promotion must not wait for.
    if (answer_.challenge != 0 && answer_.point == 0 && Now() < challenge_end_ - kChallengeTime / 2)
      return status;
    status.Update(HeedNotice());
    if (Now() >= next_look_) {
      // The recorder warns of a cluster that does not answer.
      LearnTerm().IgnoreError();
      next_look_ = Now() + Points::kPeriod;
    }
    return status;
  }

 private:
  absl::Status HeedRequest() {
    const absl::StatusOr<Request> request = folder_.Read<Request>(names::kRequest);
    if (!request.ok())
      return absl::IsNotFound(request.status()) ? absl::OkStatus() : request.status();
    if (request->nonce == answer_.nonce && answer_.point != 0) return absl::OkStatus();
    if (request->nonce != answer_.nonce || Now() > challenge_end_) {
      challenge_end_ = Now() + kChallengeTime;
      return Publish({answer_.role, request->nonce, MakeNonce()});
    }
    if (!Has(request->challenges, answer_.challenge)) return absl::OkStatus();
    const Answer asked = answer_;
    absl::Status demoted = Demote(asked.role.term);
    if (answer_.role.term != asked.role.term) return demoted;
    const absl::StatusOr<Point> point = demoted.ok() ? points_.Take() : demoted;
    WEIR_TRY(Publish({asked.role, asked.nonce, asked.challenge, point.ok() ? point->time : 0,
                      std::string(point.status().message()),
                      phases_.phase().target.folder != id_.folder}));
    return point.status();
  }

  absl::Status HeedNotice() {
    const absl::StatusOr<Notice> notice = folder_.Read<Notice>(names::Notice(answer_.role.term));
    if (!notice.ok()) return absl::IsNotFound(notice.status()) ? absl::OkStatus() : notice.status();
    if (IsPending(*notice)) {
      WEIR_TRY(Demote(notice->term));
      if (answer_.role.term != notice->term) return absl::OkStatus();
      const control::Etcd::Entry heeded{HeededKey(*notice), notice->successor};
      etcd_.Commit({}, {&heeded, 1}).IgnoreError();
    }
    Answer answer = answer_;
    answer.role.heeded = notice->order;
    return Publish(answer);
  }

  // Without etcd's word it is, since a demotion too many is the lesser harm.
  bool IsPending(const Notice& notice) {
    if (notice.order == 0 || notice.order == answer_.role.heeded) return false;
    const absl::StatusOr<control::Etcd::Entry> heeded = etcd_.Get(HeededKey(notice));
    return !heeded.ok() || !heeded->value;
  }

  // It does nothing in another term.
  absl::Status Demote(uint64_t term) {
    WEIR_TRY(LearnTerm());
    if (answer_.role.term != term) return absl::OkStatus();
    WEIR_TRY(phases_.Demote(/*primary=*/""));
    // Backups into different folders share only the cluster. So its phase, which loads nothing,
    // keeps in `target` the folder whose secondary was first.
    while (phases_.phase().read_only() && !phases_.phase().follows() &&
           phases_.phase().target.folder == 0) {
      WEIR_TRY(
          phases_.Propose({.kind = log::Phase::Kind::kShown, .target = {id_.cluster, id_.folder}}));
    }
    if (std::exchange(demoted_in_, term) != term)
      spdlog::warn("a secondary takes over, so this cluster is now read-only");
    return absl::OkStatus();
  }

  // A new term ends the last one's challenge and answer. Nothing tells whether a notice that was
  // not heeded came before it, so that holds on, unless this cluster has taken over from another
  // since.
  absl::Status LearnTerm() {
    const absl::StatusOr<log::Phase> phase = phases_.Peek();
    WEIR_TRY(phase.status());
    const Role& last = answer_.role;
    const Role role{phase->term - (phase->read_only() ? 1 : 0), phase->promoted};
    if (role.term == last.term) return Publish(answer_);
    const absl::StatusOr<Notice> notice = folder_.Read<Notice>(names::Notice(last.term));
    if (IsFailedRead(notice.status())) return notice.status();
    if (notice.ok() && role.promoted == last.promoted && IsPending(*notice)) {
      const absl::Status left = Leave(folder_, {role.term, notice->successor, notice->order});
      if (!absl::IsAlreadyExists(left)) WEIR_TRY(left);
    } else if (notice.ok()) {
      spdlog::warn(
          "dropping the notice of a promotion, as this cluster has changed its role since");
    }
    WEIR_TRY(folder_.Remove(names::Notice(last.term)));
    return Publish({role});
  }

  absl::Status Publish(const Answer& answer) {
    // A new text of the secret needs a new signature.
    std::string key = folder_.secret().text();
    if (answer == answer_ && key == key_) return absl::OkStatus();
    WEIR_TRY(folder_.Write(name_, answer));
    answer_ = answer;
    key_ = std::move(key);
    return absl::OkStatus();
  }

  const Folder& folder_;
  const FolderId id_;
  control::Etcd etcd_;
  const std::string name_;
  Phases phases_;
  Points& points_;
  // As in the folder.
  Answer answer_;
  std::string key_;
  Instant next_look_;
  Instant challenge_end_;
  std::optional<uint64_t> demoted_in_;  // A term.
};

}  // namespace

absl::Status Messenger::CheckListens() const {
  return ReadAnswers(folder_, /*only_running=*/true).status();
}

absl::StatusOr<uint64_t> Messenger::Ask(Duration patience, bool takes_no) {
  const Instant end = Now() + patience;
  // Promotions that run at once take turns.
  WEIR_TRY(folder_.MakeFolder(names::kSwitch));
  absl::StatusOr<io::FileDescriptor> turn;
  while (absl::IsFailedPrecondition((turn = folder_.Lock(names::kSwitch)).status())) {
    if (Now() >= end) return absl::DeadlineExceededError("another promotion is asking it");
    WEIR_TRY(worker_pool_.Sleep(kTickPeriod));
  }
  WEIR_TRY(turn.status());
  const absl::Cleanup withdraw = [this] { folder_.Remove(names::kRequest).IgnoreError(); };

  Request written;
  std::string why = "its backup has not answered";
  for (const uint64_t nonce = MakeNonce(); Now() < end;) {
    const auto answers = ReadAnswers(folder_, /*only_running=*/true);
    WEIR_TRY(answers.status());
    Request request{nonce};
    for (const Answer& answer : *answers) {
      if (answer.nonce != nonce) continue;
      if (answer.point != 0) {
        answered_term_ = answer.role.term;
        was_replaced_ = answer.is_for_another;
        return answer.point;
      }
      request.challenges.push_back(answer.challenge);
      const std::string failure = "its backup could not demote it: " + answer.failure;
      if (answer.failure.empty() || std::exchange(why, failure) == failure) continue;
      if (takes_no) return absl::UnavailableError(why);
      spdlog::warn("waiting for the old primary, as {}", why);
    }
    if (request != written) WEIR_TRY(folder_.Write(names::kRequest, request));
    written = std::move(request);
    WEIR_TRY(worker_pool_.Sleep(kTickPeriod));
  }
  return absl::DeadlineExceededError(why);
}

bool Messenger::IsAnswerVoid() const {
  const auto answers = ReadAnswers(folder_, /*only_running=*/false);
  return answers.ok() && LatestTerm(*answers) > answered_term_;
}

absl::Status Messenger::LeaveNotice(bool demotes) const {
  const auto answers = ReadAnswers(folder_, /*only_running=*/false);
  WEIR_TRY(answers.status());
  const Notice own{LatestTerm(*answers), own_cluster_, demotes ? MakeNonce() : 0};
  const absl::Status left = Leave(folder_, own);
  if (!absl::IsAlreadyExists(left)) WEIR_TRY(left);
  const absl::StatusOr<Notice> notice = folder_.Read<Notice>(names::Notice(own.term));
  WEIR_TRY(notice.status());
  if (notice->successor == own_cluster_) {
    return demotes && notice->order != own.order ? folder_.Write(names::Notice(own.term), own)
                                                 : absl::OkStatus();
  }
  return absl::AlreadyExistsError(fmt::format(
      "another secondary, the cluster {}, has taken the old primary's place, and may take writes",
      notice->successor));
}

bool Messenger::HasNotice() const {
  const auto answers = ReadAnswers(folder_, /*only_running=*/false);
  return !answers.ok() ||
         !absl::IsNotFound(folder_.Read<Notice>(names::Notice(LatestTerm(*answers))).status());
}

absl::Status HeedPromotions(const Folder& folder, const std::string& share,
                            const control::Access& access, Points& points,
                            WorkerPool& worker_pool) {
  absl::StatusOr<Target> target = Target::Find(access, kPatience, worker_pool, /*persists=*/true);
  WEIR_TRY(target.status());
  target->persists = false;
  const absl::StatusOr<FolderId> id = folder.ReadId();
  WEIR_TRY(id.status());
  Listener listener(folder, *id, share, *target, points, worker_pool);
  WEIR_TRY(listener.Start());
  for (Instant next_warning = Now();;) {
    const absl::Status status = listener.Poll();
    WEIR_TRY(worker_pool.status());
    if (!status.ok() && Now() >= next_warning) {
      next_warning = Now() + kWarningPeriod;
      spdlog::warn("cannot heed a promotion: {}. If a secondary was promoted, run `{}`",
                   std::string(status.message()), control::Command("demote", access.local_dir));
    }
    WEIR_TRY(worker_pool.Sleep(status.ok() ? kTickPeriod : kRetryPause));
  }
}

}  // namespace weir::backup
