# A million seeds

A million seeds of commit a1e6b03 found 22 failures, none of them a wrong answer. The seed numbers below replay only on that
commit. Log lines do not change a run, so each was diagnosed by adding some.

## Bugs

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 5495 and 6 more | Calls refused seconds after the faults ended | Ordered take-overs went on for 5 s after another lane had won. They parked the winner's clients, and then deposed it, one after another. | Every lane that claims a range hears who serves it. It gives up unless it has tried a higher epoch. |
| 52904 and 6 more | A replica never caught up | A few uncommitted bytes pinned a block of half the pool or more. Only further records could commit them, and those waited for room. | A replica with nothing left to flush takes one fetch from the heap. |
| 81 | A write was refused as overload | A snapshot froze one range for its full 20 ms. The records that the freeze kept from committing filled the window. | Admission counts only what a quorum does not hold yet. |
| 18767 | A range had no owner | Its only copy was on a node that no known route named, so no compute node had a lease there to be offered it on. | Compute nodes keep a lease with every memory node. |
| 762548 | A range had no owner | Two empty replicas had promised a high epoch, and seconded the third's low one. Each successor was refused and yielded. | Empty replicas second with their own promise too. |
| 95812 | Nobody could find a range's owner | A deposed lane makes up a route to its rival. This one had never served, and its log lacked a split that committed later. Its wide route hid the upper part's for good. | Only a lane that has served makes up a route. |
| 957997 | A range closed after one lost disk | A clean restart met an old gap in the journal. The parent's checkpoint covered it, but the children that the replay made were marked as having lost writes. | A child inherits where its parent's replay begins. |
| 189849 | A repair never took effect | An idle owner's clock ran so slowly that its beats came too late. Its ranges changed hands every few seconds, and each new owner held the floor at 0. | A memory node asks for a late idle beat before it judges. |

## Faults of the simulator

| Seed | Cause | Change |
| --- | --- | --- |
| 430464 | The checker ran out of work, allowing one more unknown write at a time. The history was right. | It then tries without that limit. Any order that it finds is checked as before. |
| 373703 | One replica was damaged, one stayed away, and the third was behind the damaged files. That is two faults. | The absent node returns in just that case, as it does when a vote is missing. |

## Wrong guesses

- Seed 81 was put down to a burst that filled a small pool. Every segment had been granted.
- Seed 18767 was blamed on the last change to how vacancies are seconded. No offer was ever made. The gap in that change was 762548.

## Not closed

The floor of a range that changes owner more often than every 3 s does not rise, so its repairs wait. The planner moves a
range at most every 5 s.
