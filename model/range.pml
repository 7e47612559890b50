/*
 * One range of Weir: owners, three replicas, fence, adopt, cut, start record, commit, confirmed
 * reads, restart and catch-up. Safety only. takeover.pml and split.pml say how the range begins.
 *
 * Every verb or call is one atomic step, taken at any time. That covers delay, loss, pause,
 * partition and an owner's crash: a crashed owner is one that takes no further step.
 * An owner remembers completions after they have stopped being true.
 *
 * Not modelled: memory versus disk inside a replica, torn verbs, freeing the log,
 * changes of replica set, retries, snapshots, liveness.
 *
 * Each NO_* macro removes one rule. The script `run` lists them with the expected result.
 *
 * The including file defines:
 *   OWNERS, WRITES (per owner), RESTARTS (in all; at most one replica lacks data at a time),
 *   MAXLEN, EPOCH(o), and FIRST_EPOCH, whose start record is implied before position 0.
 */

#define ALL 7
#define BIT(r) (1 << (r))
#define HAS(set, r) (((set) & BIT(r)) != 0)
#define TWO(set) ((set) == 3 || (set) >= 5)

/* A start record is its epoch. */
#define DATA(o, n) (16 * ((o) + 1) + (n))
#define IS_DATA(record) ((record) >= 16)
#define AUTHOR(record) ((record) / 16 - 1)

#define FENCING 0
#define CHECKING 1
#define STARTING 2
#define SERVING 3

typedef Log { byte at[MAXLEN]; byte length }

typedef Replica {
  Log log;
  byte epoch;
  byte handles;         /* owners whose handle works */
  bool placeholder;     /* holds only an epoch, and is in quarantine like a restarted one */
  bool restarted;       /* may have forgotten writes and fences */
  bool lost             /* really did; only the fault budget reads this */
}

typedef Owner {
  Log log;
  byte phase;
  byte round;           /* replicas this take-over uses */
  byte replies;         /* to the fence, then to the re-check */
  bool found;           /* a reply came from more than a placeholder */
  byte aligned;         /* replicas that were cut since they were fenced */
  byte voters;          /* replicas whose completions count */
  byte holds[3];        /* length that each replica is believed to hold */
  byte start;           /* length of the log with its start record */
  byte commit;
  byte writes;
  bool reading;
  byte read_confirmed;
  byte joining;         /* the replica being caught up, as a set */
  byte join_confirmed;
  byte join_target
}

Replica replica[3];
Owner owner[OWNERS];
Log promised;           /* all that any owner has acknowledged or may show to a reader */
byte restarts;

hidden byte i, j, k, rank_a, rank_b, pair, best_rank;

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
  for (i : 0 .. MAXLEN - 1) { target.at[i] = source.at[i] }
  target.length = source.length
}

inline last_start(records, result) {
  result = FIRST_EPOCH;
  for (i : 0 .. records.length - 1) { result = (IS_DATA(records.at[i]) -> result : records.at[i]) }
  skip
}

inline rank(records, result) {
#if defined(NO_EPOCH_IN_RANK)
  result = records.length
#elif defined(NO_LENGTH_IN_RANK)
  last_start(records, result)
#else
  last_start(records, result);
  result = result * 16 + records.length
#endif
}

inline keep_better(kept, other) {
  rank(kept, rank_a);
  rank(other, rank_b);
  if
  :: rank_b > rank_a -> copy(kept, other)
  :: else
  fi; skip
}

inline common_prefix(one, two, result) {
  result = 0;
  do
  :: result < one.length && result < two.length && one.at[result] == two.at[result] -> result++
  :: else -> break
  od; skip
}

inline fence() {
  it.epoch = EPOCH(o);
  me.aligned = me.aligned & ~BIT(r);
#ifdef NO_REVOKE
  it.handles = it.handles | BIT(o)
#else
  it.handles = BIT(o)
#endif
}

#define no_fenced_write_lands (EPOCH(AUTHOR(me.log.at[k])) == j)
#define no_acknowledged_write_lost (promised.at[k] == me.log.at[k])

inline commit_to(n) {
  me.commit = n;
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
    :: else -> j = me.log.at[k]
    fi
  }
  skip
}

#define HOLDS(r, n) (HAS(me.voters, r) && me.holds[r] >= (n))
#ifdef NO_SECOND_COPY
#define COPIES 1
#else
#define COPIES 2
#endif
#define ON_QUORUM(n) (HOLDS(0, n) + HOLDS(1, n) + HOLDS(2, n) >= COPIES)

#ifdef NO_READ_CONFIRMATION
#define READ_CONFIRMED (me.read_confirmed != 0)
#else
#define READ_CONFIRMED TWO(me.read_confirmed)
#endif

