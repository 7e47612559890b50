/* Transactions across groups: intents at the other groups, and one decision in the home's log.
 *
 * Each group is a range with one account, which must not fall below 0. A log is two states: at its
 * end, and at its commit point. A take-over keeps or drops what lies between, and ends the attempts
 * that the lane was running. So does a split that moves the group into the upper part. The lane that
 * had the group may still be called, and knows only what it knew then.
 *
 * The home gives each Prepare a new id. It may give any id up while it has not decided, and prepare
 * that part again. Calls arrive late, also a Prepare whose id has been given up.
 *
 * A part may also lock a key that has no intent before it knows the value, as if its guard held. It
 * reads while that intent commits, from a replica that may be at either of the two states.
 *
 * `truth` is a serial store, on which a transaction runs at the instant when its decision commits.
 * That instant lies inside the client's call. The model asserts:
 *   1. Each guard's verdict and each returned value are those of the serial store.
 *   2. A transaction is decided at most once, and no account is ever below 0.
 *   3. Whenever a read is allowed, it shows the serial store. That covers a frozen cut too.
 *   4. When nothing more can happen, no intent, decision or attempt is left.
 *
 * Each variant removes one rule, and must fail. NO_WOUND needs CASE=2, NO_WRONG_GUESS CASE=3, and
 * the rest the defaults:
 *   NO_ESCROW         a debit is tested against the value, without the open debits
 *   NO_READ_INTENT    a part whose guard fails holds nothing
 *   NO_VOTE_WAIT      a part votes before its intent has committed
 *   NO_DECISION_WAIT  Finish leaves before the decision has committed
 *   NO_NEW_ID         a Prepare is sent again under its id
 *   NO_DECISIONS      the decision is forgotten once the client has its answer, as in the retry table
 *   NO_CLOSE_WAIT     the home forgets a decision before the closes have committed
 *   NO_RETRY_CHECK    a new attempt does not look in the retry table
 *   NO_READ_WAIT      reads and cuts ignore intents
 *   NO_COMMIT_VIEW    reads look for intents at the log's end, and not at its commit point
 *   NO_TAIL_VIEW      an Ask is judged by the commit point, as by a successor that has yet to start
 *   NO_CONFIRMED_HOME a deposed home has an intent aborted that it does not know
 *   NO_CONFIRMED_PART a deposed part says that an intent is closed which it does not know
 *   NO_HOME_BOUNDS    the lower part of a split does the first for a key of the upper
 *   NO_PART_BOUNDS    or the second
 *   NO_SPLIT_INTENTS  the upper part does not inherit the intents
 *   NO_SPLIT_DECISIONS or the decisions
 *   NO_SETTLED_READ   a part locks before it reads, though the key has an uncommitted write
 *   NO_WRONG_GUESS    a credit shares a counter that does not cover its open debits
 *   NO_WOUND          an older waiter does not end a younger one's intent
 *
 * Deadlines and readers' stops of the time are in expiry.pml. Left out: joins, recovery, the feed,
 * queues of waiters, and whether a cut ever finds a moment without intents.
 */

#ifndef N
#define N 2 /* Transactions. A lower index is older. */
#endif
#ifndef FAULTS
#define FAULTS 2 /* Take-overs, splits and time-outs together. */
#endif
#ifndef CASE
#define CASE 1
#endif
#define G 3
#define ATTEMPTS 2
#define IDS 2

/* Kinds of step and of intent. EXACT is a guarded INCRBY, which returns its sum. */
#define NONE 0
#define ADD 1
#define EXACT 2
#define READ 3

#define AT(t, g) ((t) * G + (g))
#define STEP(t, g, k, d) step[AT(t, g)] = k; delta[AT(t, g)] = d

byte home[N], step[N * G];
short delta[N * G];

typedef Logs {
  short value[G];
  byte kind[N * G], id[N * G]; /* Intents. */
  bit decision[N], retry[N]    /* In the home's log. */
}
Logs last, committed;
bit has_tail[G];
byte tail_order[N], tail_count[G]; /* Of uncommitted decisions. */

/* What an intent found. */
bit holds[N * G];
short saw[N * G];
bit unread[N * G];

