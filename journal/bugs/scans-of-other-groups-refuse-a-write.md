# Scans of other groups refuse an overdue write

**Found by** a run through ten proxies on 20 + 40 machines, where owners refused 167,000 writes a second as overtaken.

**How it showed.** On one machine, one of two proxies was frozen four times for 0.6 s under the ledger's load. A throw-away counter gave the cause of each refusal: 31,000 had a true use of their key, and 65,000 had only a scan of some other trip. With freezes of 0.2 s there were 305 of those.

**Cause.** A range keeps its last 64 scans exactly, and 16 hulls around all earlier ones. The ledger scans a range about 150 times a second, all over it. So the hulls covered every key, and any write that was 0.4 s overdue was refused.

**Fix.** A scan also notes the prefix that its bounds share, in the lane's exact memory of keys. A hull counts against a key only if one of that key's prefixes was scanned too. Each of the two errs only towards a use, so the earlier of their times does too. The prefixes pass to a new owner with the volumes.

| Option | Verdict |
| --- | --- |
| A longer ring | On paper. Each overdue write would search it, and its memory would grow with the ranges. |
| The prefix alone | On paper. A scan of a small part of a large group would count for all of it, where a hull is exact. |
| **Both** | Built |

Owners refused 104,663, 94,769 and 98,262 writes before, and 35,177, 36,161 and 35,454 after, in turn. The rest are by the rule: the benchmark reads a new key on another connection within about 30 ms, whether or not its write was answered.

**Tests.** `PastUses.ScansOfManyGroupsDoNotCountForTheGroupsBetweenThem`, and `PastUses.NoIntervalOfAnyWidthIsMissedForAnyKeys` for the other side.
