/*
 * One range of Weir: owners, three replicas, the voting rule, fence, adopt, cut, start record,
 * commit, confirmed reads, quarantine and rejoining. takeover.pml and split.pml say how it begins.
 *
 * Every verb or call is one atomic step, taken at any time. That covers delay, loss, pause,
 * partition and an owner's crash: a crashed owner is one that takes no further step.
 * An owner remembers replies and completions after they have stopped being true.
 *
 * A node may stop cleanly, crash, or lose anything and notice it, at any time and in any number.
 * It may also go back unnoticed to an earlier disk, but not while another copy is lost.
 * With MARKS a record commits on two copies only once etcd has their marks, and any two nodes may
 * go back or be lost. Without it, the checks show what holds when etcd's marks unmask no disk.
 *
 * Not modelled: memory versus disk inside a replica, torn verbs, freeing the log,
 * changes of replica set, retries, snapshots, and liveness beyond "a basis exists".
 *
 * Each NO_* macro removes one rule. The script `run` lists them with the expected result.
 *
 * The script defines OWNERS, WRITES (per owner) and RESTARTS (in all, of any kind). CLEAN_STOPS and
 * ROLLBACKS allow those kinds, and MAY_CLOSE leaves out the check that a basis exists.
 * WRITES_BEHIND_START lets an owner log writes before its start record commits, as Weir does.
 * Three macros make a case smaller. With ONE_WRITER only the first owner writes, and no read is made.
 * With ONLY_LOSSES each restart is a rollback or a loss, of a node that has had none. With
 * AROUND_TAKEOVER too, the first comes before the second owner's fences, and the rest once it serves.
 * The including file defines MAXLEN, EPOCH(o), FOUNDERS (whether the log begins with any), and
 * FIRST_EPOCH, whose start record is implied before position 0.
 */

#include "voting.pml"

#define ALL 7
#define NOBODY 7
#define NOTHING 255
#define TWO(set) ((set) == 3 || (set) >= 5)

/* A start record is its epoch. */
#define IS_START(record) ((record) < 15)
#define COMPLETE 15
#define DATA(o, n) (16 * ((o) + 1) + (n))
#define IS_DATA(record) ((record) >= 16 && (record) < 128)
#define AUTHOR(record) ((record) / 16 - 1)
#define IDENTITY(r, boot_id) (128 + 8 * (r) + (boot_id))
#define IS_IDENTITY(record) ((record) >= 128)
#define NODE(record) ((record) / 8 - 16)

#define FENCING 0
#define CHECKING 1
#define STARTING 2
#define SERVING 3

/* Without one of these rules an owner may log an outdated identity, which takes room. */
#if defined(NO_RECHECK) || defined(NO_VOID_REPLIES) || defined(NO_PREVIOUS_PROMISE) || \
    defined(NO_SAME_LAST_EPOCH)
#define SPARE 4
#else
#define SPARE 0
#endif

typedef Log { byte at[MAXLEN + SPARE]; byte length }

/* What follows from a log. */
typedef Outcome {
  byte epoch;
  byte rank;
  byte named[3];        /* each replica's boot id */
  byte named_at[3];     /* the length of the log with the record that names it */
  byte has_founders
}

typedef Replica {
  Log log;
  Log old;              /* its log before the last cut or loss, which an old disk may bring back */
  byte epoch;
  bool blank;           /* holds no copy, at most a promise */
  Facts facts;
#ifdef MARKS
  byte marked;          /* a disk with a shorter log is noticed */
#endif
  byte handles;         /* owners whose handle works */
  byte harm             /* since it last rejoined; only the fault budget and the checks read this */
}

