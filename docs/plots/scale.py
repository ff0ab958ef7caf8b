"""Draws the plots of docs/scale.md from its figures: `python docs/plots/scale.py`."""

from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.axes import Axes

Series = dict[float, float]

# By the number of nodes.
SIMULATED_P99_MS: Series = {400: 92, 1265: 135, 4000: 135, 40000: 176}
REAL_P99_MS: Series = {400: 173, 4000: 316}
SIMULATED_HOPS: Series = {400: 1.55, 1265: 2.21, 4000: 2.64, 40000: 2.92}
REAL_HOPS: Series = {400: 1.52, 4000: 2.63}
SIMULATED_NEIGHBOURS: Series = {400: 39, 1265: 54, 4000: 61, 40000: 61}
REAL_NEIGHBOURS: Series = {400: 39, 4000: 58}

# 4,000 nodes on real machines, by the percentage of the stress load.
ACKNOWLEDGED: dict[str, Series] = {"4,000 nodes": {25: 4989, 50: 10006, 100: 10927}}
BUSY_PERCENT: dict[str, Series] = {"median": {25: 46, 50: 72, 100: 90}, "busiest": {25: 75, 50: 97, 100: 100}}


def panel(axes: Axes, title: str, across: str, lines: dict[str, Series], limit: float | None = None) -> None:
    for label, series in lines.items():
        axes.plot(list(series), list(series.values()), marker="o", label=label)
    if limit is not None:
        axes.axhline(limit, color="grey", linestyle="--", label="limit")
    ticks = sorted({x for series in lines.values() for x in series})
    axes.set(title=title, xlabel=across, xscale="log", ylim=(0, None))
    axes.set_xticks(ticks, [f"{x:,}" for x in ticks])
    axes.minorticks_off()
    axes.spines[["top", "right"]].set_visible(False)


def save(name: str) -> None:
    plt.savefig(Path(__file__).with_name(name), metadata={"Date": None})


def growth() -> None:
    _, row = plt.subplots(1, 3, figsize=(10, 3), layout="constrained")
    panels = [
        ("publish p99, ms", SIMULATED_P99_MS, REAL_P99_MS, 300),
        ("mean hops", SIMULATED_HOPS, REAL_HOPS, 3),
        ("most neighbours of a relay", SIMULATED_NEIGHBOURS, REAL_NEIGHBOURS, 64),
    ]
    for axes, (title, simulated, real, limit) in zip(row, panels, strict=True):
        panel(axes, title, "nodes", {"simulated": simulated, "real machines": real}, limit)
    row[0].legend(frameon=False, loc="lower right")
    save("growth.svg")


def load() -> None:
    _, row = plt.subplots(1, 2, figsize=(7, 3), layout="constrained")
    panel(row[0], "publishes acknowledged a second", "% of the stress load, real machines", ACKNOWLEDGED)
    panel(row[1], "a core's use, %", "% of the stress load, real machines", BUSY_PERCENT)
    row[1].legend(frameon=False)
    save("load.svg")


if __name__ == "__main__":
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "scale"})
    growth()
    load()
