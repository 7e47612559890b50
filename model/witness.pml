/*
 * Witnesses in the pool, through changes of witness, a swap, a split and a seal.
 * journal/witness-design.md has its rules, by the numbers used here.
 *
 * Nodes 0 to 2 are the first members, 3 and 4 the first witnesses, and 5 is spare. A record is the
 * state from there on. There are no values: every committed record must survive.
 *
 * It builds on what takeover.pml shows. A take-over is one step, and so is a call with its reply.
 * A member that went back counts again only for an owner that has fenced it since. Two nodes in all
 * may go back or lose their notes. Those faults that have not happened are not played out: Probe
 * asserts that each log that lacks a committed record is refuted by more nodes than can still fail.
 *
 * The script `run` defines how many records the FIRST owner appends, and the SECOND after its start
 * record. Without SECOND there is one owner. Each may append writes, and:
 *   CHANGES  add, retire and strike witnesses
 *   SWAP     swap member 2 for that node
 *   ENDS     split or seal. The model follows the upper keys into the child, and has one owner.
 * FAULTS lets faults precede the second owner. MARKS lets etcd commit too. ZONES keeps the
 * owner's rule, and asserts that a witness counts whichever zone is away.
 */

#ifdef SECOND
#define OWNERS 2
#define MAXLEN (FIRST + SECOND + 2)
#else
#define OWNERS 1
#define SECOND 0
#define MAXLEN (FIRST + 1)
#endif

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) + HAS(s, 5))
#define STAYERS 3
#define OUTSIDERS 56
#define ZONE(z) (9 << (z))
/* In a swap the two that stay have two votes each. */
#define QUORUM(s, of) (COUNT(of) == 4 -> COUNT((s) & (of)) + COUNT((s) & STAYERS) >= 4 : COUNT((s) & (of)) >= 2)
#define RANK(o, n) ((o) * 16 + (n))
#define EPOCH(o) ((o) + 1)

typedef Record {
  byte members;
  byte serving;  /* witnesses that may count */
  byte named;    /* those and the retired ones: a take-over asks them all */
  bit range;     /* 1 in the child */
  bit sealed
}

typedef Owner {
  Record log[MAXLEN + 1];  /* from position 1 */
  byte length;             /* 0 before its take-over */
  byte start;
  byte commit;
  byte changed;            /* position of its last record that is no write */
  byte appended;
  byte holds[6]            /* what each member has acknowledged */
}

typedef Node {
  byte rank;               /* of its copy; 0 if it has none */
  byte promise;
  byte mark;               /* the rank that etcd's mark covers */
  byte note[2]             /* by range */
}

Owner owner[OWNERS];
Node node[6];
byte harmed;
byte buried;  /* the copies of a joined range that have given way to a removal mark */
byte fenced;  /* the witnesses that refuse the first owner */
byte met;     /* those that it counts in their present run */

hidden byte i, j, n, set, third, count, stays_open, stale_logs_are_refuted;

#define me owner[o]
#define last me.log[me.length]
#define RANGE me.log[me.commit].range
#define TAKEN (OWNERS == 2 && owner[OWNERS - 1].length > 0)
/* Faults only stop the first owner, so they may as well come just before the take-over. */
#define RUNS (me.length > 0 && (harmed == 0 || TAKEN))
#define SETTLED (me.commit >= me.changed)
#define SET_OF(test) (test(0) | test(1) << 1 | test(2) << 2 | test(3) << 3 | test(4) << 4 | test(5) << 5)
#define OURS(r) (node[r].promise == EPOCH(o))
#define HOLDS(r) (me.holds[r] >= n)
#define MARKED(r) (node[r].mark >= RANK(o, n))

/* Rule 6: the members that count as a third copy. A successor cannot tell how a swap was about to end,
   so it needs all four. */
inline known_members() {
  third = last.members & me.log[me.commit].members;
#ifdef NO_DOUBT_LEAVER
  third = (COUNT(last.members) == 4 && me.commit < me.start -> 7 : third)
#else
  third = (COUNT(last.members) == 4 && me.commit < me.start -> last.members : third)
#endif
}
#define COPIES_NEEDED (me.commit < me.start && COUNT(third) == 4 -> 4 : 3)

/* Rule 2: a witness counts if every record from the commit point on has it serving. */
inline counted_witnesses() {
  third = OUTSIDERS;
#ifdef NO_COMMIT_BEFORE_COUNT
  third = last.serving;
#elif defined(NO_STOP_AT_RETIRE)
  third = me.log[me.commit].named;
#else
  for (j : me.commit .. me.length) { third = third & me.log[j].serving }
#endif
  skip
}