typedef Owner {
  Log log;
  byte phase;
  byte heard;           /* replicas that granted its take-over's fence */
  Facts reply[3];
  bool found;           /* one of them held a copy */
  byte shown[3];        /* their boot ids, until the log names them */
  byte unchecked;       /* still owe the second round trip */
  byte undisturbed;     /* replies that show no other take-over: see RECHECKS */
  byte aligned;         /* replicas that were cut since they were fenced */
  byte counted;         /* replicas whose completions count */
  byte holds[3];        /* length that each replica is believed to hold */
#ifdef MARKS
  byte marked[3];       /* and to have a mark for */
  byte unconfirmed;     /* attached in quarantine, and no quorum has confirmed this owner since */
#endif
  byte joining;         /* attached in quarantine */
  byte to_hold[3];      /* lengths that such a one must hold, and that must commit, before it rejoins */
  byte to_commit[3];
  byte start;           /* length of the log with its start and first identity records */
  byte commit;
  byte writes;
#ifdef EARLY_ANSWERS
  byte steady[3];       /* the rank of each reply's log, if that log's last owner held the promise */
#endif
  byte read_confirmed
}

Replica replica[3];
Owner owner[OWNERS];
Log promised;           /* all that any owner has acknowledged or may show to a reader */
byte restarts;

hidden byte i, j, k, n, record, standing, voters, lost, basis, asked, best, stays_open, previous_promise;
hidden byte keeps_promises[3];
hidden Outcome mine, its[3];
hidden Facts said[3];

#define me owner[o]
#define it replica[r]
#define WORKS HAS(it.handles, o)

inline cut(records, n) {
  do
  :: records.length > n -> records.length--; records.at[records.length] = 0
  :: else -> break
  od; skip
}

#define append(records, record) records.at[records.length] = record; records.length++

inline copy(target, source) {
  for (i : 0 .. MAXLEN + SPARE - 1) { target.at[i] = source.at[i] }
  target.length = source.length
}

inline replay(records, state) {
  state.epoch = FIRST_EPOCH;
  state.has_founders = FOUNDERS;
  for (i : 0 .. 2) { state.named[i] = 0; state.named_at[i] = 0 }
  for (i : 0 .. records.length - 1) {
    record = records.at[i];
    if
    :: IS_START(record) -> state.epoch = record
    :: record == COMPLETE -> state.has_founders = false
    :: IS_IDENTITY(record) ->
       state.named[NODE(record)] = record % 8;
       state.named_at[NODE(record)] = i + 1
    :: else
    fi
  }
#if defined(NO_EPOCH_IN_RANK)
  state.rank = records.length
#elif defined(NO_LENGTH_IN_RANK)
  state.rank = state.epoch
#else
  state.rank = state.epoch * 16 + records.length
#endif
}

inline common_prefix(one, two, result) {
  result = 0;
  do
  :: result < one.length && result < two.length && one.at[result] == two.at[result] -> result++
  :: else -> break
  od; skip
}

/* Sets `voters` and `basis`, given what those who answered have `said`, and the best log among them. */
inline decide(state, answered) {
  voters = 0;
  lost = 0;
  for (n : 0 .. 2) {
    standing = (HAS(answered, n) -> JUDGE(said[n], state.named[n], state.has_founders) : LOST);
    voters = voters | (standing == VOTER -> BIT(n) : 0);
    lost = lost + (standing == LOST)
  }
#ifdef TWO_LOST_IF_NEW  /* a rule that Weir must not have: they only missed the split */
  lost = (state.has_founders && answered == ALL && lost == 2 -> 1 : lost);
#endif
  basis = DECIDE(MAJORITY(voters, ALL), lost, answered, ALL)
}

/* An operator may declare any silent node lost, except during a rollback of another. */
#ifdef NO_ROLLBACK_ALONE
#define MAY_DECLARE(heard) true
#elif defined(MARKS)
#define IS_WHOLE(set, r) (HAS(set, r) && replica[r].harm < FORGOT)
#define MAY_DECLARE(heard) (heard == ALL || IS_WHOLE(heard, 0) || IS_WHOLE(heard, 1) || IS_WHOLE(heard, 2))
#else
#define UNDONE(heard, r) (HAS(heard, r) && replica[r].harm == ROLLED_BACK)
#define MAY_DECLARE(heard) (heard == ALL || !UNDONE(heard, 0) && !UNDONE(heard, 1) && !UNDONE(heard, 2))
#endif

