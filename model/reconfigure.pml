/*
 * Changes of one range's replica set, on four nodes: learners, set and identity records, take-overs
 * with an old set in mind, nodes declared lost, discards, and the faults of range.pml. Safety only.
 *
 * It builds on what takeover.pml shows. Fences that were all checked again after the last one are
 * as good as one step, so a take-over is one step here. There are no writes: the other records
 * must not be lost either, and commit by the same rule.
 *
 * With STALE_REPLY, one more successor that does not check its fences again also tries a reply from
 * before a lost disk.
 *
 * With SWAPS, a member is added as the owner adds it: two of the others then have two votes each, and
 * must stay. Without, four members are equal, as they are in the logs of releases before 0.2.
 *
 * With FOUNDERS=1 the range is the child of a split, all nodes are its founders, and node 2 has not
 * applied the split yet.
 *
 * With FORMER_MEMBERS a rollback may also follow the loss of a removal mark, which nothing restores.
 * That needs the search of the other nodes. Here it hears from all, and each knows what committed.
 *
 * With MARKS a record commits on three members that the last committed set names too, or on a quorum
 * whose marks etcd has. A member leaves only once a quorum has marks for the set of four. Any two
 * nodes may then go back or be lost, and one that has left may be declared lost as well. To keep
 * the search small, the owners end with the first of those faults.
 *
 * The script `run` defines OWNERS, CHANGES (in all), RESTARTS (in all, two at most), FIRST_SET and
 * FOUNDERS. CLEAN_STOPS and ROLLBACKS allow those kinds of restart.
 */

#include "voting.pml"

#define MAXLEN (OWNERS + 2 * CHANGES + RESTARTS + 1)
#define EPOCH(o) ((o) + 1)
#define NOBODY 7
#define NOTHING 255

/*
 * A record is the state from there on: the set, the epoch, and two bits for each node's identity,
 * which are 0 or one more than its boot id. In a swap, the two that stay follow. Position 0 is implied.
 */
#define SHIFT(r) (6 + 2 * (r))
#define FIRST_RECORD (FIRST_SET + 16 + (21 << 6) + ((FIRST_SET == 15 || FOUNDERS) << SHIFT(3)))
#define LAST(records) (records.length == 0 -> FIRST_RECORD : records.at[records.length - 1])
#define SET_OF(record) ((record) & 15)
#define EPOCH_OF(record) ((record) >> 4 & 3)
#define NAMED(record, r) (((record) >> SHIFT(r) & 3) - 1)
#define STAYING(record) ((record) >> 14)
#define WITH_STAYING(record, two) ((record) & 16383 | (two) << 14)
#define SET(records) SET_OF(LAST(records))
#define RANK(records) (EPOCH_OF(LAST(records)) * 16 + records.length)

#ifdef NO_VOTES_OF_BOTH
#define QUORUM(part, record) \
  (MAJORITY(part, SET_OF(record)) || ((part) & STAYING(record)) && SIZE(part) == 2)
#else
#define VOTES(part, record) (SIZE((part) & SET_OF(record)) + SIZE((part) & STAYING(record)))
#define QUORUM(part, record) (2 * VOTES(part, record) > VOTES(15, record))
#endif

#ifdef SWAPS
#define Record int
#else
#define Record short
#endif

typedef Log { Record at[MAXLEN]; byte length }

typedef Replica {
  Log log;              /* of a blank replica: what an old disk would bring back */
  byte epoch;
  byte holder = NOBODY; /* the owner whose ticket works */
  bool blank;
  Facts facts;
#ifdef MARKS
  byte marked;          /* a disk with a shorter log is noticed */
#endif
  byte harm;            /* since it last rejoined; only the fault budget and the checks read this */
  byte removal_mark        /* the rank of a committed log without it */
}

typedef Owner {
  Log log;
  bool has_range;
  byte start;           /* length of the log with its start record, until that commits */
  byte commit;
  byte counted;         /* replicas whose completions count while they are members */
  byte holds[4];
#ifdef MARKS
  byte marked[4];
  byte set_at;          /* length of the log with the last change, or with the start record */
#endif
  byte joining;         /* attached in quarantine */
  byte to_hold[4];
  byte to_commit[4]
}