/* Sets n to the most that a quorum among those nodes holds. */
inline on_quorum(among) {
  n = me.length;
  do
  :: n > 0 -> set = SET_OF(HOLDS) & (among); if :: QUORUM(set, last.members) -> break :: else -> n-- fi
  :: else -> break
  od; skip
}

inline commit_to(position) {
  me.commit = (position > me.commit && position >= me.start -> position : me.commit)
}

inline append(is_change) {
  me.log[me.length + 1].members = last.members;
  me.log[me.length + 1].serving = last.serving;
  me.log[me.length + 1].named = last.named;
  me.log[me.length + 1].range = last.range;
  me.length++;
  me.appended++;
  me.changed = (is_change -> me.length : me.changed)
}

#ifdef NO_COMMIT_BEFORE_CHILD
#define NOTED_RANGE last.range
#else
#define NOTED_RANGE RANGE
#endif
#define MAY_APPEND (RUNS && me.appended < (o == 0 -> FIRST : SECOND + 1) && !last.sealed && last.range == NOTED_RANGE)
#define MAY_CHANGE (MAY_APPEND && SETTLED)

proctype Own(byte o) {
end:
  do
  :: d_step { MAY_APPEND -> append(false) }

#ifdef CHANGES
  :: d_step { MAY_CHANGE && last.serving != last.named -> append(true); last.named = last.serving }
#endif

#ifdef SWAP
  :: d_step { MAY_CHANGE && last.members == 7 -> append(true); last.members = 7 | BIT(SWAP) }

  /* As today, a quorum has marks for the set of four before a member leaves. */
  :: d_step { MAY_CHANGE && COUNT(last.members) == 4 ->
       n = me.changed;
       set = SET_OF(MARKED);
       if :: QUORUM(set, last.members) -> append(true); last.members = STAYERS | BIT(SWAP) :: else fi; skip
     }
#endif

#ifdef ENDS
  :: d_step { MAY_CHANGE && last.range == 0 ->
       append(true);
       last.range = 1;
#ifdef NO_INHERIT
       last.named = 0;
#endif
       skip
     }

  :: d_step { MAY_CHANGE -> append(true); last.sealed = true }
#endif

#if defined(MARKS) || defined(SWAP)
  :: d_step { RUNS ->
       on_quorum(SET_OF(OURS));
#ifdef MARKS
       count = n > me.commit || n >= me.changed && COUNT(last.members) == 4;
#else
       count = SETTLED && n == me.commit && COUNT(last.members) == 4;
#endif
       if
       :: count && n >= me.start ->
          for (i : 0 .. 5) { node[i].mark = (HAS(set, i) -> RANK(o, n) : node[i].mark) }
          commit_to(n)
       :: else
       fi; skip
     }
#endif
  od
}

proctype Copy(byte o; byte r) {
end:
  do
  :: d_step { RUNS && HAS(last.members, r) && me.holds[r] < me.length &&
              (OURS(r) || node[r].promise < EPOCH(o) && !HAS(harmed, r)) ->
       node[r].promise = EPOCH(o);
       node[r].rank = RANK(o, me.length);
       me.holds[r] = me.length;
       known_members();
       on_quorum(63);
       do
       :: n > me.commit -> set = SET_OF(HOLDS) & third; if :: COUNT(set) >= COPIES_NEEDED -> break :: else -> n-- fi
       :: else -> break
       od;
       commit_to(n)
     }

#ifdef SWAP
  :: d_step { RUNS && SETTLED && r == 2 && !HAS(last.members, r) && node[r].promise <= EPOCH(o) ->
       node[r].rank = 0
     }
#endif

#ifdef ENDS
  /* A real newcomer has a copy before it is added. */
#define HAS_COPY(r) (node[r].rank > 0)
  :: d_step { SETTLED && last.sealed && (SET_OF(HAS_COPY) & last.members) == last.members ->
       buried = (HAS_COPY(r) -> buried | BIT(r) : buried)
     }
#endif
  od
}

/* Nobody deposes the last owner, so it may as well meet a witness when it sends the note. */
#define MET (o == OWNERS - 1 || HAS(met, w))