/* The home lane's memory. The ids of a decided attempt stand for its record. */
byte attempt[N];
bit running[N], commits[N];
byte live_id[N * G];
bit voted[N * G], vote_holds[N * G];
short vote_saw[N * G];

/* The lane that last lost each group. */
#define DEPOSED 1
#define LOWER 2
byte former[G], former_home_id[N * G], former_part_id[N * G];
#if defined(NO_CONFIRMED_HOME)
#define ANSWERS_AS_HOME(g) (former[g] == DEPOSED)
#elif defined(NO_HOME_BOUNDS)
#define ANSWERS_AS_HOME(g) (former[g] == LOWER)
#else
#define ANSWERS_AS_HOME(g) false
#endif
#if defined(NO_CONFIRMED_PART)
#define ANSWERS_AS_PART(g) (former[g] == DEPOSED)
#elif defined(NO_PART_BOUNDS)
#define ANSWERS_AS_PART(g) (former[g] == LOWER)
#else
#define ANSWERS_AS_PART(g) false
#endif

/* The network. */
byte arrived[N * G]; /* A bit for each id whose Prepare has. */
byte finish_id[N * G];
bit finish_commits[N * G];
byte id_count[N * G], faults;

short truth[G];
bit was_decided[N];
hidden byte i, j, u;

#define OTHER(t, n, g) last.kind[AT(((t) + (n)) % N, g)]
#define DEBIT(t, n, g) \
  (OTHER(t, n, g) == ADD && delta[AT(((t) + (n)) % N, g)] < 0 -> delta[AT(((t) + (n)) % N, g)] : 0)
#if N == 2
#define HELD(t, g, k) (OTHER(t, 1, g) == k)
#define DEBITS(t, g) DEBIT(t, 1, g)
#else
#define HELD(t, g, k) (OTHER(t, 1, g) == k || OTHER(t, 2, g) == k)
#define DEBITS(t, g) (DEBIT(t, 1, g) + DEBIT(t, 2, g))
#endif

#ifdef NO_ESCROW
#define LOW(t, g) last.value[g]
#else
#define LOW(t, g) (last.value[g] + DEBITS(t, g))
#endif
#ifdef NO_WRONG_GUESS
#define COVERED(t, g) true
#else
#define COVERED(t, g) (LOW(t, g) >= 0)
#endif
#define SURE(t, g) (step[AT(t, g)] == ADD && COVERED(t, g) && LOW(t, g) + delta[AT(t, g)] >= 0)
#define FITS(t, g) (last.value[g] + delta[AT(t, g)] >= 0)
/* The intent that a step needs. One that is not sure needs the exact value. */
#define NEEDS(t, g) (SURE(t, g) -> ADD : (FITS(t, g) -> EXACT : READ))
#define FREE(t, g)                                                           \
  (!HELD(t, g, EXACT) && (NEEDS(t, g) == ADD || !HELD(t, g, ADD)) && \
   (NEEDS(t, g) == READ || !HELD(t, g, READ)))

#define IS_PART(t, g) (step[AT(t, g)] != NONE && home[t] != g)
#define VOTED(t, g) (!IS_PART(t, g) || voted[AT(t, g)])
#define ALL_VOTED(t) (VOTED(t, 0) && VOTED(t, 1) && VOTED(t, 2))
#define WAITS(t, g)                                                    \
  (running[t] && step[AT(t, g)] != NONE && !FREE(t, g) &&              \
   (home[t] == g -> ALL_VOTED(t) : last.kind[AT(t, g)] == NONE))
#ifdef NO_CLOSE_WAIT
#define OPEN_ID(x) last.id[x]
#else
#define OPEN_ID(x) committed.id[x]
#endif
#define CLOSED(t, g)                                                \
  (!IS_PART(t, g) || OPEN_ID(AT(t, g)) != live_id[AT(t, g)] || \
   (ANSWERS_AS_PART(g) && former_part_id[AT(t, g)] != live_id[AT(t, g)]))

inline copy(to, from, g) {
  to.value[g] = from.value[g];
  for (i : 0 .. N - 1) {
    to.kind[AT(i, g)] = from.kind[AT(i, g)];
    to.id[AT(i, g)] = from.id[AT(i, g)];
    if
    :: home[i] == g -> to.decision[i] = from.decision[i]; to.retry[i] = from.retry[i]; tail_order[i] = 0
    :: else
    fi
  }
  has_tail[g] = 0;
  tail_count[g] = 0
}