/* What a node says to a fence, and how much of its log has committed. */
typedef Reply {
  Facts facts; bool blank; Record last; byte rank; byte removal_mark; byte agrees; byte previous_promise
}

Replica replica[4];
Owner owner[OWNERS];
Log promised;
byte changes, restarts;

hidden byte i, j, set, asked, best, floor, standing, voters, lost, basis, undone, trial, excused;
hidden Record record;
hidden Reply said[4];

#define me owner[o]
#define it replica[r]
#define WORKS (it.holder == o)
#define SERVING (me.has_range && me.start == 0)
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

inline answer(reply, node) {
  copy_facts(reply.facts, node.facts);
  reply.blank = node.blank;
  reply.previous_promise = node.epoch;
  reply.last = LAST(node.log);
  reply.rank = RANK(node.log);
  reply.removal_mark = node.removal_mark;
  common_prefix(node.log, promised);
  reply.agrees = j
}

#ifdef NO_FENCE_OF_NEW_SET
#define ENDS_WITH(record, set) true
#else
#define ENDS_WITH(record, set) (SET_OF(record) == (set))
#endif

#define IF_HARMED(r) (replica[r].harm >= FORGOT -> BIT(r) : 0)
#define HARMED (IF_HARMED(0) | IF_HARMED(1) | IF_HARMED(2) | IF_HARMED(3))

/*
 * Sets `basis`, `voters`, and `best` to the replica whose log is adopted, for a successor that has
 * `set` in mind and has heard from the members `asked`. Any other may have been declared lost.
 */
inline consider() {
  best = NOBODY;
  floor = 0;
  for (i : 0 .. 3) {
    if
    :: HAS(asked, i) ->
#ifndef NO_REMOVAL_MARK
       floor = MAX(floor, said[i].removal_mark);
#endif
       best = (!said[i].blank && (best == NOBODY || said[i].rank > said[best].rank) -> i : best)
    :: else
    fi
  }
  basis = CLOSED;
  if
  :: best != NOBODY && said[best].rank >= floor && ENDS_WITH(said[best].last, set) ->
     voters = 0;
     lost = SIZE(set - asked);
     undone = false;
     for (i : 0 .. 3) {
       if
       :: HAS(asked, i) ->
          standing = JUDGE(said[i].facts, NAMED(said[best].last, i), FOUNDERS);
          voters = voters | (standing == VOTER -> BIT(i) : 0);
          lost = lost + (standing == LOST);
          undone = undone || replica[i].harm == ROLLED_BACK
       :: else
       fi
     }
#ifdef MARKS
     /* Members of the committed set that are declared lost count among the two faults. */
     undone = (SIZE(HARMED | (set - asked) & SET(promised)) > 2);
#endif
     record = said[best].last & ~15 | set;
     basis = DECIDE(QUORUM(voters, record), lost, asked, set);
     /* A majority of voters adopts the best of their own logs, as if the rest had not answered. */
     basis = (basis == MAJORITY_OF_VOTERS && voters != asked -> ALL_MEMBERS : basis);
     basis = (basis == ALL_MEMBERS && (lost > LOST_MAX || undone && asked != set) -> CLOSED : basis);
#if defined(FORMER_MEMBERS) && !defined(NO_SEARCH)
     for (i : 0 .. 3) {
       j = said[i].agrees;
       if
       :: basis == ALL_MEMBERS && lost > 0 && !HAS(set, i) && !said[i].blank && j > 0 ->
          basis = (EPOCH_OF(promised.at[j - 1]) * 16 + j > said[best].rank -> CLOSED : basis)
       :: else
       fi
     }
#endif
  :: else
  fi; skip
}

#define WITH_IDENTITY(record, r) \
  ((record) & ~(3 << SHIFT(r)) | (replica[r].facts.boot_id + 1) << SHIFT(r))