proctype Witness(byte o; byte w) {
end:
  do
  /* Rule 3: it may have forgotten a promise, so a quorum confirms the owner once it has met it. */
  :: d_step { RUNS && HAS(last.serving, w) && !MET ->
       set = SET_OF(OURS);
#ifdef NO_CONFIRM
       set = 63;
#endif
       met = (QUORUM(set, last.members) -> met | BIT(w) : met)
     }

  /* A restart is no fault, and keeps the notes. It matters only once there is a promise to forget. */
  :: d_step { o == 0 && HAS(fenced, w) -> fenced = fenced & ~BIT(w); met = met & ~BIT(w) }

  /* Rule 1. A note that would commit nothing could only help to refute logs, so none is sent. */
  :: d_step { RUNS && MET && (o == OWNERS - 1 || !HAS(fenced, w)) ->
       counted_witnesses();
#ifdef NO_THREE_NODES
       on_quorum(63);
#else
       on_quorum(63 & ~BIT(w));
#endif
       if
       :: HAS(third, w) && n > me.commit && n >= me.start ->
          node[w].note[NOTED_RANGE] =
              (node[w].note[NOTED_RANGE] > RANK(o, n) -> node[w].note[NOTED_RANGE] : RANK(o, n));
          me.commit = n
       :: else
       fi; skip
     }

  /* Rule 5: a note is freed once every member that any copy names has come as far. */
  :: d_step { o == 0 && node[w].note[0] + node[w].note[1] > 0 ->
       third = 0;
       for (i : 0 .. 5) {
#define copy owner[node[i].rank / 16].log[node[i].rank % 16]
#ifdef NO_KEEP_UNNAMED_NOTES
         third = (node[i].rank > 0 && !HAS(buried, i) && HAS(copy.named, w) -> 63 : third)
#else
         third = (node[i].rank > 0 && !HAS(buried, i) -> third | copy.members : third)
#endif
       }
       for (j : 0 .. 1) {
#define BEHIND(r) (node[r].rank < node[w].note[j] || HAS(buried, r))
         set = SET_OF(BEHIND) & third;
#ifdef NO_EVERY_MEMBER
         set = (COUNT(third & ~set) >= 3 -> 0 : set);
#endif
#ifdef NO_KEEP_ENDED_NOTES
         set = (SETTLED && last.sealed -> 0 : set);
#endif
         node[w].note[j] = (set == 0 -> 0 : node[w].note[j])
       }
       skip
     }
  od
}

#ifdef CHANGES
#if defined(ZONES) && !defined(NO_ADD_FIRST)
#define MAY_RETIRE (COUNT(last.serving & wanted) >= 2)
#else
#define MAY_RETIRE true
#endif
#define MISSING (wanted & ~last.members & ~last.serving)

proctype Want(byte o; byte wanted) {
end:
  do
  :: d_step { MAY_CHANGE && MISSING != 0 ->
       append(true);
       last.named = last.named | MISSING;
       last.serving = last.serving | MISSING
     }

  :: d_step { MAY_CHANGE && (last.serving & ~wanted) != 0 && MAY_RETIRE ->
       append(true);
#ifdef NO_ASK_RETIRED
       last.named = last.named & wanted;
#endif
       last.serving = last.serving & wanted
     }
  od
}
#endif

#ifdef FAULTS
#define MAY_FAIL(r) (!HAS(harmed, r) && COUNT(harmed) < 2)

proctype Fail(byte r) {
end:
  do
  :: d_step { !TAKEN && (MAY_FAIL(r) || HAS(harmed, r)) && node[r].rank > 1 ->
       harmed = harmed | BIT(r);
       node[r].rank--;
       node[r].promise = 0
     }
  :: d_step { MAY_FAIL(r) && HAS(OUTSIDERS, r) && node[r].note[0] > 0 ->
       harmed = harmed | BIT(r);
       node[r].note[0] = 0;
       fenced = fenced & ~BIT(r);
       met = met & ~BIT(r)
     }
  od
}
#endif

#if OWNERS == 2
#define found owner[0].log[node[best].rank]
#define VOTES(r) (node[r].rank > 0 && !HAS(harmed, r))
#define AHEAD(r) (node[r].rank > node[best].rank)
#define NOTICED(r) (node[r].mark > node[r].rank)
#define NOTED_MORE(r) (node[r].note[0] > node[best].rank)

