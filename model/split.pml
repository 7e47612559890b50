/*
 * A split. The child is the range of range.pml: it begins as three placeholders, and every owner
 * acquires it by a take-over, at any time. A node that lacks the child is a placeholder of epoch 0.
 *
 * The parent is reduced to what takeover.pml shows of any range: a record that was appended is
 * either committed or dropped by a successor, and a successor adopts all that was committed.
 */

#define MAXLEN (OWNERS * (WRITES + 1))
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
bool parent_succeeded;
bool parent_starting;             /* its successor's commit point is still below the record */
bool parent_quarantined[3];
bool parent_past_split[3];        /* the replica has applied the record, or skipped it */
bool parent_lagged;               /* the one replica that the commit did without has skipped it */

#define ON_RESTART parent_quarantined[r] = true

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
  :: d_step { split_record == APPENDED && !parent_starting -> split_record = COMMITTED }

  /* A successor whose log lacks the record, and one whose log has it. */
  :: d_step { !parent_succeeded && split_record == APPENDED ->
       parent_succeeded = true;
       split_record = DROPPED;
       parent_serves_upper = true
     }
  :: d_step { !parent_succeeded && split_record != UNWRITTEN ->
       parent_succeeded = true;
       parent_starting = true;
#ifdef NO_ADOPTED_BOUNDS
       parent_serves_upper = true
#else
       parent_serves_upper = false
#endif
     }
  :: d_step { parent_starting -> parent_starting = false; split_record = COMMITTED }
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
#define MAY_CREATE it.placeholder
#endif

#define APPLIED_TO_COMMIT (parent_past_split[r] || split_record != COMMITTED)
#if defined(NO_APPLY_BEFORE_VOTE)
#define MAY_REJOIN true
#elif defined(NO_COMMIT_BEFORE_VOTE)
#define MAY_REJOIN (parent_starting || APPLIED_TO_COMMIT)
#else
#define MAY_REJOIN (!parent_starting && APPLIED_TO_COMMIT)
#endif

inline create_child() {
  it.placeholder = false;
  cut(it.log, 0);
#ifdef NO_INHERITED_QUARANTINE
  it.restarted = false;
#else
  it.restarted = parent_quarantined[r];
#endif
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

inline lose_child() {
  restart();
  it.lost = true;
  it.placeholder = true;
  it.epoch = 0;
  cut(it.log, 0)
}

#define A_PEER_IS_PAST (parent_past_split[(r + 1) % 3] || parent_past_split[(r + 2) % 3])

/* A replica that holds the record applies it before it imports anything. */
#ifdef NO_APPLY_BEFORE_IMPORT
#define LACKS_RECORD true
#else
#define LACKS_RECORD (it.lost || !parent_lagged)
#endif

proctype ParentReplica(byte r) {
end:
  do
  :: d_step { !parent_past_split[r] && MAY_APPLY ->
       parent_past_split[r] = true;
       if
       :: MAY_CREATE -> create_child()
       :: else
       fi; skip
     }

  /* Importing a checkpoint from past the record creates nothing. */
  :: d_step { !parent_past_split[r] && A_PEER_IS_PAST && LACKS_RECORD ->
       parent_past_split[r] = true;
       parent_lagged = parent_lagged || !it.lost
     }

  :: d_step { parent_quarantined[r] && MAY_REJOIN -> parent_quarantined[r] = false }

  /* Besides the losses of Crash: the parent's progress, the whole child, or both. */
  :: d_step { MAY_RESTART -> restart(); parent_past_split[r] = false }
  :: d_step { MAY_LOSE -> lose_child() }
  :: d_step { MAY_LOSE -> lose_child(); parent_past_split[r] = false }

#ifdef NO_PLACEHOLDER_QUARANTINE
  :: d_step { it.placeholder && it.epoch > 0 && it.restarted -> it.restarted = false }
#endif
  od
}

#define CHILD_SERVED (owner[0].phase == SERVING || owner[OWNERS - 1].phase == SERVING)
#define one_owner_per_key (!parent_serves_upper || !CHILD_SERVED)
#define HAS_UPPER_KEYS(r) (!replica[r].placeholder || !parent_past_split[r] && !replica[r].lost)
#define upper_keys_kept (HAS_UPPER_KEYS(0) || HAS_UPPER_KEYS(1) || HAS_UPPER_KEYS(2))
#define BEREFT(r) (replica[r].placeholder && parent_past_split[r])
#define at_most_one_bereft (BEREFT(0) + BEREFT(1) + BEREFT(2) <= 1)

proctype Watch() {
end:
  do
  :: d_step { !one_owner_per_key -> assert(one_owner_per_key) }
  :: d_step { !upper_keys_kept -> assert(upper_keys_kept) }
#ifdef ONE_PLACEHOLDER_AT_MOST
  :: d_step { !at_most_one_bereft -> assert(at_most_one_bereft) }
#endif
  od
}

init {
  d_step {
    for (i : 0 .. 2) { replica[i].placeholder = true; replica[i].restarted = true }
    skip
  }
  atomic {
    run_range();
    run ParentOwner();
    run ParentReplica(0); run ParentReplica(1); run ParentReplica(2);
    run Watch()
  }
}