inline fence() {
  it.epoch = EPOCH(o);
  me.aligned = me.aligned & ~BIT(r);
#ifdef MARKS
  me.marked[r] = 0;
#endif
#ifdef NO_REVOKE
  it.handles = it.handles | BIT(o)
#else
  it.handles = BIT(o)
#endif
}

/* Needs `mine` to be the outcome of the owner's log. */
inline record_identity(r, seen) {
  if
  :: mine.named[r] != seen -> append(me.log, IDENTITY(r, seen)); mine.named_at[r] = me.log.length
  :: else
  fi; skip
}

/* Keeps only what the owner still needs of the replies. */
inline note_replies() {
  for (n : 0 .. 2) {
    if
    :: HAS(me.counted, n) ->
       me.joining = me.joining | (me.reply[n].standing == VOTER && HAS(voters, n) -> 0 : BIT(n));
       me.shown[n] = me.reply[n].boot_id
    :: else
    fi;
    clear_facts(me.reply[n])
  }
  me.heard = 0;
  me.undisturbed = 0;
  me.found = false
}

inline adopt() {
  me.phase = STARTING;
  replay(me.log, mine);
#ifdef NO_WAIT_FOR_START
  me.phase = SERVING;
  commit_to(me.log.length);
#endif
#ifndef NO_START_RECORD
  append(me.log, EPOCH(o));
#endif
  for (n : 0 .. 2) {
    if
    :: HAS(me.counted, n) -> record_identity(n, me.shown[n]); me.shown[n] = 0
    :: else
    fi
  }
  me.start = me.log.length;
  for (n : 0 .. 2) { me.to_hold[n] = (HAS(me.joining, n) -> me.start : 0) }
  skip
}

#define no_fenced_write_lands (EPOCH(AUTHOR(me.log.at[k])) == j)
#define no_acknowledged_write_lost (promised.at[k] == me.log.at[k])

inline commit_to(end) {
  me.commit = end;
  j = FIRST_EPOCH;
  for (k : 0 .. me.commit - 1) {
    if
    :: k < promised.length -> assert(no_acknowledged_write_lost)
    :: else -> append(promised, me.log.at[k])
    fi;
    if
#ifndef NO_START_RECORD
    :: IS_DATA(me.log.at[k]) -> assert(no_fenced_write_lands)
#endif
    :: IS_START(me.log.at[k]) -> j = me.log.at[k]
    :: else
    fi
  }
  skip
}

#define VOTES(replica) (replica.facts.standing == VOTER)
#define HOLDS(r, n) (HAS(me.counted, r) && me.holds[r] >= (n))
#ifdef NO_SECOND_COPY
#define COPIES 1
#else
#define COPIES 2
#endif
#ifdef NO_SECOND_MARK
#define MARKS_NEEDED 1
#else
#define MARKS_NEEDED 2
#endif
#ifdef MARKS
#define MARKED(r, n) (HAS(me.counted, r) && me.marked[r] >= (n))
#define ON_THREE(n) (me.unconfirmed == 0 && me.holds[0] >= (n) && me.holds[1] >= (n) && me.holds[2] >= (n))
#define WITNESSED(n) (ON_THREE(n) || MARKED(0, n) + MARKED(1, n) + MARKED(2, n) >= MARKS_NEEDED)
#else
#define WITNESSED(n) true
#endif
#define ON_QUORUM(n) (HOLDS(0, n) + HOLDS(1, n) + HOLDS(2, n) >= COPIES && WITNESSED(n))
#define ALL_HAVE_VOTED (me.counted == ALL && me.aligned == ALL && me.joining == 0)

/* The owner commits as soon as it can: a completion that is late only promises less. */
inline advance() {
  if
  :: me.phase == STARTING && ON_QUORUM(me.start) ->
     me.phase = SERVING;
     me.commit = me.start;
     me.start = 0
  :: else
  fi;
  do
  :: me.phase == SERVING && ON_QUORUM(me.commit + 1) -> me.commit++
  :: else -> break
  od;
  commit_to(me.commit)
}

