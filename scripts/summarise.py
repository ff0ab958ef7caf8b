"""Prints one line for each report of `ledgerpost bench` or `fleet merge`, with what docs/performance.md quotes."""

import json
import sys
from pathlib import Path
from typing import Any

# The bench and a fleet each report some of these.
FIGURES = {
    "slowest_acknowledgement_ms": "max {:.0f}",
    "node_cpu_s": "cpu {:.1f} s",
    "busiest_node_cpu_s": "busiest {:.1f}",
    "median_busy_percent": "{:.0f}% busy",
    "wire_bytes_per_publish": "{} B",
    "max_rss_mb": "{} MB",
    "generator_lag_p99_ms": "lag {:.0f}",
}


def times(part: dict[str, Any], *percentiles: str) -> str:
    """A percentile that fell on refusals has no time."""
    values = (part[f"{percentile}_ms"] for percentile in percentiles)
    return "/".join("-" if value is None else f"{value:.1f}" for value in values)


def summary(report: dict[str, Any]) -> str:
    publishes, deliveries, history = (report[it] for it in ("publishes", "deliveries", "history"))
    facts = [
        f"{publishes['outcomes']} {times(publishes, 'p50', 'p99', 'p999')} ms",
        *(form.format(report[name]) for name, form in FIGURES.items() if name in report),
    ]
    if deliveries["expected"]:
        facts.append(f"delivered {deliveries['arrived']}/{deliveries['expected']} p99 {times(deliveries, 'p99')}")
    if report.get("sends_per_delivery"):
        facts.append(f"sends {report['sends_per_delivery']:.2f}")
    if history["offered"]:
        facts.append(f"pages {history['outcomes']} p99 {times(history, 'p99')}")
    if report["adversaries"]:
        facts.append(f"adversaries {report['adversary_share']:.2%}")
    for name in ("honest_throttles", "honest_deferrals"):
        if report[name]:
            facts.append(f"{name} {report[name]}")
    if violations := report["violations"]:
        facts.append(f"{len(violations)} VIOLATIONS {str(violations[0])[:160]}")
    return ", ".join(facts)


if __name__ == "__main__":
    for path in map(Path, sys.argv[1:]):
        print(f"{path.stem}: {summary(json.loads(path.read_text()))}")
