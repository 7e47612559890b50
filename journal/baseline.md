# The baseline

The tag `baseline` is commit 0e84c64, the first measured as a whole with flushes, merges and automatic splits
running. Later versions are compared with it by this command, on a new cluster with default settings:

```sh
weir local up --dir D
weir bench --dir D --rate 300000 --keys 20000000 --duration 3m
```

On a 32-core AMD EPYC virtual machine with one disk and nothing else running, one run each:

| | `--ack disk` | `--ack memory`, `--warm-up 30s` |
| --- | --- | --- |
| Write p50 / p99 / worst, ms | 9.8 / 212 / 707 | 1.4 / 2.3 / 10.9 |
| Writes over 50 ms, refused | 3,289,462, 56,711 | 0, 0 |
| Lookup p50 / p99 / worst, ms | 1.6 / 5.8 / 93 | 1.4 / 2.6 / 11.0 |
| CPU-s per million operations: compute, memory, generator | 8.0, 12.2, 7.6 | 7.7, 11.0, 6.2 |
| Flushes, merges | 629, 75 | 905, 149 |
| Disk bytes per user byte, all copies | 7.0 | 7.6 |
| Merge debt at the end | 10.1 GiB | 3.8 GiB |
| Wrong answers | 0 | 0 |
| Held | No | Yes |

The aim was to hold this load with the default. It does not, because of the disk: see
[sharing-the-disk.md](sharing-the-disk.md). That disk's speed varies severalfold from minute to minute, so
compare versions only alternately, and never from single runs.