#define VOUCHES(r, end) \
  (basis == MAJORITY_OF_VOTERS && HAS(voters, r) && me.steady[r] >= mine.epoch * 16 + (end))

/* What two replies show to have committed is acknowledged before the start: see standby.pml. */
inline answer_early() {
#ifdef EARLY_ANSWERS
  n = 0;
  do
  :: VOUCHES(0, n + 1) + VOUCHES(1, n + 1) + VOUCHES(2, n + 1) >= 2 -> n++
  :: else -> break
  od;
  commit_to(n);
  me.commit = 0;
  for (n : 0 .. 2) { me.steady[n] = 0 }
#endif
  skip
}

#ifdef NO_STATE_NEEDED
#define FOUND true
#else
#define FOUND me.found
#endif

#ifdef WRITES_BEHIND_START
#define FIRST_WRITING_PHASE STARTING
#else
#define FIRST_WRITING_PHASE SERVING
#endif

#ifdef ONE_WRITER
#define MAY_WRITE (o == 0)
#define MAY_READ false
#else
#define MAY_WRITE true
#define MAY_READ true
#endif

proctype Own(byte o) {
end:
  do
  :: d_step { me.phase == FENCING && TWO(me.heard) && FOUND ->
       for (n : 0 .. 2) { copy_facts(said[n], me.reply[n]) }
       replay(me.log, mine);
       decide(mine, me.heard);
       if
       :: basis == MAJORITY_OF_VOTERS || basis == ALL_MEMBERS && MAY_DECLARE(me.heard) ->
          me.phase = CHECKING;
          me.counted = (basis == ALL_MEMBERS -> me.heard : voters);
          me.unchecked =
            (RECHECKS(basis, MAJORITY(me.undisturbed & voters, ALL)) -> me.counted : 0);
          /* An empty voter's reply is never void, so without a recheck it is fenced again. */
          for (n : 0 .. 2) {
            me.counted = me.counted & ~(me.unchecked == 0 && me.reply[n].standing == EMPTY -> BIT(n) : 0)
          }
          answer_early();
          note_replies()
       :: else
       fi; skip
     }

  :: d_step { me.phase == CHECKING && me.unchecked == 0 -> adopt() }

  :: d_step { me.phase >= FIRST_WRITING_PHASE && me.writes < WRITES && MAY_WRITE ->
       append(me.log, DATA(o, me.writes));
       me.writes++
     }

#if FOUNDERS && !defined(NO_COMPLETE)
  :: d_step { me.phase == SERVING && ALL_HAVE_VOTED ->
       replay(me.log, mine);
       if
       :: mine.has_founders -> append(me.log, COMPLETE)
       :: else
       fi; skip
     }
#endif
  od
}

#ifdef NO_STRICT_FENCE
#define OUTRANKS (EPOCH(o) >= it.epoch)
#else
#define OUTRANKS (EPOCH(o) > it.epoch)
#endif

#ifdef NO_CUT_BEFORE_LOOKUP
#define MAY_ANSWER (VOTES(it) && it.log.length >= me.commit)
#else
#define MAY_ANSWER (VOTES(it) && it.log.length >= me.commit && HOLDS(r, me.commit))
#endif

#ifdef NO_READ_CONFIRMATION
#define no_stale_read (me.read_confirmed == 0)
#else
#define no_stale_read (!TWO(me.read_confirmed))
#endif
/* A read is modelled only if it would be stale, so none may ever be confirmed. */
#define READ_IS_STALE (promised.length > me.commit)
#ifdef NO_CONFIRM_AFTER_ARRIVAL
#define MAY_CONFIRM true
#else
#define MAY_CONFIRM READ_IS_STALE
#endif

inline keep_old() {
#ifdef ROLLBACKS
  if
  :: restarts < RESTARTS -> copy(it.old, it.log)
  :: else
  fi;
#endif
  skip
}

