/* Transactions across groups: intents at the other groups, and one decision in the home's log.
 * This design is not built yet: see journal/transactions.md.
 *
 * Each group is a range with one account, which must not fall below 0. A log is two states: at its
 * end, and at its commit point. A take-over keeps or drops what lies between, and ends the attempts
 * that the lane was running. Calls arrive late, and a Prepare may arrive again.
 *
 * `truth` is a serial store, on which a transaction runs at the instant when its decision commits.
 * That instant lies inside the client's call. The model asserts:
 *   1. Each guard's verdict and each returned value are those of the serial store.
 *   2. A transaction is decided at most once, and no account is ever below 0.
 *   3. Whenever a read is allowed, it shows the serial store. That covers a frozen cut too.
 *   4. When nothing more can happen, no intent, decision or attempt is left.
 *
 * Each variant removes one rule, and must fail. NO_WOUND needs CASE=2, and the rest the defaults:
 *   NO_ESCROW        a debit is tested against the value, without the open debits
 *   NO_READ_INTENT   a part whose guard fails holds nothing
 *   NO_VOTE_WAIT     a part votes before its intent has committed
 *   NO_DECISION_WAIT Finish leaves before the decision has committed
 *   NO_INTENT_ID     the decision names the attempt, and not the very intents that voted
 *   NO_DECISIONS     the decision is forgotten once the client has its answer, as in the retry table
 *   NO_CLOSE_WAIT    the home forgets a decision before the closes have committed
 *   NO_RETRY_CHECK   a new attempt does not look in the retry table
 *   NO_READ_WAIT     reads and cuts ignore intents
 *   NO_COMMIT_VIEW   reads look for intents at the log's end, and not at its commit point
 *   NO_WOUND         an older waiter does not end a younger attempt
 *
 * Left out: splits, joins, recovery, expiry, the feed, queues of waiters, deposed owners that still
 * answer, and whether a cut ever finds a moment without intents.
 */

#ifndef N
#define N 2 /* Transactions. A lower index is older. */
#endif
#ifndef FAULTS
#define FAULTS 2 /* Take-overs, time-outs and repeated Prepares together. */
#endif
#ifndef CASE
#define CASE 1
#endif
#define G 3
#define ATTEMPTS 2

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
  byte kind[N * G], id[N * G], attempt[N * G]; /* Intents. */
  byte decision[N];                            /* The attempt, in the home's log. */
  bit retry[N]
}
Logs last, committed;
bit has_tail[G];
byte tail_order[N], tail_count[G]; /* Of uncommitted decisions. */

/* What an intent found. */
bit holds[N * G];
short saw[N * G];

/* The home lane's memory. The votes of a decided attempt stand for its record. */
byte attempt[N];
bit running[N], commits[N];
byte vote_id[N * G];
bit vote_holds[N * G];
short vote_saw[N * G];

/* The network. */
byte prepared[N * G]; /* A bit for each attempt whose Prepare has arrived. */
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
#define SURE(t, g) (step[AT(t, g)] == ADD && LOW(t, g) + delta[AT(t, g)] >= 0)
#define FITS(t, g) (last.value[g] + delta[AT(t, g)] >= 0)
/* The intent that a step needs. One that is not sure needs the exact value. */
#define NEEDS(t, g) (SURE(t, g) -> ADD : (FITS(t, g) -> EXACT : READ))
#define FREE(t, g)                                                           \
  (!HELD(t, g, EXACT) && (NEEDS(t, g) == ADD || !HELD(t, g, ADD)) && \
   (NEEDS(t, g) == READ || !HELD(t, g, READ)))

#define IS_PART(t, g) (step[AT(t, g)] != NONE && home[t] != g)
#define VOTED(t, g) (!IS_PART(t, g) || vote_id[AT(t, g)] != 0)
#define ALL_VOTED(t) (VOTED(t, 0) && VOTED(t, 1) && VOTED(t, 2))
#define WAITS(t, g)                                                    \
  (running[t] && step[AT(t, g)] != NONE && !FREE(t, g) &&              \
   (home[t] == g -> ALL_VOTED(t) : last.kind[AT(t, g)] == NONE))
#ifdef NO_CLOSE_WAIT
#define CLOSED(t, g) (!IS_PART(t, g) || last.id[AT(t, g)] != vote_id[AT(t, g)])
#else
#define CLOSED(t, g) (!IS_PART(t, g) || committed.id[AT(t, g)] != vote_id[AT(t, g)])
#endif

