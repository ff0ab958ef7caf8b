"""Draws latency.svg from the throughput-RATE-RUN.json reports in a folder. Each run is one dot."""

import json
import sys
from pathlib import Path

import matplotlib.pyplot as plt

# A percentile that fell on refusals has no time, and is drawn here.
REFUSED_MS = 1000


def main(folder: Path) -> None:
    runs = [
        (int(path.stem.split("-")[1]) / 1000, json.loads(path.read_text())["publishes"])
        for path in sorted(folder.glob("throughput-*.json"))
    ]
    plt.rcParams["svg.fonttype"] = "none"
    figure, axes = plt.subplots(figsize=(7, 3.8), layout="constrained")
    rates = [rate for rate, _ in runs]
    for percentile in ("p50", "p99"):
        times = [publishes[f"{percentile}_ms"] or REFUSED_MS for _, publishes in runs]
        axes.plot(rates, times, "o", alpha=0.7, label=percentile)
    axes.set_yscale("log")
    axes.set_yticks([1, 10, 100, REFUSED_MS], ["1", "10", "100", "refused"])
    axes.set_xlabel("thousands of publishes offered a second")
    axes.set_ylabel("ms to three synced copies")
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(folder / "latency.svg", metadata={"Date": None})


if __name__ == "__main__":
    main(Path(sys.argv[1]))