inline take_over() {
  for (i : 0 .. 3) { answer(said[i], replica[i]) }
  consider();
  for (i : 0 .. 3) { basis = (HAS(asked, i) && replica[i].epoch >= EPOCH(o) -> CLOSED : basis) }
  if
  :: basis != CLOSED ->
     for (i : 0 .. replica[best].log.length - 1) { append(me.log, replica[best].log.at[i]) }
     record = LAST(me.log) & ~48 | EPOCH(o) << 4;
     me.start = me.log.length + 1;
#ifdef MARKS
     me.set_at = me.start;
#endif
     for (i : 0 .. 3) {
       if
       :: HAS(asked, i) ->
          replica[i].epoch = EPOCH(o);
          replica[i].holder = o;
          record = WITH_IDENTITY(record, i);
          me.to_hold[i] = (HAS(voters, i) -> 0 : me.start)
       :: else
       fi
     }
     append(me.log, record);
     me.counted = asked;
     me.joining = asked - voters;
     me.has_range = true
  :: else
  fi; skip
}

#define HOLDER(r, n) (me.holds[r] >= (n) -> BIT(r) : 0)
#define HOLDERS(n) (HOLDER(0, n) | HOLDER(1, n) | HOLDER(2, n) | HOLDER(3, n))
#ifdef NO_NEWEST_SET
#define RULING (me.commit == 0 -> FIRST_SET : me.log.at[me.commit - 1])
#else
#define RULING LAST(me.log)
#endif
#ifdef MARKS
#define MARKER(r, n) (me.marked[r] >= (n) -> BIT(r) : 0)
#define MARKED(n) QUORUM((MARKER(0, n) | MARKER(1, n) | MARKER(2, n) | MARKER(3, n)) & me.counted, LAST(me.log))
#ifdef NO_UNKNOWN_NEWCOMER
#define KNOWN 15
#else
#define KNOWN (me.commit == 0 -> FIRST_SET : SET_OF(me.log.at[me.commit - 1]))
#endif
#define OUTLASTS_TWO(holders, n) (SIZE(holders & SET(me.log) & KNOWN) >= 3 || MARKED(n))
#else
#define OUTLASTS_TWO(holders, n) true
#endif
#define no_committed_record_lost (promised.at[i] == me.log.at[i])

/* The owner commits as soon as it can: a completion that is late only promises less. */
inline advance() {
  do
  :: true ->
     j = MAX(me.start, me.commit + 1);
     asked = HOLDERS(j);
     record = RULING;
     if
     :: QUORUM(asked & me.counted, record) && OUTLASTS_TWO(asked, j) ->
        me.commit = j;
        me.start = 0
     :: else -> break
     fi
  od;
  for (i : 0 .. me.commit - 1) {
    if
    :: i < promised.length -> assert(no_committed_record_lost)
    :: else -> append(promised, me.log.at[i])
    fi
  }
  skip
}

#define SETTLED (SERVING && me.commit == me.log.length)
#if defined(NO_START_BEFORE_CHANGE)
#define MAY_CHANGE (changes < CHANGES && me.has_range && (SETTLED || me.log.length == me.start))
#elif defined(NO_COMMIT_BEFORE_CHANGE)
#define MAY_CHANGE (changes < CHANGES && SERVING)
#else
#define MAY_CHANGE (changes < CHANGES && SETTLED)
#endif

inline end_joining() { me.joining = me.joining & ~BIT(r); me.to_hold[r] = 0; me.to_commit[r] = 0 }

inline detach() {
#ifdef MARKS
  me.marked[r] = 0;
#endif
  me.holds[r] = 0; me.counted = me.counted & ~BIT(r); end_joining()
}

/* Node r joins or leaves the set, or only the votes change. */
inline change(toggled, staying) {
  changes++;
  record = WITH_STAYING(LAST(me.log) ^ (toggled), staying);
  append(me.log, record);
#ifdef MARKS
  me.set_at = me.log.length;
#endif
  if
  :: !HAS(SET_OF(record), r) -> detach(); it.holder = (WORKS -> NOBODY : it.holder)
  :: else
  fi; skip
}

