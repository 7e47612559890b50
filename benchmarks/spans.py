"""The waits of one `weir bench` run, in stretches that a script has named."""

import math
import statistics
from dataclasses import dataclass
from typing import Any


@dataclass
class Span:
    """A stretch of the run, in seconds since 1970."""

    name: str
    start: float
    end: float


def measure(span: Span, result: Any) -> dict[str, Any]:
    first, last = (math.floor(at - result["started_at"]) for at in (span.start, span.end))
    series = {name: values[first:last + 1] for name, values in result["timeline"].items()}
    return {
        "span": span.name,
        "seconds": round(span.end - span.start, 1),
        "write_ms": max(series["writes_worst_ms"] + series["deletes_worst_ms"]),
        "lookup_ms": max(series["lookups_worst_ms"]),
        "slow_lookup_share": max(slow / max(count, 1) for slow, count
                                 in zip(series["lookups_slow"], series["lookups"])),
        "misses": sum(series["misses"]),
    }


def report(rows: list[dict[str, Any]]) -> None:
    print("span             trials  worst write, ms: median   worst  over 50  misses  "
          "slow lookups  seconds")
    for name in dict.fromkeys(row["span"] for row in rows):
        own = [row for row in rows if row["span"] == name]
        waits = [row["write_ms"] for row in own]
        print(f"{name:16} {len(own):6} {statistics.median(waits):24.1f} {max(waits):7.1f} "
              f"{sum(wait >= 50 for wait in waits):8} {sum(row['misses'] for row in own):7} "
              f"{max(row['slow_lookup_share'] for row in own):13.2%} "
              f"{statistics.median(row['seconds'] for row in own):8.1f}")
