# Which pages of a base count

## The problem

A base is read page by page, without a snapshot, and the feed's changes make it exact. That holds only if every page is of the same history as the points.
A cluster can go back to an earlier copy of itself while a base is unfinished. [That once left a key in a restore that the cluster never had](bugs/a-base-keeps-rows-of-an-undone-history.md).

## The options

| Option | Result |
| --- | --- |
| Keep a page only if a point appeared in the ten seconds before (0.3.0 to 0.4.1) | It relies on time. `test_undone_base.py` lets a point of the shared past show late, and 0.4.1 then restores the undone key. |
| Put the cursor in the scan's reply | Not built. Owners of 0.4.1 would lack it during the upgrade. |
| Open a cursor after the page, on any connection | Wrong: the cluster may be swapped in between. |
| Read the base at a snapshot | Not built. A base takes hours, and a snapshot that long keeps every overwritten value. |
| **A page carries its place in its range's log, and counts once the feed has led from there to a saved point** | Chosen. It needs no clock and no new stored byte, so a base that 0.4.1 began is carried on. |

## How it works

A scan's reply names its position, but another history has the same positions. So the backup asks the same owner, on the same connection, for a cursor at that position. A cursor has a checksum of the log up to there.
If the connection has ended in between, the page is read again.

Rows go to a file at once, but the base's record lists the file only when a read of the feed from each page's cursor has ended at a saved point. All later points of the generation follow from that one.
If the feed does not lead there, the pages are read again, and the files that the record does not list are removed.

## What it costs

- One more round trip for each page.
- The log is read once more for one key of each range that is being copied. Each page's cursor is first followed to the next page's, so that the same stretch is not read for every page.
- A killed backup loses the pages since the last point, up to three seconds more than before.
- A page counts up to 8 s after it was read. Under a `--feed-retention` shorter than that, it may be read again and again. That was not run.
- A base no longer stands still while some range is out of service. Its pages just wait to count.

The cost was not timed.