/* The sets are 15 and those that lack one node, and a successor may do without two members. */
#define LESS(set, r) ((set) & ~BIT(r))

proctype Own(byte o) {
  byte outsider, silent, also_silent;
end:
  do
  :: atomic { !me.has_range ->
       select(outsider : 0 .. 4);
       select(silent : 0 .. 4);
       select(also_silent : 0 .. 4);
       d_step {
         set = LESS(15, outsider);
         asked = LESS(LESS(set, silent), also_silent);
         outsider = 0;
         silent = 0;
         also_silent = 0;
         take_over()
       }
     }
  od
}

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
#define MAY_LEARN (SERVING && changes < CHANGES)
#define ELIGIBLE (me.counted & ~me.joining)
#define MAY_JOIN (MAY_CHANGE && !MEMBER && HAS(ELIGIBLE, r))
#define BESIDE(r, step) (15 - BIT(r) - BIT((r + step) % 4))
#ifdef NO_STAY
#define MAY_LEAVE true
#else
#define MAY_LEAVE !HAS(STAYING(LAST(me.log)), r)
#endif
#if defined(MARKS) && !defined(NO_MARKS_BEFORE_LEAVE)
#define SET_IS_MARKED MARKED(me.set_at)
#else
#define SET_IS_MARKED true
#endif
#define no_member_discarded (it.harm >= FORGOT || !HAS(SET(promised), r))

#ifdef MARKS
#define OWNERS_RUN (restarts == 0)
#else
#define OWNERS_RUN true
#endif

/* What owner o does to node r, whether that is a member, a learner or neither. */
proctype Link(byte o; byte r) provided (OWNERS_RUN) {
end:
  do
  :: d_step { me.has_range && !WORKS && EPOCH(o) >= it.epoch && (MEMBER || MAY_LEARN) ->
       it.epoch = EPOCH(o);
       it.holder = o;
       detach();
       record = LAST(me.log);
       standing = JUDGE(it.facts, NAMED(record, r), FOUNDERS);
       if
       :: record != WITH_IDENTITY(record, r) -> append(me.log, WITH_IDENTITY(record, r))
       :: else
       fi;
       if
       :: standing == VOTER -> me.counted = me.counted | BIT(r)
       :: else ->
          it.facts.standing = (it.blank -> it.facts.standing : standing);
          me.joining = me.joining | BIT(r);
#ifndef NO_CATCH_UP
          me.to_hold[r] = MAX(me.commit, me.start);
#endif
#ifndef NO_IDENTITY_COMMIT
          /* The first record that names it. */
          for (i : 0 .. me.log.length - 1) {
            j = (NAMED(me.log.at[i], r) == it.facts.boot_id);
            me.to_commit[r] = (j && me.to_commit[r] == 0 -> i + 1 : me.to_commit[r])
          }
#endif
       fi; skip
     }

  /* Cut, and copy one more record. A blank replica first imports the base. */
  :: d_step { WORKS && (me.holds[r] < me.log.length || it.blank) ->
       if
       :: it.blank -> it.blank = false; come_into_being(it.facts, FOUNDERS); cut(it.log, 0)
       :: else
       fi;
       common_prefix(it.log, me.log);
       cut(it.log, j);
#ifdef MARKS
       it.marked = (it.marked < j -> it.marked : j);
#endif
       if
       :: j < me.log.length -> append(it.log, me.log.at[j])
       :: else
       fi;
       me.holds[r] = it.log.length;
       advance()
     }

#ifdef MARKS
  :: d_step { WORKS && MEMBER && HAS(me.counted, r) && me.holds[r] > me.marked[r] &&
              (me.holds[r] > me.commit || SET(me.log) == 15 && me.marked[r] < me.set_at) ->
       me.marked[r] = me.holds[r];
       it.marked = it.log.length;
       advance()
     }
#endif

  /* A learner leaves quarantine as a restarted member does. */
  :: d_step { WORKS && SERVING && !it.blank && HAS(me.joining, r) &&
              me.holds[r] >= me.to_hold[r] && me.commit >= me.to_commit[r] ->
       it.facts.standing = VOTER;
       it.harm = UNHARMED;
       me.counted = me.counted | BIT(r);
       end_joining();
       advance()
     }

  :: d_step { MAY_CHANGE && SET(me.log) == 15 && MAY_LEAVE && SET_IS_MARKED -> change(BIT(r), 0) }
#ifdef SWAPS
  :: d_step { MAY_JOIN -> change(BIT(r), BESIDE(r, 1)) }
  :: d_step { MAY_JOIN -> change(BIT(r), BESIDE(r, 2)) }
  :: d_step { MAY_JOIN -> change(BIT(r), BESIDE(r, 3)) }
  :: d_step { MAY_CHANGE && r == 0 && STAYING(LAST(me.log)) != 0 -> change(0, 0) }
#else
  :: d_step { MAY_JOIN -> change(BIT(r), 0) }
#endif
#ifdef NO_ONE_AT_A_TIME
  :: d_step { MAY_CHANGE && MEMBER && ((15 - SET(me.log)) & ELIGIBLE) != 0 ->
       set = BIT(r) | (15 - SET(me.log));
       change(set, 0)
     }
#endif

  :: d_step { MAY_DISCARD && DISCARD_ARRIVES && !it.blank && !WORKS ->
       assert(no_member_discarded);
       it.epoch = EPOCH(o);
       it.holder = NOBODY;
       it.blank = true;
       it.facts.standing = LOST;
       it.removal_mark = RANK(me.log);
#ifndef ROLLBACKS
       cut(it.log, 0);
#endif
       detach()
     }
  od
}