inline run_serially(t) {
  assert(!was_decided[t]);
  was_decided[t] = 1;
  for (j : 0 .. G - 1) {
    if
    :: step[AT(t, j)] != NONE ->
       assert(vote_holds[AT(t, j)] == (truth[j] + delta[AT(t, j)] >= 0));
       assert(step[AT(t, j)] != EXACT || vote_saw[AT(t, j)] == truth[j]);
       truth[j] = truth[j] + (commits[t] -> delta[AT(t, j)] : 0)
    :: else
    fi
  }
}

inline commit(g) {
  for (i : 1 .. N) {
    for (u : 0 .. N - 1) {
      if
      :: home[u] == g && tail_order[u] == i -> run_serially(u)
      :: else
      fi
    }
  }
  copy(committed, last, g);
  assert(committed.value[g] >= 0)
}

/* Gives the part's id up, if it has one. The attempt ends once the model has no more ids. */
inline prepare(t, x) {
  voted[x] = 0; vote_holds[x] = 0; vote_saw[x] = 0;
  if
  :: id_count[x] < IDS -> id_count[x]++; live_id[x] = id_count[x]
  :: else -> running[t] = 0; live_id[x] = 0
  fi
}

/* What the lane that loses the group knows. Only the variants in which it answers need that. */
inline leave(g, by_split) {
#if defined(NO_CONFIRMED_HOME) || defined(NO_CONFIRMED_PART) || defined(NO_HOME_BOUNDS) || defined(NO_PART_BOUNDS)
  former[g] = (by_split -> LOWER : DEPOSED);
  for (i : 0 .. N * G - 1) {
    if
    :: home[i / G] == g -> former_home_id[i] = (by_split -> 0 : live_id[i])
    :: home[i / G] != g && i % G == g -> former_part_id[i] = (by_split -> 0 : last.id[i])
    :: else
    fi
  }
#endif
  faults++;
  for (i : 0 .. N - 1) {
    if
    :: home[i] == g -> running[i] = 0
    :: else
    fi
  }
}

proctype Range(byte g) {
end:
  do
  :: d_step { has_tail[g] -> commit(g) }
  /* A take-over that adopts the tail, and one that does not. */
  :: d_step { faults < FAULTS -> leave(g, 0); commit(g); skip }
  :: d_step { faults < FAULTS && has_tail[g] -> leave(g, 0); copy(last, committed, g); skip }
  /* A split. One that does not commit is a take-over. */
  :: d_step {
       faults < FAULTS -> leave(g, 1); commit(g);
       for (i : 0 .. N - 1) {
#ifdef NO_SPLIT_INTENTS
         last.kind[AT(i, g)] = NONE; last.id[AT(i, g)] = 0;
#endif
#ifdef NO_SPLIT_DECISIONS
         last.decision[i] = (home[i] != g && last.decision[i]);
#endif
         skip
       }
       copy(committed, last, g); skip
     }
  od
}

proctype Home(byte t) {
  byte g = home[t];
end:
  do
  /* The client sends or resends its write. */
  :: d_step {
       !running[t] && attempt[t] < ATTEMPTS && !last.decision[t] && !committed.decision[t] &&
#ifndef NO_RETRY_CHECK
       !last.retry[t] &&
#endif
       true ->
       attempt[t]++;
       running[t] = 1;
       for (j : 0 .. G - 1) {
         if
         :: IS_PART(t, j) -> prepare(t, AT(t, j))
         :: else -> vote_holds[AT(t, j)] = 0; vote_saw[AT(t, j)] = 0
         fi
       }
       skip
     }
  /* The home's own steps take no intent. They and the decision are one write. */
  :: d_step {
       running[t] && ALL_VOTED(t) && FREE(t, g) ->
       vote_holds[AT(t, g)] = (NEEDS(t, g) != READ);
       vote_saw[AT(t, g)] = (step[AT(t, g)] == EXACT -> last.value[g] : 0);
       commits[t] = 1;
       for (j : 0 .. G - 1) { commits[t] = commits[t] && (step[AT(t, j)] == NONE || vote_holds[AT(t, j)]) }
       last.value[g] = last.value[g] + (commits[t] -> delta[AT(t, g)] : 0);
       last.decision[t] = 1;
       last.retry[t] = 1;
       tail_count[g]++;
       tail_order[t] = tail_count[g];
       has_tail[g] = 1;
       running[t] = 0
     }
  :: d_step {
#ifndef NO_DECISIONS
       CLOSED(t, 0) && CLOSED(t, 1) && CLOSED(t, 2) &&
#endif
       last.decision[t] && committed.decision[t] ->
       last.decision[t] = 0; has_tail[g] = 1
     }
  od
}

