#include "commands/backup/secondary/promotion_notice.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <random>

#include "commands/backup/secondary/phases.h"
#include "common/base/units.h"

namespace weir::backup {
namespace {

// With the cluster, before a failure is reported.
constexpr Duration kPatience = 3s;
constexpr Duration kRetryPause = 1s;
constexpr Duration kWarningPeriod = 1min;

struct Notice {
  static constexpr std::string_view kPurpose = "weir notice";

  uint64_t nonce = 0;
  uint64_t term = 0;  // From an answer.
  // Otherwise it counts only while its writer holds a lock on it.
  bool stands = false;
  WEIR_FIELDS(nonce, term, stands)
};

struct Answer {
  static constexpr std::string_view kPurpose = "weir answer";

  uint64_t term = 0;   // The last in which the cluster was writable.
  uint64_t nonce = 0;  // Of the last notice that was heeded, if any.
  uint64_t point = 0;  // Taken after the demotion; 0 if either has failed.
  std::string failure;
  WEIR_FIELDS(term, nonce, point, failure)

  bool operator==(const Answer&) const = default;
};

struct Signed {
  std::string record;
  std::string signature;
  WEIR_FIELDS(record, signature)
};

// A signature holds for one kind of record in one folder.
struct Mailbox {
  template <class Record>
  absl::Status Write(const std::string& name, const Record& record) const {
    const std::string bytes = Encoded(record);
    return folder.Write(name, Signed{bytes, Sign(secret.text(), Record::kPurpose, bytes)});
  }

  template <class Record>
  absl::StatusOr<Record> Read(const std::string& name) const {
    const absl::StatusOr<Signed> found = folder.Read<Signed>(name);
    WEIR_TRY(found.status());
    for (const std::string& text : secret.accepted()) {
      if (Record record;
          io::SameSignature(found->signature, Sign(text, Record::kPurpose, found->record)) &&
          Decode(found->record, record)) {
        return record;
      }
    }
    return absl::PermissionDeniedError(folder.File(name).path +
                                       " was not signed with this --switch-secret-file");
  }

  std::string Sign(std::string_view key, std::string_view purpose, std::string_view bytes) const {
    return io::Sign(key, fmt::format("{} {} {} {}", purpose, id.cluster, id.folder, bytes));
  }

  // Fails unless there is at least one.
  absl::StatusOr<std::vector<Answer>> ReadAnswers(bool only_running) const {
    if (secret.empty())
      return absl::InvalidArgumentError("it cannot be asked to stop without --switch-secret-file");
    const auto entries = folder.List("");
    WEIR_TRY(entries.status());
    absl::Status why = absl::UnavailableError("its backup, which would demote it, does not run");
    std::vector<Answer> answers;
    for (const std::string& name : *entries) {
      if (!names::IsShare(name) || (only_running && !folder.IsLocked(name))) continue;
      const absl::StatusOr<Answer> answer = Read<Answer>(names::Answer(name));
      if (answer.ok()) answers.push_back(*answer);
      why = absl::IsNotFound(answer.status())
                ? absl::UnavailableError("its backup was not given --switch-secret-file")
                : answer.status();
    }
    if (answers.empty()) return why;
    return answers;
  }

  const Folder& folder;
  const FolderId& id;
  const io::Secret& secret;
};

uint64_t LatestTerm(const std::vector<Answer>& answers) {
  return std::ranges::max(answers, {}, &Answer::term).term;
}

uint64_t MakeNonce() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

class Listener {
 public:
  Listener(const Mailbox& mailbox, const std::string& share, const Target& target, Points& points,
           WorkerPool& worker_pool)
      : mailbox_(mailbox),
        name_(names::Answer(share)),
        phases_(target, worker_pool),
        points_(points) {}

  // Until the cluster answers, the term stays that of the last run.
  absl::Status Start() { return Publish({mailbox_.Read<Answer>(name_).value_or(Answer{}).term}); }

  absl::Status Poll() {
    const absl::StatusOr<Notice> notice = mailbox_.Read<Notice>(names::kNotice);
    const bool is_due = notice.ok() && (notice->nonce != answer_.nonce || answer_.point == 0) &&
                        (notice->stands || mailbox_.folder.IsNoticeHeld());
    if (is_due || Now() >= next_look_) {
      next_look_ = Now() + Points::kPeriod;
      Answer answer = answer_;
      const absl::Status status = Look(is_due ? &*notice : nullptr, answer);
      if (is_due && !status.ok())
        answer = {answer.term, notice->nonce, 0, std::string(status.message())};
      WEIR_TRY(Publish(answer));
      // The recorder warns of a cluster that does not answer.
      if (is_due) return status;
    }
    return absl::IsNotFound(notice.status()) ? absl::OkStatus() : notice.status();
  }