inline end_joining() { me.joining = me.joining & ~BIT(r); me.to_hold[r] = 0; me.to_commit[r] = 0 }

/* What owner o does to replica r. */
proctype Link(byte o; byte r) {
end:
  do
  /* A take-over's fence compares epochs strictly, and returns the replica's log. */
  :: d_step { me.phase == FENCING && !HAS(me.heard, r) && OUTRANKS ->
#ifdef EARLY_ANSWERS
       replay(it.log, its[r]);
       me.steady[r] = (its[r].epoch == it.epoch -> its[r].rank : 0);
#endif
       previous_promise = it.epoch;
       fence();
       me.found = me.found || !it.blank;
       replay(me.log, mine);
       replay(it.log, its[r]);
       j = MAX(mine.epoch, its[r].epoch);
       me.undisturbed = (SAME_LAST_EPOCH(mine.epoch, j) -> me.undisturbed : 0) |
                        (!it.blank && SAME_LAST_EPOCH(its[r].epoch, j) &&
                         PROMISED_NO_MORE(previous_promise, its[r].epoch) -> BIT(r) : 0);
       if
       :: its[r].rank > mine.rank -> copy(me.log, it.log)
       :: else
       fi;
       copy_facts(me.reply[r], it.facts);
       me.heard = me.heard | BIT(r)
     }

  /* After the last fence has completed, every handle still works. */
  :: d_step { HAS(me.unchecked, r) && WORKS -> me.unchecked = me.unchecked & ~BIT(r) }

  /* Cut to the common prefix, or import the base, or else WRITE the next record. */
  :: d_step { me.phase >= STARTING && WORKS && (!HAS(me.aligned, r) || me.holds[r] < me.log.length) ->
       if
       :: !HAS(me.aligned, r) ->
#ifdef NO_KEEP_MATCHING
          me.holds[r] = 0
#else
          common_prefix(it.log, me.log, me.holds[r])
#endif
       :: else
       fi;
       j = me.holds[r];
       if
       :: it.blank ->
          it.blank = false;
          come_into_being(it.facts, FOUNDERS);
          if
          :: VOTES(it) && HAS(me.counted, r) -> end_joining()
          :: else
          fi
#ifndef NO_DEAD_TAIL
       :: !HAS(me.aligned, r) && j < it.log.length -> keep_old(); cut(it.log, j)
#ifdef MARKS
          ; it.marked = (it.marked < j -> it.marked : j)
#endif
#endif
       :: else ->
          if
          :: j < me.log.length -> it.log.at[j] = me.log.at[j]; j++
          :: else
          fi;
          it.log.length = MAX(j, it.log.length);
          me.holds[r] = j
       fi;
       me.aligned = me.aligned | BIT(r);
       advance()
     }

#ifdef MARKS
  :: d_step { WORKS && HAS(me.aligned & me.counted, r) && me.holds[r] > MAX(me.marked[r], me.commit) ->
       me.marked[r] = me.holds[r];
       it.marked = it.log.length;
       cut(it.old, 0);
       advance()
     }
#endif

  /* Attach a replica that was not in the basis, or has restarted. This fence takes an equal epoch. */
  :: d_step { me.phase >= STARTING && EPOCH(o) >= it.epoch &&
              (!WORKS || !HAS(me.counted | me.joining, r)) ->
       fence();
       replay(me.log, mine);
#ifdef NO_JUDGE_ON_ATTACH
       standing = (it.facts.standing == EMPTY -> LOST : it.facts.standing);
#else
       standing = JUDGE(it.facts, mine.named[r], mine.has_founders);
#endif
       common_prefix(it.log, me.log, j);
       standing = (standing == RESTARTED && j < me.holds[r] -> LOST : standing);
       /* A rollback that the owner can see is no longer an unnoticed one. */
       it.harm = (it.harm == ROLLED_BACK && standing == LOST -> FORGOT : it.harm);
#ifndef NO_DEMOTE
       it.facts.standing = (it.blank && standing != LOST -> it.facts.standing : standing);
#endif
       me.holds[r] = 0;
       record_identity(r, it.facts.boot_id);
       end_joining();
       if
       :: standing == VOTER -> me.counted = me.counted | BIT(r)
       :: else ->
#ifndef NO_COUNT_ONLY_VOTERS
          me.counted = me.counted & ~BIT(r);
#endif
#ifndef NO_IDENTITY_COMMIT
          me.to_commit[r] = mine.named_at[r];
#endif
#ifndef NO_CATCH_UP
          me.to_hold[r] = MAX(me.commit, me.start);
#endif
#if defined(MARKS) && !defined(NO_CONFIRM_THIRD)
          me.unconfirmed = me.unconfirmed | BIT(r);
#endif
          me.joining = me.joining | BIT(r)
       fi; skip
     }

#ifdef MARKS
  /* It may have forgotten a promise to a later owner, who has then fenced one of the others too. */
#define CONFIRMS(r) (HAS(me.counted, r) && HAS(replica[r].handles, o))
  :: d_step { HAS(me.unconfirmed, r) && CONFIRMS(0) + CONFIRMS(1) + CONFIRMS(2) >= 2 ->
       me.unconfirmed = me.unconfirmed & ~BIT(r);
       advance()
     }
#endif

  :: d_step { me.phase == SERVING && WORKS && HAS(me.aligned & me.joining, r) &&
              me.holds[r] >= me.to_hold[r] && me.commit >= me.to_commit[r] ->
       it.facts.standing = VOTER;
       it.harm = UNHARMED;
       me.counted = me.counted | BIT(r);
       end_joining();
       advance()
     }

  :: d_step { me.phase == SERVING && MAY_READ && MAY_CONFIRM && WORKS && HAS(me.counted, r) ->
       me.read_confirmed = me.read_confirmed | BIT(r);
       assert(!READ_IS_STALE || no_stale_read)
     }

  /* A lookup: the replica applies its log up to the owner's commit point. */
  :: d_step { me.phase == SERVING && MAY_READ && me.commit > 0 && WORKS && MAY_ANSWER ->
       common_prefix(it.log, promised, j);
       assert(j >= me.commit)
     }
  od
}