#define SOME_QUARANTINED (replica[0].restarted || replica[1].restarted || replica[2].restarted)

#ifdef NO_STATE_NEEDED
#define FOUND true
#else
#define FOUND me.found
#endif

proctype Own(byte o) {
end:
  do
  /* Any two replicas, or all three, which is the only way to use restarted ones. */
  :: d_step { me.phase == FENCING && me.round == 0 -> me.round = 3 }
  :: d_step { me.phase == FENCING && me.round == 0 -> me.round = 5 }
  :: d_step { me.phase == FENCING && me.round == 0 -> me.round = 6 }
  :: d_step { me.phase == FENCING && me.round == 0 && SOME_QUARANTINED -> me.round = ALL }

  :: d_step { me.phase == FENCING && me.round != 0 && me.replies == me.round && FOUND ->
       me.phase = CHECKING;
       me.found = false;
#ifndef NO_RECHECK
       me.replies = 0
#endif
     }

  :: d_step { me.phase == CHECKING && me.replies == me.round ->
       me.phase = STARTING;
       me.voters = me.round;
       me.replies = 0;
#ifdef NO_WAIT_FOR_START
       me.phase = SERVING;
       commit_to(me.log.length);
#endif
#ifndef NO_START_RECORD
       append(me.log, EPOCH(o));
#endif
       me.start = me.log.length
     }

  :: d_step { me.phase == STARTING && ON_QUORUM(me.start) ->
       me.phase = SERVING;
       me.round = 0;
       commit_to(me.start);
       me.start = 0
     }

  :: d_step { me.phase == SERVING && me.writes < WRITES ->
       append(me.log, DATA(o, me.writes));
       me.writes++
     }

  :: d_step { me.phase == SERVING && ON_QUORUM(me.commit + 1) -> commit_to(me.commit + 1) }

  /* Only reads that would be stale are started, so none may ever be confirmed. */
  :: d_step { me.phase == SERVING && !me.reading && promised.length > me.commit &&
              IS_DATA(promised.at[promised.length - 1]) -> me.reading = true }
  :: d_step { me.reading && READ_CONFIRMED -> assert(!me.reading) }
  od
}

#ifdef NO_QUARANTINE
#define MAY_VOTE true
#else
#define MAY_VOTE (!it.restarted)
#endif

#ifdef NO_STRICT_FENCE
#define OUTRANKS (EPOCH(o) >= it.epoch)
#else
#define OUTRANKS (EPOCH(o) > it.epoch)
#endif

#ifdef NO_SAME_ROUND
#define MAY_ATTACH (me.phase == SERVING || me.phase == STARTING && !it.restarted)
#else
#define MAY_ATTACH (me.phase == SERVING)
#endif

#ifdef NO_FRESH_QUORUM
#define JOIN_CONFIRMED ((me.voters | me.joining) == ALL)
#else
#define JOIN_CONFIRMED ((me.join_confirmed | me.joining) == ALL)
#endif

#ifdef NO_CUT_BEFORE_LOOKUP
#define MAY_ANSWER (MAY_VOTE && it.log.length >= me.commit)
#else
#define MAY_ANSWER (MAY_VOTE && it.log.length >= me.commit && HOLDS(r, me.commit))
#endif