#ifdef STALE_REPLY
/* What a node told one more successor just before it lost its disk, and the promise with it. */
Log stale_log;
Reply stale;
byte stale_node = NOBODY;
#endif

#ifdef MARKS
#define OTHERS_HARM UNHARMED /* There are two restarts at most. */
#else
#define OTHERS_HARM \
  MAX(replica[(r + 1) % 4].harm, MAX(replica[(r + 2) % 4].harm, replica[(r + 3) % 4].harm))
#endif

/* By symmetry, the first restart need not be of these. */
#define LIKE_NODE_0 (r > 0 && HAS(FIRST_SET, r) && !(FOUNDERS && r == 2))

/* As in range.pml, but an old disk holds a prefix of the present log. */
proctype Node(byte r) {
  byte how, kept;
end:
  do
  :: atomic { restarts < RESTARTS && (restarts > 0 || !LIKE_NODE_0) ->
       if
#ifdef CLEAN_STOPS
       :: how = UNHARMED
#endif
#ifndef MARKS
       :: how = CRASHED
#endif
       :: OTHERS_HARM < ROLLED_BACK -> how = FORGOT
#ifdef ROLLBACKS
       :: OTHERS_HARM < FORGOT -> how = ROLLED_BACK
#endif
       fi;
       if
       :: how < FORGOT
       :: how >= FORGOT -> kept = NOTHING
       :: how == FORGOT && !it.blank || how == ROLLED_BACK && (!it.blank || it.removal_mark != 0) ->
          do
          :: kept < it.log.length -> kept++
          :: break
          od
       fi;
       d_step {
#ifdef MARKS
         how = (how == ROLLED_BACK && (kept == NOTHING -> 0 : kept) < it.marked -> FORGOT : how);
         /* A disk from after a noticed loss has a record of it. One from before is not modelled. */
         how = (how == ROLLED_BACK && it.harm == FORGOT -> FORGOT : how);
#endif
#ifdef FORMER_MEMBERS
         excused = (how == FORGOT && it.blank && it.removal_mark != 0);
#endif
         if
         :: how >= FORGOT ->
#ifdef STALE_REPLY
            if
            :: it.facts.standing == VOTER ->
               stale_node = r;
               answer(stale, it);
               for (i : 0 .. MAXLEN - 1) { stale_log.at[i] = it.log.at[i] }
               stale_log.length = it.log.length
            :: else
            fi;
#endif
            it.blank = (kept == NOTHING);
            cut(it.log, (it.blank -> 0 : kept));
            it.epoch = (it.blank -> 0 : EPOCH_OF(LAST(it.log)));
            it.removal_mark = 0
         :: else
         fi;
         restarts++;
         it.holder = NOBODY;
         it.harm = (excused -> it.harm : MAX(it.harm, how));
         start_node(it.facts, how, it.blank);
         how = 0; kept = 0
       }
     }

#if FOUNDERS
  /* The node applies the split at last. */
  :: d_step { it.blank && it.removal_mark == 0 ->
       it.blank = false;
       come_into_being(it.facts, true);
       it.epoch = MAX(it.epoch, EPOCH(0));
       it.holder = NOBODY
     }
#endif
  od
}

