#!/usr/bin/python3
"""Draws the output of `weir bench --json`. Needs Debian's python3-matplotlib.

  plot.py rates OUT.png "LABEL=FILE" ...   waits against the offered rate, a panel for each label
  plot.py time OUT.png FILE [SECOND=TEXT ...]   the worst waits of each second, with events marked
"""

import argparse
import json
from collections import defaultdict
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure
from matplotlib.ticker import ScalarFormatter

LIMIT_MS = 50
CURVES = [("writes", "p50_ms", "median write"), ("writes", "p99_ms", "99th percentile"),
          ("writes", "worst_ms", "worst write")]


def read(path: str) -> Any:
    return json.loads(Path(path).read_text().splitlines()[-1])


def finish(axes: Any, label: str) -> None:
    axes.axhline(LIMIT_MS, color="black", linestyle="--", linewidth=0.8)
    axes.set(yscale="log", xlabel=label, ylabel="wait, ms")
    axes.yaxis.set_major_formatter(ScalarFormatter())
    axes.grid(alpha=0.3)
    axes.label_outer()


def draw_rates(figure: Figure, words: list[str]) -> None:
    runs = defaultdict(list)
    for word in words:
        label, path = word.rsplit("=", 1)
        runs[label].append(read(path))
    panels = figure.subplots(1, len(runs), sharey=True, squeeze=False)[0]
    for axes, (label, results) in zip(panels, runs.items()):
        rates = [result["settings"]["rate"] / 1000 for result in results]
        for kind, field, name in CURVES:
            axes.plot(rates, [result[kind][field] for result in results], "o", label=name)
        refused = [(rate, result["writes"]["worst_ms"]) for rate, result in zip(rates, results)
                   if result["writes"]["refused"]]
        axes.plot([rate for rate, _ in refused], [wait for _, wait in refused], "rx",
                  markersize=11, label="some were refused")
        axes.set_title(label)
        finish(axes, "thousand writes/s")
    panels[0].legend()


def draw_time(figure: Figure, words: list[str]) -> None:
    timeline = read(words[0])["timeline"]
    axes = figure.subplots()
    for kind in ("lookups", "writes"):
        axes.plot(timeline[f"{kind}_worst_ms"][:-1], linewidth=1, label=f"worst of the {kind}")
    for word in words[1:]:
        second, text = word.split("=", 1)
        axes.axvline(float(second), color="grey", linewidth=0.8)
        axes.text(float(second), 0.98, text, rotation=90, ha="right", va="top", fontsize=8,
                  transform=axes.get_xaxis_transform())
    finish(axes, "seconds")
    axes.legend(loc="lower right")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("kind", choices=["rates", "time"])
    parser.add_argument("out", type=Path)
    parser.add_argument("words", nargs="+")
    flags = parser.parse_args()
    figure = Figure(figsize=(10, 4), dpi=90, layout="constrained")
    (draw_rates if flags.kind == "rates" else draw_time)(figure, flags.words)
    figure.savefig(flags.out)


if __name__ == "__main__":
    main()
