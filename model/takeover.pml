/*
 * A range that owner 0 serves from the start. Each other owner tries one take-over.
 * With VACANT, the first owner has gone, and all of them try one.
 */

#define MAXLEN (OWNERS * (WRITES + 1) + RESTARTS)
#define FIRST_EPOCH 1
#define FOUNDERS 0

#ifdef VACANT
#define SUCCESSOR(o) ((o) + 1)
#else
#define SUCCESSOR(o) (o)
#endif

#ifdef SAME_EPOCH       /* the successors race for one epoch number */
#define EPOCH(o) (SUCCESSOR(o) == 0 -> 1 : 2)
#else
#define EPOCH(o) (SUCCESSOR(o) + 1)
#endif

#include "range.pml"

init {
  d_step {
    for (i : 0 .. 2) { replica[i].epoch = FIRST_EPOCH }
#ifndef VACANT
    for (i : 0 .. 2) { replica[i].handles = BIT(0) }
    owner[0].phase = SERVING;
    owner[0].counted = ALL;
    owner[0].aligned = ALL;
#endif
    skip
  }
  atomic { run_range() }
}