/* Replicas are symmetric. */
#ifdef AROUND_TAKEOVER
#define IS_TIME (restarts == 0 -> owner[1].phase == FENCING && owner[1].heard == 0 : owner[1].phase == SERVING)
#else
#define IS_TIME true
#endif
#ifdef ONLY_LOSSES
#define MAY_RESTART (restarts < RESTARTS && r == restarts && IS_TIME)
#else
#define MAY_RESTART (restarts < RESTARTS && (r == 0 || restarts > 0))
#endif
#define OTHERS_HARM MAX(replica[(r + 1) % 3].harm, replica[(r + 2) % 3].harm)

#ifdef NO_ROLLBACK_ALONE
#define MAY_LOSE MAY_RESTART
#define MAY_ROLL_BACK MAY_RESTART
#elif defined(MARKS)
#define MAY_LOSE (MAY_RESTART && MAY_DECLARE((ALL & ~BIT(r))))
#define MAY_ROLL_BACK MAY_LOSE
#else
#define MAY_LOSE (MAY_RESTART && OTHERS_HARM < ROLLED_BACK)
#define MAY_ROLL_BACK (MAY_RESTART && OTHERS_HARM < FORGOT)
#endif

/* The including file may define ON_LOSS, to lose whatever else the node holds. */
#ifndef ON_LOSS
#define ON_LOSS skip
#endif

inline restart(how) {
  restarts++;
#ifdef UNSYNCED_PROMISE  /* a fence is answered before its promise is on disk */
  replay(it.log, its[r]);
  it.epoch = (how == CRASHED -> its[r].epoch : it.epoch);
#endif
  it.handles = 0;
  it.harm = MAX(it.harm, how);
  start_node(it.facts, how, it.blank);
  if
  :: restarts == RESTARTS -> for (k : 0 .. 2) { cut(replica[k].old, 0) }
  :: else
  fi; skip
}

