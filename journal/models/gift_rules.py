"""Draws gift-rules.svg from gift-rules.csv. Run it from anywhere; it needs matplotlib."""

import csv
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
SHIPPED = ("budget", "4000000")
# For each rule: its label, and its colour.
RULES = {
    "barter": ("strict barter", "#666666"),
    "flat": ("flat, {:,}/s a link", "#d55e00"),
    "cap": ("cap, {:,}x work", "#cc79a7"),
    "cap_with_probes": ("cap with probes, {:,}x", "#009e73"),
    "traffic": ("budget, 25,000 + {:,}x traffic", "#e69f00"),
    "budget": ("budget, {:,}/s a node", "#0072b2"),
}
# For each panel: its column, its title, and what one unit on its axis stands for.
PANELS = [
    ("honest_throttles", "honest throttles\n(thousands)", 1000),
    ("honest_holds", "honest holds\n(thousands)", 1000),
    ("one_way_throttles", "throttles, one\nway (millions)", 1_000_000),
    ("freeloader", "freeloader\n(of 1,000/s)", 1),
    ("liar", "liar\n(of 1,000/s)", 1),
    ("non_signer", "non-signer\n(of 1,000/s)", 1),
    ("sybil", "500 sybils\n(of 1,000/s)", 1),
    ("minimal_server", "minimal server\n(of 10,000/s)", 1),
]


def main() -> None:
    with (HERE / "gift-rules.csv").open() as file:
        rows = list(csv.DictReader(file))
    labels = [RULES[row["rule"]][0].format(int(row["value"])) for row in rows]
    colours = [RULES[row["rule"]][1] for row in rows]

    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "ledgerpost", "font.size": 9})
    figure, axes = plt.subplots(1, len(PANELS), sharey=True, figsize=(12, 5.5), layout="constrained")
    for axis, (column, title, unit) in zip(axes, PANELS, strict=True):
        values = [float(row[column] or 0) / unit for row in rows]
        texts = [f"{value:,.0f}" if row[column] else "not run" for row, value in zip(rows, values, strict=True)]
        axis.bar_label(axis.barh(labels, values, color=colours), texts, padding=2)
        axis.set(title=title, xlim=(0, 1.5 * max(*values, 1000 / unit)), xticks=[])
        axis.spines[["top", "right", "bottom"]].set_visible(False)
        axis.tick_params(left=False)
    axes[0].invert_yaxis()
    shipped = [(row["rule"], row["value"]) for row in rows].index(SHIPPED)
    axes[0].get_yticklabels()[shipped].set_fontweight("bold")
    figure.suptitle("Honest throttles, and requests a second served to each adversary")
    figure.savefig(HERE / "gift-rules.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
