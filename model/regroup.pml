/*
 * Changes of one range's replica set, on four nodes: learners, set records, take-overs with an old
 * set in mind, discards, and restarts on an intact, old or empty disk. Safety only.
 *
 * It builds on what takeover.pml shows. Fences that were all checked again after the last one are
 * as good as one step, so a take-over is one step here. There are no writes: start and set records
 * must not be lost either, and commit by the same rule.
 *
 * The range may be the child of a split: a node that lacks it may make it at any time, as a voter
 * with an empty log, and a take-over of all replicas tolerates any number of empty ones.
 *
 * The script `run` defines OWNERS, CHANGES (in all), RESTARTS (in all) and FIRST_SET.
 */

#define MAXLEN (OWNERS - 1 + CHANGES)
#define EPOCH(o) ((o) + 1)
#define BIT(r) (1 << (r))
#define HAS(set, r) (((set) & BIT(r)) != 0)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define MAJORITY(part, set) (2 * SIZE((part) & (set)) > SIZE(set))
#define NOBODY 7

/* A record is its writer's epoch and the set from there on. Position 0 is implied. */
#define RECORD(o, set) (16 * EPOCH(o) + (set))
#define LAST(records) (records.length == 0 -> RECORD(0, FIRST_SET) : records.at[records.length - 1])
#define SET(records) (LAST(records) % 16)
#define RANK(records) (LAST(records) / 16 * 16 + records.length)

typedef Log { byte at[MAXLEN]; byte length }

typedef Replica {
  Log log;              /* of an empty replica: what an old disk would bring back */
  byte epoch;
  byte holder = NOBODY; /* the owner whose ticket works */
  bool blank;
  bool restarted;
  bool lost;            /* really forgot something; only the fault budget and the checks read this */
  byte tombstone        /* the rank of a committed log without it */
}

typedef Owner {
  Log log;
  bool has_range;
  byte start;           /* length of the log with its start record */
  byte commit;
  byte voters;          /* replicas whose completions count while they are members */
  byte holds[4];
  byte joining;         /* the learner or restarted replica, as a set */
  byte join_confirmed;
  byte join_target
}

Replica replica[4];
Owner owner[OWNERS];
Log promised;
byte changes, restarts;

hidden byte i, j, set, basis, best, floor, usable;

#define me owner[o]
#define it replica[r]
#define WORKS (it.holder == o)
#define VOTES(r) (!replica[r].blank && !replica[r].restarted)
#define SERVING (me.has_range && me.commit >= me.start)
#define append(records, record) records.at[records.length] = record; records.length++

inline cut(records, n) {
  do
  :: records.length > n -> records.length--; records.at[records.length] = 0
  :: else -> break
  od; skip
}

inline common_prefix(one, two) {
  j = 0;
  do
  :: j < one.length && j < two.length && one.at[j] == two.at[j] -> j++
  :: else -> break
  od; skip
}

/* Sets `usable`, and `best` to the replica whose log is adopted, for a successor that has `set` in
 * mind and has fenced `basis`. */
inline consider() {
  usable = (basis & ~set) == 0 && MAJORITY(basis, set);
  best = NOBODY;
  floor = 0;
  for (i : 0 .. 3) {
    if
    :: HAS(basis, i) ->
       usable = usable && (VOTES(i) || basis == set);
#ifndef NO_TOMBSTONE
       floor = (replica[i].tombstone > floor -> replica[i].tombstone : floor);
#endif
       if
       :: !replica[i].blank && (best == NOBODY || RANK(replica[i].log) > RANK(replica[best].log)) ->
          best = i
       :: else
       fi
    :: else
    fi
  }
  usable = usable && best != NOBODY && RANK(replica[best].log) >= floor;
#ifndef NO_FENCE_OF_NEW_SET
  usable = usable && SET(replica[best].log) == set;
#endif
  skip
}