inline open_intent(t, g, n) {
  holds[x] = (NEEDS(t, g) != READ);
  unread[x] = 0;
  saw[x] = (step[x] == EXACT -> last.value[g] : 0);
  last.kind[x] = NEEDS(t, g);
  last.id[x] = n;
  arrived[x] = arrived[x] | (1 << n);
  has_tail[g] = 1;
#ifdef NO_READ_INTENT
  if
  :: last.kind[x] == READ ->
     last.kind[x] = NONE; last.id[x] = 0;
     if
     :: running[t] && n == live_id[x] -> voted[x] = 1; vote_saw[x] = saw[x]
     :: else
     fi
  :: else
  fi;
#endif
  skip
}

inline lock_first(t, g, n) {
  holds[x] = 0; saw[x] = 0; unread[x] = 1;
  last.kind[x] = step[x];
  last.id[x] = n;
  arrived[x] = arrived[x] | (1 << n);
  has_tail[g] = 1
}

inline read_under_lock(log) {
  holds[x] = (log.value[g] + delta[x] >= 0);
  saw[x] = (step[x] == EXACT -> log.value[g] : 0);
  unread[x] = 0
}

#ifdef NO_SETTLED_READ
#define IS_SETTLED true
#else
#define IS_SETTLED (last.value[g] == committed.value[g])
#endif
#define IS_COLD (IS_SETTLED && !HELD(t, g, ADD) && !HELD(t, g, READ))
#define MAY_OPEN(n) (id_count[x] >= n && last.kind[x] == NONE && FREE(t, g))
#define IS_DUE(n) (!(arrived[x] & (1 << n)))
#define AWAITED (running[t] && live_id[x] == last.id[x])
#define NAMED(log) (log.decision[t] && live_id[x] == last.id[x])
#ifdef NO_TAIL_VIEW
#define KNOWN (AWAITED || NAMED(committed))
#else
#define KNOWN (AWAITED || NAMED(last))
#endif

proctype Part(byte t; byte g) {
  byte x = AT(t, g);
end:
  do
  :: d_step { MAY_OPEN(1) && IS_DUE(1) -> open_intent(t, g, 1) }
  :: d_step { MAY_OPEN(2) && IS_DUE(2) -> open_intent(t, g, 2) }
  :: d_step { MAY_OPEN(1) && IS_DUE(1) && IS_COLD -> lock_first(t, g, 1) }
  :: d_step { MAY_OPEN(2) && IS_DUE(2) && IS_COLD -> lock_first(t, g, 2) }
  :: d_step { unread[x] && last.kind[x] != NONE -> read_under_lock(last) }
  :: d_step { unread[x] && last.kind[x] != NONE -> read_under_lock(committed) }
#ifdef NO_NEW_ID
  :: d_step { MAY_OPEN(1) && !IS_DUE(1) && faults < FAULTS -> faults++; open_intent(t, g, 1) }
#endif
  /* The vote reaches the home. */
  :: d_step {
#ifndef NO_VOTE_WAIT
       committed.id[x] == last.id[x] &&
#endif
       AWAITED && !voted[x] && !unread[x] -> voted[x] = 1; vote_holds[x] = holds[x]; vote_saw[x] = saw[x]
     }
  /* A time-out: a wrong one, and one for an intent that a take-over has dropped. */
  :: d_step { running[t] && faults < FAULTS -> faults++; prepare(t, x) }
  :: d_step { running[t] && !voted[x] && !IS_DUE(live_id[x]) && last.id[x] != live_id[x] -> prepare(t, x) }
  /* Finish, after the decision or after an Ask. An id that is neither awaited nor logged has aborted. */
  :: d_step {
#ifndef NO_DECISION_WAIT
       NAMED(committed) &&
#endif
       last.kind[x] != NONE && finish_id[x] != last.id[x] && NAMED(last) ->
       finish_id[x] = last.id[x]; finish_commits[x] = commits[t]
     }
  :: d_step {
       last.kind[x] != NONE && finish_id[x] != last.id[x] &&
       (!KNOWN || (ANSWERS_AS_HOME(home[t]) && former_home_id[x] != last.id[x])) ->
       finish_id[x] = last.id[x]; finish_commits[x] = 0
     }
  /* The close. If a take-over drops it, the part must hear of the decision again. */
  :: d_step {
       last.kind[x] != NONE && finish_id[x] == last.id[x] ->
       last.value[g] = last.value[g] + (finish_commits[x] -> delta[x] : 0);
       last.kind[x] = NONE; last.id[x] = 0; unread[x] = 0;
       finish_id[x] = 0; finish_commits[x] = 0;
       has_tail[g] = 1
     }
#ifndef NO_WOUND
  /* An older transaction waits for this intent. */
  :: d_step { AWAITED && ((t > 0 && WAITS(0, g)) || (t > 1 && WAITS(1, g))) -> prepare(t, x) }
#endif
  od
}

