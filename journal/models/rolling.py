"""Publishes that are refused while keepers fail and return one by one. See ../a-third-keeper-fails.md."""

import random

OUTAGE, DOWN, DEADLINE, SAMPLES = 20.0, 0.1, 8.0, 2_000_000


def refused(restart: float, fence: float | None, stand_in_down: float = 0.0) -> float:
    """A keeper counts `restart` seconds after its return. With `fence`, a stand-in may take one
    copy once a keeper has been down for so long while three others were up."""
    draw, total = random.Random(1), 0
    for _ in range(SAMPLES):
        ages = (draw.uniform(0, OUTAGE / DOWN) for _ in range(5))
        down = sorted((age for age in ages if age < OUTAGE + restart), reverse=True)
        spared = 2
        if fence is not None and len(down) > 2 and down[0] - down[2] > fence:
            spared += draw.random() >= stand_in_down
        total += len(down) > spared and OUTAGE + restart - down[-spared - 1] > DEADLINE
    return total / SAMPLES


if __name__ == "__main__":
    for restart, fence in [(3.5, None), (0.5, None), (0.5, 10.0), (0.5, 5.5), (0.5, 2.5)]:
        print(f"counts after {restart} s, fenced after {fence}: {refused(restart, fence, DOWN):.3%}")