inline take_over(chosen_set, chosen_basis) {
  set = chosen_set;
  basis = chosen_basis;
  consider();
  for (i : 0 .. 3) { usable = usable && (!HAS(basis, i) || replica[i].epoch < EPOCH(o)) }
  if
  :: usable ->
     for (i : 0 .. replica[best].log.length - 1) { append(me.log, replica[best].log.at[i]) }
     j = RECORD(o, SET(me.log));
     append(me.log, j);
     me.start = me.log.length;
     me.voters = basis;
     me.has_range = true;
     for (i : 0 .. 3) {
       if
       :: HAS(basis, i) -> replica[i].epoch = EPOCH(o); replica[i].holder = o
       :: else
       fi
     }
  :: else
  fi; skip
}

#define HOLDER(r, n) (me.holds[r] >= (n) -> BIT(r) : 0)
#define HOLDERS(n) ((HOLDER(0, n) | HOLDER(1, n) | HOLDER(2, n) | HOLDER(3, n)) & me.voters)
#ifdef NO_NEWEST_SET
#define QUORUM_SET ((me.commit == 0 -> FIRST_SET : me.log.at[me.commit - 1]) % 16)
#else
#define QUORUM_SET SET(me.log)
#endif
#define NEXT_COMMIT (me.commit < me.start -> me.start : me.commit + 1)
#define no_committed_record_lost (promised.at[i] == me.log.at[i])

#define SETTLED (SERVING && me.commit == me.log.length)
#if defined(NO_START_BEFORE_CHANGE)
#define MAY_CHANGE (changes < CHANGES && me.has_range && (SETTLED || me.log.length == me.start))
#elif defined(NO_COMMIT_BEFORE_CHANGE)
#define MAY_CHANGE (changes < CHANGES && SERVING)
#else
#define MAY_CHANGE (changes < CHANGES && SETTLED)
#endif

inline change(toggled) {
  changes++;
  j = RECORD(o, SET(me.log) ^ (toggled));
  append(me.log, j)
}

#define TAKE(set, basis) :: d_step { !me.has_range -> take_over(set, basis) }
#define TAKE_OF_THREE(set, a, b, c) TAKE(set, set) TAKE(set, set - a) TAKE(set, set - b) TAKE(set, set - c)

proctype Own(byte o) {
end:
  do
  TAKE_OF_THREE(7, 1, 2, 4) TAKE_OF_THREE(11, 1, 2, 8)
  TAKE_OF_THREE(13, 1, 4, 8) TAKE_OF_THREE(14, 2, 4, 8)
  TAKE_OF_THREE(15, 1, 2, 4) TAKE(15, 7)

  :: d_step { me.has_range && MAJORITY(HOLDERS(NEXT_COMMIT), QUORUM_SET) ->
       me.commit = NEXT_COMMIT;
       for (i : 0 .. me.commit - 1) {
         if
         :: i < promised.length -> assert(no_committed_record_lost)
         :: else -> append(promised, me.log.at[i])
         fi
       }
       skip
     }
  od
}

#ifdef NO_MAJORITY_BEFORE_VOTE
#define JOIN_CONFIRMED (me.join_confirmed != 0)
#else
#define JOIN_CONFIRMED MAJORITY(me.join_confirmed, SET(me.log))
#endif

#ifdef NO_COMMIT_BEFORE_DISCARD
#define MAY_DISCARD (SERVING && !MEMBER)
#else
#define MAY_DISCARD (SETTLED && !MEMBER)
#endif
#ifdef NO_FENCE_BEFORE_DISCARD
#define DISCARD_ARRIVES true
#else
#define DISCARD_ARRIVES (EPOCH(o) >= it.epoch)
#endif

#define MEMBER HAS(SET(me.log), r)
#define no_member_discarded (it.lost || !HAS(SET(promised), r))

