/*
 * A take-over in two round trips, as a client sees it: see journal/short-take-over.md. Restarts are
 * left to range.pml, with WRITES_BEHIND_START and EARLY_ANSWERS.
 *
 * Owner o has epoch o + 1, and owner 0 serves from the start. The others may fence at any time, so
 * every false alarm is covered. One client has pipelined WRITES writes to one key. Any of them may
 * reach any owner at any time, which covers resends, and attempts that a stalled owner reads late.
 *
 * A successor logs writes right behind its start record, before that has committed. It answers a
 * retry at once if two of the fence's replies show that the first attempt has committed. Weir gives
 * no such early answers, and waits for the start record, which only promises less.
 *
 * The script defines OWNERS and WRITES. Each NO_* macro removes one rule.
 */

#define BIT(r) (1 << (r))
#define HAS(set, r) (((set) & BIT(r)) != 0)
#define TWO(set) ((set) == 3 || (set) >= 5)
#define MAXLEN (OWNERS + WRITES)

/* A start record is its epoch. That of epoch 1 is implied. */
#define IS_START(record) ((record) < 16)
#define DATA(w) (16 + (w))
#define EPOCH(o) ((o) + 1)

typedef Log { byte at[MAXLEN]; byte length }

typedef Replica { Log log; byte promised }

typedef Owner {
  Log log;
  bool adopted;
  byte heard;           /* replicas that granted its fence */
  byte steady[3];       /* the rank of each reply's log, if that log's last owner held the promise */
  byte holds[3];        /* length that each replica is known to hold */
  byte start            /* length of the log with its start record */
}

Replica replica[3];
Owner owner[OWNERS];
Log promised;           /* up to the last write that the client was told of */

hidden byte i, j, n, rank, best_rank, best, asked, logged;

#define me owner[o]
#define it replica[r]
#define append(records, record) records.at[records.length] = record; records.length++

inline rank_of(records) {
  rank = 1;
  for (i : 0 .. records.length - 1) { rank = (IS_START(records.at[i]) -> records.at[i] : rank) }
  rank = rank * 16 + records.length
}

inline common_prefix(one, two) {
  n = 0;
  do
  :: n < one.length && n < two.length && one.at[n] == two.at[n] -> n++
  :: else -> break
  od; skip
}

/* The retry table. */
inline writes_in(records) {
  logged = 0;
  for (i : 0 .. records.length - 1) {
    logged = logged | (IS_START(records.at[i]) -> 0 : BIT(records.at[i] - DATA(0)))
  }
  skip
}

#define no_acknowledged_write_lost (promised.at[i] == me.log.at[i])
#define once_and_in_order (me.log.at[i] == DATA(j))

/* Answers every write in the first `end` records. */
inline acknowledge(end) {
  j = 0;
  for (i : 0 .. end - 1) {
    if
    :: i < promised.length -> assert(no_acknowledged_write_lost)
    :: else -> append(promised, me.log.at[i])
    fi;
    if
    :: IS_START(me.log.at[i])
    :: else -> assert(once_and_in_order); j++
    fi
  }
  skip
}

#ifdef NO_SECOND_REPLY
#define REPLIES 1
#else
#define REPLIES 2
#endif
#ifdef NO_SAME_EPOCH
#define VOUCHES(r, end) (me.steady[r] % 16 >= (end))
#else
#define VOUCHES(r, end) (me.steady[r] >= rank / 16 * 16 + (end))
#endif
#ifdef NO_STEADY_PROMISE
#define IS_STEADY true
#else
#define IS_STEADY (rank / 16 == it.promised)
#endif
#ifdef NO_RETRY_TABLE
#define IS_NEW(w) (me.log.length < MAXLEN - 1)
#else
#define IS_NEW(w) (!HAS(logged, w))
#endif
#ifdef NO_PREDECESSOR
#define IS_NEXT(w) true
#else
#define IS_NEXT(w) (w == 0 || HAS(logged, w - 1))
#endif
#ifdef NO_START_BEFORE_COMMIT
#define IS_STARTED(end) true
#else
#define IS_STARTED(end) ((end) >= me.start)
#endif
#define ON_QUORUM(end) ((me.holds[0] >= (end)) + (me.holds[1] >= (end)) + (me.holds[2] >= (end)) >= 2)

proctype Adopt(byte o) {
end:
  d_step { !me.adopted && TWO(me.heard) ->
    rank_of(me.log);
    n = 0;
    do
    :: n < me.log.length && VOUCHES(0, n + 1) + VOUCHES(1, n + 1) + VOUCHES(2, n + 1) >= REPLIES -> n++
    :: else -> break
    od;
    acknowledge(n);
    for (i : 0 .. 2) { me.steady[i] = 0 }
    append(me.log, EPOCH(o));
    me.start = me.log.length;
    me.adopted = true
  }
}

proctype Attempt(byte o; byte w) {
end:
  do
  :: d_step { me.adopted ->
       writes_in(me.log);
       if
       :: IS_NEW(w) && IS_NEXT(w) && me.log.length < MAXLEN -> append(me.log, DATA(w))
       :: else
       fi; skip
     }
  od
}

proctype Link(byte o; byte r) {
end:
  do
  :: d_step { EPOCH(o) > it.promised ->
       if
       :: !me.adopted ->
          rank_of(me.log);
          best_rank = rank;
          rank_of(it.log);
          me.steady[r] = (IS_STEADY -> rank : 0);
          if
          :: rank > best_rank ->
             for (i : 0 .. MAXLEN - 1) { me.log.at[i] = it.log.at[i] }
             me.log.length = it.log.length
          :: else
          fi;
#ifdef START_WITH_FENCE  /* a take-over in one round trip, which Weir must not have */
          append(it.log, EPOCH(o));
#endif
          skip
       :: else
       fi;
       it.promised = EPOCH(o);
       me.heard = me.heard | BIT(r)
     }

  /* Cuts the log where it differs, and writes the next record. */
  :: d_step { me.adopted && it.promised == EPOCH(o) && me.holds[r] < me.log.length ->
       common_prefix(it.log, me.log);
       for (i : n .. MAXLEN - 1) { it.log.at[i] = 0 }
       it.log.length = n;
       if
       :: n < me.log.length -> append(it.log, me.log.at[n])
       :: else
       fi;
       me.holds[r] = it.log.length;
       n = 0;
       do
       :: ON_QUORUM(n + 1) -> n++
       :: else -> break
       od;
       n = (IS_STARTED(n) -> n : 0);
       acknowledge(n)
     }
  od
}

#define successor_adopts_all_promises (n == promised.length)

/* One more successor, instantaneous, which hears from any two replicas. */
proctype Probe() {
end:
  do
  :: d_step {
       for (asked : 0 .. 2) {
         rank_of(replica[asked].log);
         best_rank = rank;
         rank_of(replica[(asked + 1) % 3].log);
         best = (rank > best_rank -> (asked + 1) % 3 : asked);
         common_prefix(replica[best].log, promised);
         assert(successor_adopts_all_promises)
       }
       skip
     }
  od
}

init {
  byte o, k;
  atomic {
    owner[0].adopted = true;
    for (k : 0 .. 2) { replica[k].promised = EPOCH(0) }
    for (o : 0 .. OWNERS - 1) {
      run Adopt(o);
      for (k : 0 .. 2) { run Link(o, k) }
      for (k : 0 .. WRITES - 1) { run Attempt(o, k) }
    }
    run Probe()
  }
}