/*
 * Between cuts and losses a log only grows, so every earlier disk holds a prefix of `log` or `old`,
 * or nothing. The worst of them has the lowest promise, the first disk id and no mark of loss.
 */
proctype Node(byte r) {
  byte how, kept;
  bool from_old;
end:
  do
  :: atomic { MAY_RESTART ->
       if
#ifdef CLEAN_STOPS
       :: how = UNHARMED
#endif
#ifndef ONLY_LOSSES
       :: how = CRASHED
#endif
       :: MAY_LOSE -> how = FORGOT
#ifdef ROLLBACKS
       :: MAY_ROLL_BACK -> how = ROLLED_BACK
#endif
       fi;
       if
       :: how >= FORGOT && it.old.length > 0 -> from_old = true
       :: true
       fi;
       if
       :: how < FORGOT
       :: how >= FORGOT -> kept = NOTHING
       :: how >= FORGOT && (from_old || !it.blank) ->
          do
          :: kept < (from_old -> it.old.length : it.log.length) -> kept++
          :: break
          od
       fi;
       d_step {
#ifdef MARKS
         how = (how == ROLLED_BACK && (kept == NOTHING -> 0 : kept) < it.marked -> FORGOT : how);
         /* A disk from after a noticed loss has a record of it. One from before is not modelled. */
         how = (how == ROLLED_BACK && it.harm == FORGOT -> FORGOT : how);
#endif
         if
         :: how >= FORGOT ->
            if
            :: from_old -> copy(it.log, it.old)
            :: else -> keep_old()
            fi;
            it.blank = (kept == NOTHING);
            cut(it.log, (it.blank -> 0 : kept));
            replay(it.log, its[r]);
            it.epoch = (it.blank -> 0 : its[r].epoch);
            ON_LOSS
         :: else
         fi;
         restart(how);
         how = 0; kept = 0; from_old = false
       }
     }
  od
}

#define HARM(set, r) (HAS(set, r) -> replica[r].harm : UNHARMED)
#define WORST(set) MAX(HARM(set, 0), MAX(HARM(set, 1), HARM(set, 2)))
#define FORGOTTEN(set, r) (!HAS(set, r) || replica[r].harm >= FORGOT)

#define successor_adopts_all_promises keeps_promises[best]
#define open_with_one_away (WORST(asked) > UNHARMED || basis == MAJORITY_OF_VOTERS)
#define open_with_one_lost \
  (FORGOTTEN(asked, 0) + FORGOTTEN(asked, 1) + FORGOTTEN(asked, 2) > 1 || basis != CLOSED)

/* One more successor, instantaneous, which hears from any two replicas or all three. */
proctype Probe() {
end:
  do
  :: d_step {
       for (k : 0 .. 2) {
         copy_facts(said[k], replica[k].facts);
         replay(replica[k].log, its[k]);
         common_prefix(replica[k].log, promised, j);
         keeps_promises[k] = (j == promised.length)
       }
       for (asked : 3 .. ALL) {
         best = NOBODY;
         for (k : 0 .. 2) {
           if
           :: HAS(asked, k) && !replica[k].blank && (best == NOBODY || its[k].rank > its[best].rank) ->
              best = k
           :: else
           fi
         }
         if
         :: asked != 4 && best != NOBODY ->
            decide(its[best], asked);
            if
            :: basis == MAJORITY_OF_VOTERS || basis == ALL_MEMBERS && MAY_DECLARE(asked) ->
               assert(successor_adopts_all_promises)
            :: else
            fi;
            stays_open = open_with_one_away && open_with_one_lost;
#ifndef MAY_CLOSE
            assert(stays_open)
#endif
         :: else
         fi
       }
       skip
     }
  od
}

inline run_range() {
  for (k : 0 .. OWNERS - 1) { run Own(k); run Link(k, 0); run Link(k, 1); run Link(k, 2) }
  run Node(0); run Node(1); run Node(2);
  run Probe()
}