/* What owner o does to node r, whether that is a member, a learner or neither. */
proctype Link(byte o; byte r) {
end:
  do
  :: d_step { me.has_range && !WORKS && EPOCH(o) >= it.epoch && (SERVING || MEMBER && VOTES(r)) ->
       it.epoch = EPOCH(o);
       it.holder = o;
       me.holds[r] = 0;
       me.voters = me.voters & ~BIT(r);
       if
       :: VOTES(r) -> me.voters = me.voters | BIT(r)
       :: else -> me.joining = BIT(r); me.join_confirmed = 0; me.join_target = me.commit
       fi; skip
     }

  /* Cut, and copy one more record. An empty replica first imports the base. */
  :: d_step { WORKS && (me.holds[r] < me.log.length || it.blank) ->
       if
       :: it.blank -> it.blank = false; it.restarted = true; cut(it.log, 0)
       :: else
       fi;
       common_prefix(it.log, me.log);
       cut(it.log, j);
       if
       :: j < me.log.length -> append(it.log, me.log.at[j])
       :: else
       fi;
       me.holds[r] = it.log.length
     }

  :: d_step { me.joining != 0 && WORKS && HAS(me.voters, r) ->
       me.join_confirmed = me.join_confirmed | BIT(r)
     }

  /* A learner leaves quarantine as a restarted member does. */
  :: d_step { WORKS && SERVING && !it.blank && it.restarted &&
              (HAS(me.voters, r) && me.holds[r] >= me.commit ||
               HAS(me.joining, r) && JOIN_CONFIRMED && me.holds[r] >= me.join_target) ->
       it.restarted = false;
       it.lost = false;
       me.voters = me.voters | BIT(r);
       if
       :: HAS(me.joining, r) -> me.joining = 0; me.join_confirmed = 0; me.join_target = 0
       :: else
       fi; skip
     }

  :: d_step { MAY_CHANGE && !MEMBER && HAS(me.voters, r) -> change(BIT(r)) }
  :: d_step { MAY_CHANGE && SET(me.log) == 15 -> change(BIT(r)) }
#ifdef NO_ONE_AT_A_TIME
  :: d_step { MAY_CHANGE && MEMBER && ((15 - SET(me.log)) & me.voters) != 0 ->
       set = BIT(r) | (15 - SET(me.log));
       change(set)
     }
#endif

  :: d_step { MAY_DISCARD && DISCARD_ARRIVES && !it.blank ->
       assert(no_member_discarded);
       it.epoch = EPOCH(o);
       it.holder = NOBODY;
       it.blank = true;
       it.tombstone = RANK(me.log);
       me.voters = me.voters & ~BIT(r);
       me.holds[r] = 0
     }
  od
}

#define OTHERS_INTACT (!replica[(r + 1) % 4].lost && !replica[(r + 2) % 4].lost && !replica[(r + 3) % 4].lost)

inline restart() { restarts++; it.holder = NOBODY; it.restarted = true }
inline forget() { restart(); it.lost = true; it.tombstone = 0 }

proctype Node(byte r) {
end:
  do
  :: d_step { restarts < RESTARTS -> restart() }
  :: d_step { restarts < RESTARTS && OTHERS_INTACT ->
       forget(); it.blank = true; it.epoch = 0; cut(it.log, 0)
     }
#define OLD_DISK(n) :: d_step { restarts < RESTARTS && OTHERS_INTACT && it.log.length >= n -> \
       forget(); it.blank = false; cut(it.log, n); it.epoch = LAST(it.log) / 16 }
  OLD_DISK(0) OLD_DISK(1) OLD_DISK(2)

  /* The node applies the split at last. After a restart the parent is in quarantine. */
  :: d_step { it.blank && !it.restarted && it.tombstone == 0 -> it.blank = false; it.holder = NOBODY }
  od
}

/* One more successor: whichever set it has in mind, what it may adopt holds all promises. */
proctype Probe() {
end:
  do
  :: d_step {
       for (set : 7 .. 15) {
         for (basis : 3 .. set) {
           if
           :: SIZE(set) >= 3 && (basis & ~set) == 0 && MAJORITY(basis, set) ->
              consider();
              if
              :: usable -> common_prefix(replica[best].log, promised); assert(j == promised.length)
              :: else
              fi
           :: else
           fi
         }
       }
       skip
     }
  od
}

init {
  d_step {
    for (i : 0 .. 3) {
      if
      :: HAS(FIRST_SET, i) -> replica[i].epoch = EPOCH(0); replica[i].holder = 0
      :: else -> replica[i].blank = true
      fi
    }
    owner[0].has_range = true;
    owner[0].voters = FIRST_SET
  }
  atomic {
    for (i : 0 .. OWNERS - 1) { run Own(i); run Link(i, 0); run Link(i, 1); run Link(i, 2); run Link(i, 3) }
    run Node(0); run Node(1); run Node(2); run Node(3);
    run Probe()
  }
}
