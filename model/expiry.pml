/* Deadlines and readers across ranges, beside one transaction across groups. Its faults and commits
 * are in transactions.pml.
 *
 * Three keys share one deadline: a key and its twin in a group of the part, and one at the home. The
 * transaction reads the first and the last. The clocks are right, but are read at different times. A
 * key is gone once its range has logged the deadline.
 *
 * A reader stops the part's time, and perhaps the home's. It then drains the part's locks and
 * freezes. Its stop has no time limit here, so whatever needs that limit shows as a deadlock.
 * A writer meets the twin meanwhile.
 *
 * The model asserts:
 *   1. The reader and the transaction each see all their keys alive, or none.
 *   2. A vote shows no key alive that had expired when the transaction began. A watch needs that.
 *   3. All three end.
 *
 * Each variant removes one rule, and must fail:
 *   HOME_ERASES    the home delivers an erasure of a key that has expired, in place of the time
 *   BELIEVES_VOTE  the home takes a key for alive whose deadline has passed since the vote
 *   NO_PART_TIME   the part votes without logging its time
 *   FINISH_WAITS   a Finish with a time waits for the stop
 *   WAIT_IN_QUEUE  a write waits for the stop in its group's queue, ahead of the Finish
 */

#define PART 0
#define HOME 1

bit has_passed;           /* By the clocks. */
bit logged[2], stopped[2]; /* The deadline, and a time before it. */
bit is_erased, is_locked, is_drained, queue_stands;
byte ended_count;

mtype = { IDLE, VOTED, RELEASED, DECIDED, CLOSED };
mtype stage = IDLE;
bit vote_is_alive, has_expired; /* Since the vote, as the home finds. */

#define MAY_LOG(range) (logged[range] || !stopped[range])
#define KEY_IS_ALIVE (!logged[PART] && !is_erased)

#ifdef NO_PART_TIME
#define PART_LOGS(seen) false
#else
#define PART_LOGS(seen) seen
#endif
#ifdef FINISH_WAITS
#define MAY_CLOSE (!has_expired || MAY_LOG(PART))
#else
#define MAY_CLOSE true
#endif

active proctype Clocks() {
end:
  has_passed = 1
}

active proctype Transaction() {
  bit seen; /* What the clocks last showed to this step. */
  bit is_fresh, began_late;
  began_late = has_passed;
  do
  /* The part reads its clocks, logs its time, and votes. */
  :: d_step { stage == IDLE && !is_fresh -> seen = has_passed; is_fresh = 1 }
  :: d_step {
       stage == IDLE && is_fresh && !is_drained && !queue_stands &&
       (!PART_LOGS(seen) || MAY_LOG(PART)) ->
       logged[PART] = logged[PART] || PART_LOGS(seen);
       assert(!began_late || !KEY_IS_ALIVE);
       vote_is_alive = KEY_IS_ALIVE; is_locked = 1; stage = VOTED; is_fresh = 0
     }
  /* The home reads its clocks after the vote. */
  :: d_step { stage == VOTED && !is_fresh -> seen = has_passed; is_fresh = 1 }
  :: d_step { stage == VOTED && is_drained -> stage = RELEASED; is_fresh = 0 }
  :: d_step {
       stage == VOTED && is_fresh && (!seen || MAY_LOG(HOME)) ->
       logged[HOME] = logged[HOME] || seen;
#ifndef BELIEVES_VOTE
       has_expired = seen && vote_is_alive;
#endif
       assert((vote_is_alive && !has_expired) == !logged[HOME]);
       stage = DECIDED
     }
  /* The Finish goes through the group's queue. */
  :: d_step { stage == RELEASED && !queue_stands -> is_locked = 0; stage = IDLE }
  :: d_step {
       stage == DECIDED && !queue_stands && MAY_CLOSE ->
#ifdef HOME_ERASES
       is_erased = has_expired;
#else
       logged[PART] = logged[PART] || has_expired;
#endif
       is_locked = 0; stage = CLOSED
     }
  :: stage == CLOSED -> break
  od;
  ended_count++
}

active proctype Writer() {
  has_passed;
#ifdef WAIT_IN_QUEUE
  queue_stands = 1;
#endif
  d_step { MAY_LOG(PART) -> logged[PART] = 1; queue_stands = 0; ended_count++ }
}

active proctype Reader() {
  stopped[PART] = 1;
  if
  :: stopped[HOME] = 1
  :: skip
  fi;
  is_drained = 1;
  d_step {
    !is_locked ->
    assert(KEY_IS_ALIVE == !logged[PART]);
    stopped[PART] = 0; stopped[HOME] = 0; is_drained = 0; ended_count++
  }
}

init {
  timeout;
  assert(ended_count == 3)
}
