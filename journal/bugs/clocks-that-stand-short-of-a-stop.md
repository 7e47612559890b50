# Clocks that stand short of a stop

Found by 1 of 4,000 seeds. In a healed cluster a scan across ranges got `BUSY` after 3.5 s, with the words that a sound compute node "did not answer".

Two memory nodes' wall clocks had jumped back, and one range's time did not come to the reader's stop. It was less than 100 ms behind the other ranges, so it was not excused either.
Its owner waited until the stop lapsed, and the client asked again for the same stop, until its patience ended.

A range whose clocks have not come to a stop within 300 ms is now excused, like one that is far behind. The read then fails only if its keys would show the difference, and it names the clocks.