 private:
  absl::Status Look(const Notice* notice, Answer& answer) {
    const absl::StatusOr<log::Phase> phase = phases_.Peek();
    WEIR_TRY(phase.status());
    answer.term = phase->term - (phase->read_only() ? 1 : 0);
    if (notice == nullptr) return absl::OkStatus();
    if (notice->term < answer.term) {
      if (!notice->stands) return absl::OkStatus();
      spdlog::warn(
          "dropping the notice of a promotion, as this cluster has changed its role since");
      return mailbox_.folder.Remove(names::kNotice);
    }
    WEIR_TRY(phases_.Demote(/*primary=*/""));
    spdlog::warn("a secondary takes over, so this cluster is now read-only");
    const absl::StatusOr<Point> point = points_.Take();
    WEIR_TRY(point.status());
    answer = {answer.term, notice->nonce, point->time};
    return absl::OkStatus();
  }

  absl::Status Publish(const Answer& answer) {
    // A new text of the secret needs a new signature.
    std::string key = mailbox_.secret.text();
    if (answer == answer_ && key == key_) return absl::OkStatus();
    WEIR_TRY(mailbox_.Write(name_, answer));
    answer_ = answer;
    key_ = std::move(key);
    return absl::OkStatus();
  }

  const Mailbox& mailbox_;
  const std::string name_;
  Phases phases_;
  Points& points_;
  // As in the folder.
  Answer answer_;
  std::string key_;
  Instant next_look_;
};

}  // namespace

absl::Status Messenger::CheckListens() const {
  return Mailbox{folder_, id_, secret_}.ReadAnswers(/*only_running=*/true).status();
}

absl::StatusOr<uint64_t> Messenger::Ask(Duration patience, bool takes_no) {
  const Mailbox mailbox{folder_, id_, secret_};
  const uint64_t nonce = MakeNonce();
  io::FileDescriptor hold;
  std::string why = "its backup has not answered";
  for (const Instant end = Now() + patience; Now() < end;) {
    const auto answers = mailbox.ReadAnswers(/*only_running=*/true);
    WEIR_TRY(answers.status());
    const absl::StatusOr<Notice> notice = mailbox.Read<Notice>(names::kNotice);
    // Promotions that run at once take turns.
    bool is_pending = notice.ok() && notice->term >= LatestTerm(*answers) && !notice->stands &&
                      folder_.IsNoticeHeld();
    for (const Answer& answer : *answers) {
      if (answer.nonce != nonce) {
        if (is_pending && answer.nonce == notice->nonce) is_pending = false;
      } else if (answer.point != 0) {
        answered_term_ = answer.term;
        return answer.point;
      } else if (std::string failure = "its backup could not demote it: " + answer.failure;
                 failure != why) {
        why = std::move(failure);
        if (takes_no) return absl::UnavailableError(why);
        spdlog::warn("waiting for the old primary, as {}", why);
      }
    }
    if (!is_pending) {
      const absl::Status written =
          mailbox.Write(names::kNotice, Notice{nonce, LatestTerm(*answers)});
      if (written.ok()) {
        hold = folder_.HoldNotice();
      } else {
        why = std::string(written.message());
      }
    }
    WEIR_TRY(worker_pool_.Sleep(kTickPeriod));
  }
  return absl::DeadlineExceededError(why);
}

bool Messenger::IsAnswerVoid() const {
  const auto answers = Mailbox{folder_, id_, secret_}.ReadAnswers(/*only_running=*/false);
  return answers.ok() && LatestTerm(*answers) > answered_term_;
}

absl::Status Messenger::Leave() const {
  const Mailbox mailbox{folder_, id_, secret_};
  const auto answers = mailbox.ReadAnswers(/*only_running=*/false);
  WEIR_TRY(answers.status());
  return mailbox.Write(names::kNotice, Notice{MakeNonce(), LatestTerm(*answers), /*stands=*/true});
}

absl::Status HeedPromotions(const Folder& folder, const std::string& share,
                            const io::Secret& secret, const control::Access& access, Points& points,
                            WorkerPool& worker_pool) {
  absl::StatusOr<Target> target = Target::Find(access, kPatience, worker_pool, /*persists=*/true);
  WEIR_TRY(target.status());
  target->persists = false;
  const absl::StatusOr<FolderId> id = folder.ReadId();
  WEIR_TRY(id.status());
  const Mailbox mailbox{folder, *id, secret};
  Listener listener(mailbox, share, *target, points, worker_pool);
  WEIR_TRY(listener.Start());
  for (Instant next_warning = Now();;) {
    const absl::Status status = listener.Poll();
    WEIR_TRY(worker_pool.status());
    if (!status.ok() && Now() >= next_warning) {
      next_warning = Now() + kWarningPeriod;
      spdlog::warn("cannot heed {}: {}. If a secondary was promoted, run `{}`",
                   folder.File(names::kNotice).path, std::string(status.message()),
                   control::Command("demote", access.local_dir));
    }
    WEIR_TRY(worker_pool.Sleep(status.ok() ? kTickPeriod : kRetryPause));
  }
}

}  // namespace weir::backup