inline adopt(basis) {
  for (i : 0 .. 5) { node[i].promise = (HAS(basis, i) -> EPOCH(o) : node[i].promise) }
  for (i : 1 .. node[best].rank) {
    me.log[i].members = owner[0].log[i].members;
    me.log[i].serving = owner[0].log[i].serving;
    me.log[i].named = owner[0].log[i].named
  }
  me.length = node[best].rank;
  /* The more it knows to be committed, the more it counts. */
  me.commit = (owner[0].commit < me.length -> owner[0].commit : me.length);
  append(true);
  me.start = me.length
}

/* Adopts the log of `best`. A majority of voters may do without `absent`. */
proctype Take(byte o; byte best; byte absent) {
end:
  do
  :: d_step { !TAKEN && node[best].rank > 0 && best != absent ->
       set = SET_OF(VOTES) & ~SET_OF(AHEAD) & found.members & ~BIT(absent);
       if :: HAS(set, best) && QUORUM(set, found.members) -> adopt(set) :: else fi; skip
     }

  /* Rule 4: any other basis fences all named witnesses, and adopts no log below a note. */
  :: d_step { !TAKEN && node[best].rank > 0 && best == absent && harmed != 0 ->
       set = SET_OF(NOTICED) & found.members;
       third = SET_OF(AHEAD) & found.members | SET_OF(NOTED_MORE) & found.named;
       if
       :: COUNT(set) < 2 && third == 0 && HAS(found.members, best) ->
#ifndef NO_FENCE_OF_WITNESS
          fenced = found.named;
#endif
          adopt(found.members)
       :: else
       fi; skip
     }
  od
}
#endif

#define old owner[i].log[n]
#define COPY_REFUTES(r) (node[r].rank > RANK(i, n) || HAS(buried, r))
#define NOTE_REFUTES(r) (node[r].note[old.range] > RANK(i, n))
#define MARK_REFUTES(r) (node[r].mark > RANK(i, n))
#define SECOND_COMMITS (TAKEN && owner[OWNERS - 1].commit >= owner[OWNERS - 1].start)

proctype Probe() {
end:
  do
  :: d_step {
       assert(!TAKEN || owner[0].commit < owner[OWNERS - 1].start);
       for (i : 0 .. OWNERS - 1) {
         for (n : owner[i].start .. owner[i].length) {
           if
           :: n > 0 && (n < owner[i].commit || i == 0 && SECOND_COMMITS) ->
              third = SET_OF(NOTE_REFUTES) & old.named;
#ifdef NO_ASK_BOTH
              third = third & ~BIT(4);
#endif
              third = third | SET_OF(COPY_REFUTES) & old.members | harmed;
              set = SET_OF(MARK_REFUTES) & old.members;
              stale_logs_are_refuted = COUNT(third) >= 3 || COUNT(set) >= 2;
              assert(stale_logs_are_refuted)
           :: else
           fi
         }
       }
       skip
     }
  od
}

#ifdef ZONES
proctype Zones(byte o) {
end:
  do
  :: d_step { me.length > 0 ->
       counted_witnesses();
       stays_open = (third & ~ZONE(0)) != 0 && (third & ~ZONE(1)) != 0 && (third & ~ZONE(2)) != 0;
       assert(stays_open)
     }
  od
}
#endif

#ifdef NO_SECOND_WITNESS
#define FIRST_WITNESSES 8
#else
#define FIRST_WITNESSES 24
#endif

init {
  byte o, r, absent;
  atomic {
    me.length = 1; me.start = 1; me.commit = 1; me.changed = 1;
    last.members = 7; last.serving = FIRST_WITNESSES; last.named = FIRST_WITNESSES;
    for (r : 0 .. 2) { node[r].rank = 1; node[r].promise = 1; me.holds[r] = 1 }
    met = FIRST_WITNESSES;
    for (o : 0 .. OWNERS - 1) {
      run Own(o);
      for (r : 0 .. 2) { run Copy(o, r); run Witness(o, r + 3) }
#ifdef CHANGES
      for (r : 0 .. 7) { run Want(o, r << 3) }
#endif
#ifdef SWAP
      run Copy(o, SWAP);
#endif
#ifdef ZONES
      run Zones(o);
#endif
    }
#if OWNERS == 2
    for (r : 0 .. 2) { for (absent : 0 .. 2) { run Take(1, r, absent) } }
#ifdef SWAP
    for (r : 0 .. 2) { run Take(1, r, SWAP); run Take(1, SWAP, r) }
    run Take(1, SWAP, SWAP);
#endif
#endif
#ifdef FAULTS
    for (r : 0 .. 5) { run Fail(r) }
#endif
    run Probe()
  }
}