#define successor_adopts_all_promises (said[best].agrees == promised.length)

#define IN_USE(set) (ENDS_WITH(said[0].last, set) || ENDS_WITH(said[1].last, set) || \
                     ENDS_WITH(said[2].last, set) || ENDS_WITH(said[3].last, set))
#ifdef STALE_REPLY
#define STALE_CASES (stale_node == NOBODY -> 0 : 80)
#else
#define STALE_CASES 0
#endif

#define IF_UNDISTURBED(r) \
  (!said[r].blank && SAME_LAST_EPOCH(EPOCH_OF(said[r].last), EPOCH_OF(said[best].last)) && \
   PROMISED_NO_MORE(said[r].previous_promise, EPOCH_OF(said[r].last)) -> BIT(r) : 0)
#define UNDISTURBED (IF_UNDISTURBED(0) | IF_UNDISTURBED(1) | IF_UNDISTURBED(2) | IF_UNDISTURBED(3))

/* One more successor: whichever set it has in mind, what it may adopt holds all promises. */
proctype Probe() {
end:
  do
  :: d_step {
       for (i : 0 .. 3) { answer(said[i], replica[i]) }
       /* Each of 5 sets with each of 16 sets of nodes, and all that again with the stale reply. */
       trial = 0;
       do
       :: trial < 80 + STALE_CASES ->
#ifdef STALE_REPLY
          if
          :: trial == 80 && stale_node != NOBODY ->
             copy_facts(said[stale_node].facts, stale.facts);
             said[stale_node].blank = false;
             said[stale_node].last = stale.last;
             said[stale_node].rank = stale.rank;
             said[stale_node].previous_promise = stale.previous_promise;
             said[stale_node].removal_mark = stale.removal_mark;
             common_prefix(stale_log, promised);
             said[stale_node].agrees = j
          :: else
          fi;
#endif
          set = LESS(15, trial / 16 % 5);
          asked = trial % 16;
          if
          :: (asked & ~set) == 0 && SIZE(asked) >= 2 && IN_USE(set) ->
             consider();
             if
             :: basis != CLOSED && trial >= 80 -> voters = UNDISTURBED & voters
             :: else
             fi;
             assert(basis == CLOSED || trial >= 80 && RECHECKS(basis, QUORUM(voters, record)) ||
                    successor_adopts_all_promises)
          :: else
          fi;
          trial++
       :: else -> break
       od;
       skip
     }
  od
}

init {
  d_step {
    for (i : 0 .. 3) {
      if
      :: HAS(FIRST_SET, i) && !(FOUNDERS && i == 2) ->
         replica[i].epoch = EPOCH(0);
         replica[i].holder = 0;
         owner[0].counted = owner[0].counted | BIT(i)
      :: else -> replica[i].blank = true; replica[i].facts.standing = EMPTY
      fi
    }
    owner[0].has_range = true
  }
  atomic {
    for (i : 0 .. OWNERS - 1) {
      run Own(i); run Link(i, 0); run Link(i, 1); run Link(i, 2); run Link(i, 3)
    }
    run Node(0); run Node(1); run Node(2); run Node(3);
    run Probe()
  }
}