inline copy(to, from, g) {
  to.value[g] = from.value[g];
  for (i : 0 .. N - 1) {
    to.kind[AT(i, g)] = from.kind[AT(i, g)];
    to.id[AT(i, g)] = from.id[AT(i, g)];
    to.attempt[AT(i, g)] = from.attempt[AT(i, g)];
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

inline end_attempts(g) {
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
  :: d_step { faults < FAULTS -> faults++; commit(g); end_attempts(g); skip }
  :: d_step { faults < FAULTS && has_tail[g] -> faults++; copy(last, committed, g); end_attempts(g); skip }
  od
}

proctype Home(byte t) {
  byte g = home[t];
end:
  do
  /* The client sends or resends its write, or the home tries again. */
  :: d_step {
       !running[t] && attempt[t] < ATTEMPTS && last.decision[t] == 0 && committed.decision[t] == 0 &&
#ifndef NO_RETRY_CHECK
       !last.retry[t] &&
#endif
       true ->
       attempt[t]++;
       running[t] = 1;
       for (j : 0 .. G - 1) { vote_id[AT(t, j)] = 0; vote_holds[AT(t, j)] = 0; vote_saw[AT(t, j)] = 0 }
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
       last.decision[t] = attempt[t];
       last.retry[t] = 1;
       tail_count[g]++;
       tail_order[t] = tail_count[g];
       has_tail[g] = 1;
       running[t] = 0
     }
  /* A time-out, right or wrong. */
  :: d_step { running[t] && faults < FAULTS -> faults++; running[t] = 0 }
  :: d_step {
#ifndef NO_DECISIONS
       CLOSED(t, 0) && CLOSED(t, 1) && CLOSED(t, 2) &&
#endif
       last.decision[t] != 0 && committed.decision[t] != 0 ->
       last.decision[t] = 0; has_tail[g] = 1
     }
  od
}

inline open_intent(t, g, a) {
  holds[x] = (NEEDS(t, g) != READ);
  saw[x] = (step[x] == EXACT -> last.value[g] : 0);
  last.kind[x] = NEEDS(t, g);
  id_count[x]++;
  last.id[x] = id_count[x];
  last.attempt[x] = a;
  prepared[x] = prepared[x] | (1 << a);
  has_tail[g] = 1;
#ifdef NO_READ_INTENT
  if
  :: last.kind[x] == READ ->
     last.kind[x] = NONE; last.id[x] = 0; last.attempt[x] = 0;
     if
     :: running[t] && a == attempt[t] && vote_id[x] == 0 -> vote_id[x] = id_count[x]; vote_saw[x] = saw[x]
     :: else
     fi
  :: else
  fi;
#endif
  skip
}

#define MAY_OPEN(a) (attempt[t] >= a && last.kind[x] == NONE && FREE(t, g))
#define IS_DUE(a) (!(prepared[x] & (1 << a)) || (running[t] && attempt[t] == a && vote_id[x] == 0))
#ifdef NO_INTENT_ID
#define NAMED(log) (log.decision[t] != 0 && log.decision[t] == last.attempt[x])
#else
#define NAMED(log) (log.decision[t] != 0 && vote_id[x] == last.id[x])
#endif

proctype Part(byte t; byte g) {
  byte x = AT(t, g);
end:
  do
  :: d_step { MAY_OPEN(1) && IS_DUE(1) -> open_intent(t, g, 1) }
  :: d_step { MAY_OPEN(2) && IS_DUE(2) -> open_intent(t, g, 2) }
  :: d_step { MAY_OPEN(1) && !IS_DUE(1) && faults < FAULTS -> faults++; open_intent(t, g, 1) }
  :: d_step { MAY_OPEN(2) && !IS_DUE(2) && faults < FAULTS -> faults++; open_intent(t, g, 2) }
  /* The vote reaches the home. */
  :: d_step {
#ifndef NO_VOTE_WAIT
       committed.id[x] == last.id[x] &&
#endif
       running[t] && vote_id[x] == 0 && last.kind[x] != NONE && last.attempt[x] == attempt[t] ->
       vote_id[x] = last.id[x]; vote_holds[x] = holds[x]; vote_saw[x] = saw[x]
     }
  /* Finish, or the answer to an Ask. An attempt that is neither running nor logged has aborted. */
  :: d_step {
#ifndef NO_DECISION_WAIT
       NAMED(committed) &&
#endif
       last.kind[x] != NONE && finish_id[x] != last.id[x] && NAMED(last) ->
       finish_id[x] = last.id[x]; finish_commits[x] = commits[t]
     }
  :: d_step {
       last.kind[x] != NONE && finish_id[x] != last.id[x] && !NAMED(last) &&
       !(running[t] && attempt[t] == last.attempt[x]) ->
       finish_id[x] = last.id[x]; finish_commits[x] = 0
     }
  /* The close. If a take-over drops it, the part must hear of the decision again. */
  :: d_step {
       last.kind[x] != NONE && finish_id[x] == last.id[x] ->
       last.value[g] = last.value[g] + (finish_commits[x] -> delta[x] : 0);
       last.kind[x] = NONE; last.id[x] = 0; last.attempt[x] = 0;
       finish_id[x] = 0; finish_commits[x] = 0;
       has_tail[g] = 1
     }
#ifndef NO_WOUND
  /* An older transaction waits for this intent. */
  :: d_step {
       running[t] && last.kind[x] != NONE && last.attempt[x] == attempt[t] &&
       ((t > 0 && WAITS(0, g)) || (t > 1 && WAITS(1, g))) -> running[t] = 0
     }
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
