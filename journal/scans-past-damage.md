# Scans past damage

## The problem

Three copies had a bad sector each, at keys more than a page apart, and once in CI a scan got a damage error. An owner takes a page from
any one replica, and a page failed if any block that it touched was damaged. So every copy could refuse the same page. The failed run's
files were not kept, so which of these causes met in it is unknown. `damaged_read_test.cc` shows each.

| Cause | Remedy |
| --- | --- |
| A page read the first block of every later run. | A run is not read until the page reaches its first key. |
| A page that met damage threw its rows away, and one page can span the damage of all copies. | The page ends where the damaged block may begin, which the index tells. Only a page that gets nowhere fails. |
| A walk reads the block after its last row, even beyond the interval. | Damage that can hide no key of the interval is ignored. |
| A bad sector failed a read that only reached it by reading ahead. | The block is read again alone. |
| A lookup that a filter passed by mistake read a file that cannot hold its key. | The file's bounds are checked, but only if the index leads to its first or last block. |

On a real cluster, damage to the first sector of a different file in each copy failed the scan in two runs of three. Damage to keys
100 rows apart failed it in three of three. All six passed afterwards.

## Options

| Option | Verdict |
| --- | --- |
| Only put off reading later runs | It mends the first cause alone. |
| The owner asks again for fewer rows | On paper. It cannot know where the damage is, and a page of one row still touches every run. |
| A failed walk offers the first hidden key as a key that fails | On paper. In reverse there is no such key, as a block's end is exclusive, and rounding up fails where two copies have lost adjacent blocks. |
| The page keeps the bounds that damage may hide | Built. A rebuild reads its peers in the same way, and the wire does not change. |

## Wrong guesses

- I expected short scans to get cheaper. In `store_benchmark` (`Space`, 12 memtables) a scan of 50 rows took 14.42 reads before and 14.40
  after for `ledger`, 10.38 both times for `time_ordered`, and 9.81 both times for `uniform`. Times differed by no more than their noise.
  Only runs that lie wholly beyond the scan's start are spared: ten runs of ascending keys now take one read instead of ten.
- My first version looked at a failed walk's key, which lay in the buffer that the failed read had overwritten. A reverse scan of keys with many versions gave wrong rows in the new test.
- A page that begins by leaping over dead keys has made progress even if damage comes next. At first it failed, and so hid keys that only its copy could pass.
- I let the index bound the damage of a file whose keys are out of order too, and a scan then skipped rows. Such a file fails the whole page, as before.

## A random check

A throwaway test compared scans with a map, over 6,000 random trees. They had short keys with bytes 0 and 255, many versions, deletes and values
above 32 KiB, and a flipped bit in one of every 2 to 31 blocks. Bounds, direction, position and page limits were random. An intact copy, flushed at
other moments, gave each page that the damaged one refused. In 1.86 million pages, 560,000 of them refused, no row was wrong or missing, and every page
made progress. Its trees were neither merged nor split.
