/* A range that owner 0 serves from the start. Each other owner tries one take-over. */

#define MAXLEN (OWNERS * (WRITES + 1) - 1)
#define FIRST_EPOCH 1

#ifdef SAME_EPOCH       /* the successors race for one epoch number */
#define EPOCH(o) ((o) == 0 -> 1 : 2)
#else
#define EPOCH(o) ((o) + 1)
#endif

#include "range.pml"

init {
  d_step {
    for (i : 0 .. 2) { replica[i].epoch = FIRST_EPOCH; replica[i].handles = BIT(0) }
    owner[0].phase = SERVING;
    owner[0].voters = ALL;
    owner[0].aligned = ALL
  }
  atomic { run_range() }
}
