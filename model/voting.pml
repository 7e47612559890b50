/*
 * The voting rule, which range.pml and reconfigure.pml share: what a node knows of itself, how its
 * reply is judged against a log, and which replies are a basis for a take-over.
 *
 * BootIds are counted here, not drawn. The founders name boot id 0 and the first disk id of
 * each node: a restart that the parent's log had recorded before the split leaves no trace.
 */

#define BIT(r) (1 << (r))
#define HAS(set, r) (((set) & BIT(r)) != 0)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define MAJORITY(part, set) (2 * SIZE((part) & (set)) > SIZE(set))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* Standings. LOST is a forgetful copy, or no copy and a removal mark or a mark of loss. */
#define VOTER 0
#define RESTARTED 1
#define LOST 2
#define EMPTY 3

/* How a node came to start again. It cannot tell CRASHED from ROLLED_BACK. */
#define UNHARMED 0
#define CRASHED 1
#define FORGOT 2
#define ROLLED_BACK 3

#define CLOSED 0
#define MAJORITY_OF_VOTERS 1
#define ALL_MEMBERS 2

typedef Facts {
  byte standing;
  byte boot_id;
  byte resumed_from;    /* it has run without a break since this boot id */
  bool new_disk_id         /* its disk id is not the one that the founders name */
}

inline copy_facts(target, source) {
  target.standing = source.standing;
  target.boot_id = source.boot_id;
  target.resumed_from = source.resumed_from;
  target.new_disk_id = source.new_disk_id
}

inline clear_facts(node) {
  node.standing = 0; node.boot_id = 0; node.resumed_from = 0; node.new_disk_id = false
}

#if defined(NO_RESUME)
#define RESUMES(how) false
#elif defined(NO_ONE_USE_TOKEN)
#define RESUMES(how) (how == UNHARMED || how == ROLLED_BACK)
#else
#define RESUMES(how) (how == UNHARMED)
#endif

inline start_node(node, how, holds_nothing) {
  node.boot_id++;
  if
  :: RESUMES(how) ->
#ifdef NO_EARLIER_BOOT_IDS
     node.resumed_from = node.boot_id;
#endif
     skip
  :: else ->
     node.resumed_from = node.boot_id;
     node.standing = (node.standing == VOTER -> RESTARTED : node.standing)
  fi;
  if
  :: how == FORGOT ->
#ifndef NO_NEW_DISK_ID
     node.new_disk_id = FOUNDERS;
#endif
#ifdef NO_MARK_OF_LOSS
     node.standing = (holds_nothing -> EMPTY : RESTARTED)
#else
     node.standing = (holds_nothing -> EMPTY : LOST)
#endif
  :: how == ROLLED_BACK ->
     node.new_disk_id = false;
     node.standing = (holds_nothing -> EMPTY : (RESUMES(how) -> VOTER : RESTARTED))
  :: else
  fi; skip
}

#define CONTINUES(facts, named) (facts.resumed_from <= (named) && (named) <= facts.boot_id)

#ifdef NO_VOID_REPLIES
#define OF_VOTER(facts, named) VOTER
#else
#define OF_VOTER(facts, named) (CONTINUES(facts, named) -> VOTER : RESTARTED)
#endif

#if defined(NO_EMPTY_VOTER)
#define OF_NEVER_HAD(facts) RESTARTED
#elif defined(NO_FOUNDING_BOOT_ID)
#define OF_NEVER_HAD(facts) VOTER
#else
#define OF_NEVER_HAD(facts) (CONTINUES(facts, 0) -> VOTER : RESTARTED)
#endif

#ifdef NO_NEVER_HAD
#define OF_ABSENCE(facts, founded) (founded && CONTINUES(facts, 0) -> VOTER : LOST)
#else
#define OF_ABSENCE(facts, founded) (founded && !facts.new_disk_id -> OF_NEVER_HAD(facts) : LOST)
#endif

/* The log names boot id `named` for this node, and has founders if `founded`. */
#define JUDGE(facts, named, founded) \
  (facts.standing == VOTER -> OF_VOTER(facts, named) : \
   (facts.standing == EMPTY -> OF_ABSENCE(facts, founded) : facts.standing))

/* A copy is made, by a split or an import, from a state that has founders if `founded`. */
inline come_into_being(node, founded) {
#if defined(NO_STANDING_OF_ABSENCE)
  node.standing = (node.resumed_from == 0 -> VOTER : RESTARTED)
#elif defined(NO_VOTE_AFTER_IMPORT)
  node.standing = LOST
#else
  node.standing = (node.standing == EMPTY -> OF_ABSENCE(node, founded) : node.standing)
#endif
}

#ifdef NO_LOSS_LIMIT
#define LOST_MAX 2
#else
#define LOST_MAX 1
#endif

#ifdef NO_DECLARED_LOST
#define ACCOUNTED_FOR(heard, set) (((heard) & (set)) == (set))
#else
#define ACCOUNTED_FOR(heard, set) true
#endif

/* `lost` counts the members that were judged so, and the silent ones, as if declared lost. */
#define DECIDE(quorum_votes, lost, heard, set) \
  (quorum_votes -> MAJORITY_OF_VOTERS : \
   (ACCOUNTED_FOR(heard, set) && lost <= LOST_MAX -> ALL_MEMBERS : CLOSED))

/*
 * A take-over checks that all tickets of its basis still work, unless a majority of voters is
 * undisturbed: each has a log that ends in the adopted log's epoch, and had promised no later one.
 */
#ifdef NO_RECHECK
#define RECHECKS(basis, quorum_undisturbed) false
#else
#define RECHECKS(basis, quorum_undisturbed) (basis == ALL_MEMBERS || !quorum_undisturbed)
#endif

#ifdef NO_PREVIOUS_PROMISE
#define PROMISED_NO_MORE(promised, logged) true
#else
#define PROMISED_NO_MORE(promised, logged) ((promised) == (logged))
#endif

#ifdef NO_SAME_LAST_EPOCH
#define SAME_LAST_EPOCH(one, two) true
#else
#define SAME_LAST_EPOCH(one, two) ((one) == (two))
#endif