#define WRITES(log, t, g) (t < N && (log.kind[AT(t % N, g)] == ADD || log.kind[AT(t % N, g)] == EXACT))
#if defined(NO_READ_WAIT)
#define READABLE(g) true
#elif defined(NO_COMMIT_VIEW)
#define READABLE(g) (!WRITES(last, 0, g) && !WRITES(last, 1, g) && !WRITES(last, 2, g))
#else
#define READABLE(g) (!WRITES(committed, 0, g) && !WRITES(committed, 1, g) && !WRITES(committed, 2, g))
#endif
#define MISREAD(g) (READABLE(g) && committed.value[g] != truth[g])

proctype Reader() {
end:
  atomic { MISREAD(0) || MISREAD(1) || MISREAD(2) -> assert(!MISREAD(0) && !MISREAD(1) && !MISREAD(2)) }
}

init {
  byte t, g;
  atomic {
#if CASE == 1 /* Two debits of an account that covers one. The second is an intent, or at its home. */
    home[0] = 1; STEP(0, 0, ADD, -1); STEP(0, 1, ADD, 1);
    if
    :: home[1] = 2
    :: home[1] = 0
    fi;
    STEP(1, 0, ADD, -1); STEP(1, 2, ADD, 1);
#elif CASE == 2 /* Each needs exactly the key at the other's home. */
    home[0] = 1; STEP(0, 0, EXACT, -1); STEP(0, 1, EXACT, 1);
    home[1] = 0; STEP(1, 1, EXACT, -1); STEP(1, 0, EXACT, 1);
#elif CASE == 3 /* A debit that only the other's credit covers. */
    home[0] = 2; STEP(0, 0, ADD, -2); STEP(0, 2, EXACT, 2);
    home[1] = 1; STEP(1, 0, ADD, 1); STEP(1, 1, ADD, -1);
#elif CASE == 4 /* Rider, driver and platform, and a refund beside it. */
    home[0] = 2; STEP(0, 0, ADD, -1); STEP(0, 1, ADD, 1); STEP(0, 2, EXACT, 1);
    home[1] = 2; STEP(1, 0, ADD, 1); STEP(1, 1, EXACT, -1); STEP(1, 2, ADD, -2);
#endif
#if N == 3
    home[2] = 1; STEP(2, 0, ADD, 1); STEP(2, 1, ADD, -1);
#endif
    for (g : 0 .. G - 1) { last.value[g] = 1; committed.value[g] = 1; truth[g] = 1; run Range(g) }
    for (t : 0 .. N - 1) {
      run Home(t);
      for (g : 0 .. G - 1) {
        if
        :: IS_PART(t, g) -> run Part(t, g)
        :: else
        fi
      }
    }
    run Reader()
  }
  /* Faults are no progress, so they end here. */
  faults = FAULTS;
  timeout;
  d_step {
    for (t : 0 .. N - 1) {
      assert(!running[t] && committed.decision[t] == 0);
      for (g : 0 .. G - 1) { assert(committed.kind[AT(t, g)] == NONE) }
    }
    skip
  }
}