/* What owner o does to replica r. */
proctype Link(byte o; byte r) {
end:
  do
  /* A take-over's fence compares epochs strictly, and returns the replica's log. */
  :: d_step { me.phase == FENCING && HAS(me.round, r) && !HAS(me.replies, r) && OUTRANKS &&
              (MAY_VOTE || me.round == ALL) ->
       fence();
       me.found = me.found || !it.placeholder;
       keep_better(me.log, it.log);
#ifdef NO_QUARANTINE_UNTIL_START
       it.restarted = false;
#endif
       me.replies = me.replies | BIT(r)
     }

  /* After the last fence has completed, every handle of the round still works. */
  :: d_step { me.phase == CHECKING && HAS(me.round, r) && !HAS(me.replies, r) && WORKS ->
       me.replies = me.replies | BIT(r)
     }

  /* Cut to the common prefix; records follow later, or never. A placeholder imports the base. */
  :: d_step { me.phase >= STARTING && WORKS && !HAS(me.aligned, r) ->
#ifdef NO_KEEP_MATCHING
       j = 0;
#else
       common_prefix(it.log, me.log, j);
#endif
#ifndef NO_DEAD_TAIL
       cut(it.log, j);
#endif
       it.placeholder = false;
       me.aligned = me.aligned | BIT(r);
       me.holds[r] = j
     }

  /* WRITE the next record. */
  :: d_step { me.phase >= STARTING && WORKS && HAS(me.aligned, r) && me.holds[r] < me.log.length ->
       j = me.holds[r];
       it.log.at[j] = me.log.at[j];
       j++;
       it.log.length = (j > it.log.length -> j : it.log.length);
       me.holds[r] = j
     }

  /* A take-over of all three clears a restarted replica once it holds the start record. */
  :: d_step { me.phase >= STARTING && WORKS && it.restarted && HAS(me.voters, r) &&
              !HAS(me.joining, r) && HAS(me.aligned, r) &&
              me.holds[r] >= me.start && me.holds[r] >= me.commit ->
       it.restarted = false;
       it.lost = false
     }

  /* Bring in the third replica, or one that restarted. This fence accepts an equal epoch. */
  :: d_step { MAY_ATTACH && !WORKS && EPOCH(o) >= it.epoch ->
       fence();
       if
       :: MAY_VOTE -> me.holds[r] = 0; me.voters = me.voters | BIT(r)
       :: else ->
#ifndef NO_FORGET_COMPLETIONS
          me.holds[r] = 0;
          me.voters = me.voters & ~BIT(r);
#endif
          me.joining = BIT(r);
          me.join_confirmed = 0;
#ifndef NO_CATCH_UP_TARGET
          me.join_target = me.commit
#endif
       fi; skip
     }

  :: d_step { me.joining != 0 && !HAS(me.joining, r) && HAS(me.voters, r) && WORKS ->
       me.join_confirmed = me.join_confirmed | BIT(r)
     }

  :: d_step { HAS(me.joining, r) && WORKS && JOIN_CONFIRMED && me.holds[r] >= me.join_target &&
              it.log.length >= me.join_target && !it.placeholder ->
       it.restarted = false;
       it.lost = false;
       me.voters = me.voters | BIT(r);
       me.joining = 0;
       me.join_confirmed = 0;
       me.join_target = 0
     }

#ifdef NO_CONFIRM_AFTER_ARRIVAL
  :: d_step { me.phase == SERVING && WORKS && HAS(me.voters, r) ->
#else
  :: d_step { me.reading && WORKS && HAS(me.voters, r) ->
#endif
       me.read_confirmed = me.read_confirmed | BIT(r)
     }

  /* A lookup: the replica applies its log up to the owner's commit point. */
  :: d_step { me.phase == SERVING && me.commit > 0 && MAY_ANSWER ->
       common_prefix(it.log, promised, j);
       assert(j >= me.commit)
     }
  od
}

#define MAY_RESTART (restarts < RESTARTS && (r == 0 || restarts > 0))  /* replicas are symmetric */
#define OTHERS_INTACT (!replica[(r + 1) % 3].lost && !replica[(r + 2) % 3].lost)

#ifdef NO_LOSS_LIMIT
#define MAY_LOSE MAY_RESTART
#else
#define MAY_LOSE (MAY_RESTART && OTHERS_INTACT)
#endif

/* The including file may define ON_RESTART, to restart whatever else the node holds. */
#ifndef ON_RESTART
#define ON_RESTART skip
#endif

inline restart() { restarts++; it.handles = 0; it.restarted = true; ON_RESTART }

proctype Crash(byte r) {
  byte kept;
end:
  do
  :: d_step { MAY_RESTART -> restart() }
  :: atomic { MAY_LOSE && !it.placeholder ->
       do
       :: kept < it.log.length -> kept++
       :: break
       od;
       d_step {
         restart();
         it.lost = true;
         cut(it.log, kept);
         last_start(it.log, it.epoch);
         kept = 0
       }
     }
  od
}

#define USABLE(r) (!HAS(pair, r) || !replica[r].restarted || pair == ALL)

/* One more successor, instantaneous: from any replicas it may use, it adopts all promises. */
proctype Probe() {
end:
  do
  :: d_step {
       for (pair : 3 .. ALL) {
         if
         :: pair != 4 && USABLE(0) && USABLE(1) && USABLE(2) ->
            best_rank = 0;
            for (k : 0 .. 2) {
              rank(replica[k].log, rank_a);
              best_rank = (HAS(pair, k) && rank_a > best_rank -> rank_a : best_rank)
            }
            for (k : 0 .. 2) {
              rank(replica[k].log, rank_a);
              common_prefix(replica[k].log, promised, j);
              assert(!HAS(pair, k) || rank_a < best_rank || j == promised.length)
            }
         :: else
         fi
       }
       pair = 0
     }
  od
}

inline run_range() {
  for (i : 0 .. OWNERS - 1) { run Own(i); run Link(i, 0); run Link(i, 1); run Link(i, 2) }
  run Crash(0); run Crash(1); run Crash(2);
  run Probe()
}
