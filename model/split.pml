/*
 * A split. The child is the range of range.pml: its founders are the three nodes, none of which
 * holds it yet, and every owner acquires it by a take-over, at any time.
 *
 * The parent is reduced to what takeover.pml shows of any range: a record that was appended is
 * either committed or dropped by a successor, and a successor adopts all that was committed.
 * With PARENT_IMPORTS a replica may skip the record, which matters only to whether any has the keys.
 */

#define MAXLEN (OWNERS * (WRITES + 1) + RESTARTS + 1)
#define FOUNDERS 1
#define FIRST_EPOCH 2   /* the parent's, when the split record was written */

#ifdef OLD_HINT         /* owner 0 has heard only of an epoch from before the split */
#define EPOCH(o) ((o) == 0 -> 1 : (o) + 2)
#else
#define EPOCH(o) ((o) + 3)
#endif

#define UNWRITTEN 0
#define APPENDED 1
#define COMMITTED 2
#define DROPPED 3

byte split_record;
bool parent_serves_upper = true;  /* its owner accepts new reads and writes of the upper keys */
bool parent_past_split[3];        /* the replica has applied the record, or skipped it */
bool parent_lagged;               /* the one replica that the commit did without has skipped it */

#ifdef PARENT_IMPORTS
bool overwhelmed;                 /* two copies have been lost at one time */
#define ON_LOSS parent_past_split[r] = false; overwhelmed = overwhelmed || OTHERS_HARM >= FORGOT
#endif

#include "range.pml"

proctype ParentOwner() {
end:
  do
  :: d_step { split_record == UNWRITTEN ->
       split_record = APPENDED;
#ifndef NO_STOP_AT_SPLIT
       parent_serves_upper = false
#endif
     }
  :: d_step { split_record == APPENDED -> split_record = COMMITTED }

  /* A successor whose log lacks the record, and one whose log has it. */
  :: d_step { split_record == APPENDED -> split_record = DROPPED; parent_serves_upper = true }
  :: d_step { split_record == APPENDED || split_record == COMMITTED ->
#ifdef NO_ADOPTED_BOUNDS
       parent_serves_upper = true
#else
       parent_serves_upper = false
#endif
     }
  od
}

#ifdef NO_COMMIT_BEFORE_CHILD
#define MAY_APPLY (split_record == APPENDED || split_record == COMMITTED)
#else
#define MAY_APPLY (split_record == COMMITTED)
#endif

#ifdef NO_LEAVE_ALONE
#define MAY_CREATE true
#else
#define MAY_CREATE it.blank
#endif

inline create_child() {
  it.blank = false;
  cut(it.log, 0);
  come_into_being(it.facts, true);
#if defined(NO_KEEP_HIGHER_EPOCH)
  it.epoch = FIRST_EPOCH;
#elif !defined(NO_INHERITED_EPOCH)
  it.epoch = (it.epoch > FIRST_EPOCH -> it.epoch : FIRST_EPOCH);
#endif
#ifndef NO_REVOKE_ON_FILL
  it.handles = 0;
#endif
  skip
}

#define A_PEER_IS_PAST (parent_past_split[(r + 1) % 3] || parent_past_split[(r + 2) % 3])

/* A replica that holds the record applies it before it imports anything. */
#ifdef NO_APPLY_BEFORE_IMPORT
#define LACKS_RECORD true
#else
#define LACKS_RECORD (it.harm >= FORGOT || !parent_lagged)
#endif

proctype ParentReplica(byte r) {
end:
  do
  :: d_step { !parent_past_split[r] && MAY_APPLY ->
#ifdef PARENT_IMPORTS
       parent_past_split[r] = true;
#endif
       if
       :: MAY_CREATE -> create_child()
       :: else
       fi; skip
     }

#ifdef PARENT_IMPORTS
  /* Importing a checkpoint from past the record creates nothing. */
  :: d_step { !parent_past_split[r] && A_PEER_IS_PAST && LACKS_RECORD ->
       parent_past_split[r] = true;
       parent_lagged = parent_lagged || it.harm < FORGOT
     }
#endif
  od
}

#define CHILD_SERVED (owner[0].phase == SERVING || owner[OWNERS - 1].phase == SERVING)
#define one_owner_per_key (!parent_serves_upper || !CHILD_SERVED)
#define HAS_UPPER_KEYS(r) (!replica[r].blank || !parent_past_split[r] && replica[r].harm < FORGOT)
#define upper_keys_kept (overwhelmed || HAS_UPPER_KEYS(0) || HAS_UPPER_KEYS(1) || HAS_UPPER_KEYS(2))

proctype Watch() {
end:
  do
  :: d_step { !one_owner_per_key -> assert(one_owner_per_key) }
#ifdef PARENT_IMPORTS
  :: d_step { !upper_keys_kept -> assert(upper_keys_kept) }
#endif
  od
}

init {
  d_step {
    for (i : 0 .. 2) { replica[i].blank = true; replica[i].facts.standing = EMPTY }
    skip
  }
  atomic {
    run_range();
    run ParentOwner();
    run ParentReplica(0); run ParentReplica(1); run ParentReplica(2);
    run Watch()
  }
}
