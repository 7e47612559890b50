# Modelling the voting rule

The rule that decides a take-over from lives and incarnations was modelled while it was being written. The earlier models
had no forgetful copy, no `complete` record and a budget of one loss. So they could not see the fault in which a range that was
split off reopened with writes missing. [docs/testing.md](../docs/testing.md#the-models) says what the models hold now.

Times are from a 32-core machine that other work kept at a load of 40 to 120. A, B, C and D are memory nodes.

## Counterexamples to the design

### Without the second round trip, a write is lost

The first design spared a majority of voters the second round trip. A reply from an incarnation that has since rejoined would be
void, because the identity record that let it rejoin is in the other replies. That is false when the record committed on the
word of the node itself. It was found by reading, and Spin confirms it with two successors and two restarts:

1. X, in epoch 3, fences A. Its fence of B is delayed.
2. A loses its disk, and with it that promise. C merely crashes.
3. Y, in epoch 2, takes over from all three. It commits its start, the identity records and a write on A and C, while B lags.
4. X's fence reaches B, whose log still names A's first incarnation. X has two voters, and adopts a log without the write.

| Option | Spin | Why not, or why |
| --- | --- | --- |
| One round trip, as designed | Fails after 267,192 states | |
| One round trip, and Y's first commit must also be on each voter of its basis | Passes, 15.7 million states | One slow or full voter would hold up the start. |
| The second round trip for every basis | Passes, 21.7 million states with clean stops too | Chosen. It is what Weir did before. |

Release 0.2 got that round trip back by [a fourth option](short-take-over.md#the-recheck). Until then the second stayed in the models as `ONE_ROUND_TRIP`, last in 4430b2b. It needs four things, and Spin
loses a committed record without each: the voters' hold on the start (`NO_WITNESSES`), void replies (`NO_VOID_REPLIES`), the second round trip
when the basis is all members (`NO_RECHECK`), and the next rule.

### With one round trip, an empty voter's reply must be void too

The design judged a node that holds nothing by the founders alone. Its old reply then stayed a vote after the node had lost its
disk and rejoined under the old owner, and two owners committed different records. The first sign was a log that outgrew the model's bound, since the owner recorded the older
identity again. In the variant, the latest identity must name one of an empty voter's incarnations as well (`NO_VOID_EMPTY_REPLIES`).
With the second round trip this cannot happen.

### The search may excuse the one node that knows

1. A range moves from ABC through ABCD to BCD while B sleeps. A's copy is freed, and later A loses its disk and so its tombstone.
2. C goes back, unnoticed, to a disk from before the move.
3. B and C both name ABC, of which only A is lost. So all members are accounted for, and only D has the later log.

A search that hears from D bars the old log (2.4 million states). One that does not adopts it (`FORMER_MEMBERS NO_SEARCH`). The
search excused any one silent node, on the ground that a later home has two copies, but here the second is C. So it must not
excuse a node that the route names. The model's search hears from all nodes, and each knows what has committed, which is kinder
than the real one. With an outdated route as well, this remains a case of the stated limit: a rollback and a second loss.

### A deposed owner may fill a third copy

It needs marks, two owners and a write, which no case had together. [Its note](bugs/a-deposed-owner-fills-a-third-copy.md) has the steps, and how the case was cut to fit.

## Counterexamples that are meant to be

| Case | Macro | States to find it |
| --- | --- | --- |
| The old rule: a new range tolerates two empty replicas. Two are wiped, and the third lags. | `TWO_LOST_IF_NEW` | 210,657 |
| The stated limit: a rollback and a second loss | `NO_ROLLBACK_ALONE NO_DECLARED_LOST` | 33,843 |
| The same limit: a rollback and a node that is declared lost | `NO_ROLLBACK_ALONE` | 370 |

## What passes

A restart is a crash, or a noticed loss of everything or of any end of the log. Where marked it may also be a rollback (R) or a clean stop (S).
Any silent member may be declared lost, at no cost to that budget. Besides the owners that are listed, an instantaneous successor tries
every basis in every state.

| Model | Owners | Writes each, or changes | Restarts | Million states | In |
| --- | --- | --- | --- | --- | --- |
| `takeover` | 2 | 2 | 1 R S | 5.3 | `run` |
| `takeover` | 2 successors | 0 | 2 | 10.6 | `run` |
| `takeover` | 3 | 0 | 1 R | 1.0 | `run` |
| `takeover` | 1 | 1 | 3 R S | 2.4 | `run` |
| `takeover` | 2 | 1 | 2 | 57.7 | `run`, by hashes |
| `takeover` | 2 | 1 | 2 R S | 85.1 | `run deep` |
| `takeover` | 2 | 0 | 3 R | 86.0 | `run deep` |
| `takeover` | 2 successors | 0 | 2 R S | 21.7 | `run deep` |
| `takeover` | 1 | 1 | 4 R | 12.0 | `run deep` |
| `split` | 2 | 0 | 1 R S | 2.7 | `run` |
| `split` | 1 | 1 | 2 R S | 1.6 | `run` |
| `split`, never complete | 1 | 0 | 3 R | 2.1 | `run` |
| `split` | 2 | 1 | 1 R | 29.8 | `run deep` |
| `split`, never complete | 2 | 0 | 2 R | 98.4 | `run deep` |
| `regroup` | 2 | 1 | 1 R | 5.6 | `run` |
| `regroup`, with founders | 1 | 2 | 2 R | 4.1 | `run` |
| `regroup` | 2 | 2 | 1 R | 23.9 | `run deep` |
| `regroup` | 1 | 3 | 2 R | 20.4 | `run deep` |
| `regroup`, from four members | 2 | 1 | 2 | 31.4 | `run deep` |

Start and identity records must not be lost either, so a case without writes still checks much. It does not check all: two removed rules
of the variant went unnoticed until each owner had a write. `run deep` took 10 minutes, four checks at a time. It stores a hash of each
state, so it could miss one by a collision.

## Rules that safety does not need

| Rule | What Spin says | What it is still for |
| --- | --- | --- |
| The `complete` record | Passes without it | It makes a rollback to before the split a noticed loss, and drops the founders from the state. |
| A voter counts only if the log names its incarnation | Passes without it, given the second round trip | A token that was used twice, because etcd went back too. That is not modelled. |
| Catching up before rejoining | Passes without it on a fixed set of three, where the identity record has put all on both others | Changes of set. A wiped member that imports an old checkpoint would vote there with a left-over copy (`NO_CATCH_UP`). |
| The search of all nodes | Passes without it under any noticed losses | A rollback after a tombstone was lost, and joins. |
| Demotion | Fails without it only because the budget counts a rollback that the owner saw as noticed | It narrows the stated limit. |

I expected judging an empty node by the latest identities, in place of the founders, to fail at once. It passed with two owners and one restart,
because the owner that records the new identity also demotes the node. I did not look further, and left that macro out.

## Keeping the search small

The first version did not finish two owners with one write each and one rollback in 5.5 million states. After the first change below it took 254,000.

| Change | Effect |
| --- | --- |
| A rollback goes to a prefix of the log, or of the log before its last cut or loss, in place of a copy of the disk that is taken at any time. The owner commits as soon as it can, and a cut that removes nothing also writes. | Together, 6.2 million states became 123,000 for two successors and one restart. Without rollbacks, 1.95 million became 891,000. |
| The instantaneous successor reads each log once | From about 80,000 states a second to 180,000, together with `-O2` |
| Skipping the split record only in a case of its own | 18.1 million states became 1.6 million, while the second round trip came back |
| In `regroup`, the first restart only of nodes that differ, and a removed member is let go at once | 12.0 million became 2.3 million |

The price of the first is that a disk from before the last but one cut or loss is not tried, unless its log is a prefix of a later one.

## What the models leave out

- Logs of release 0.1.0, which name no founders, and the limit of 16 incarnations.
- Whether a node really notices each loss. The models take that as given.
- Whether the owner and a replica agree on its standing after an import. Reading the code found that they might not: an empty learner that the
  founders named counted as a voter, and became forgetful if the checkpoint that it imported came after the `complete` record.
- Availability during changes of set. For a fixed set they check that a basis exists, not that an owner finds it.
