"""The table of cases, and what a run of one means."""

import re
import tomllib
from collections.abc import Callable
from dataclasses import dataclass
from enum import Enum
from pathlib import Path

HERE = Path(__file__).resolve().parent
SET_UPS = 6


class State(Enum):
    OPEN = "open"
    SOMETIMES = "sometimes"
    MENDED = "mended"


class Outcome(Enum):
    PASSED = "passed"
    SHOWED = "showed its bug"
    NOT_REACHED = "was not reached"
    CRASHED = "crashed"
    UNLUCKY = "lost the race that it needs"


@dataclass(frozen=True)
class Case:
    """A row of cases.toml, which explains the fields."""

    name: str
    state: State
    shows: str
    seconds: int
    unlucky: str | None = None
    weight: int = 1
    in_memory: bool = False
    release: str | None = None

    @property
    def script(self) -> Path:
        return HERE / f"cases/{self.name.split()[0]}.py"

    @property
    def options(self) -> list[str]:
        return self.name.split()[1:]

    def judge(self, status: int | None, output: str) -> Outcome:
        """A script also exits with 1 when its set-up fails or it crashes, so only its figure proves the bug."""
        if status == 0:
            return Outcome.PASSED
        figure = last_line(output)
        if status == 1 and not figure.startswith("set-up") and re.search(self.shows, figure):
            return Outcome.SHOWED
        if status is not None and self.unlucky and re.match(f"set-up: ({self.unlucky})", figure):
            return Outcome.UNLUCKY
        has_raised = "Traceback (most recent call last)" in output and not figure.startswith("set-up")
        is_crash = status is not None and (has_raised or status not in (1, 2))
        return Outcome.CRASHED if is_crash else Outcome.NOT_REACHED

    def report(self, outcome: Outcome, status: int | None, seconds: float) -> str:
        ending = {0: "", 1: "", None: ", and was stopped"}.get(status, f" with status {status}")
        return f"{self.name} ({self.state.value}) {outcome.value}{ending} after {seconds:.0f} s"

    def expects(self, outcome: Outcome) -> bool:
        match self.state:
            case State.OPEN:
                return outcome is Outcome.SHOWED
            case State.SOMETIMES:
                return outcome in (Outcome.PASSED, Outcome.SHOWED)
            case State.MENDED:
                return outcome is Outcome.PASSED


def first_fair(run: Callable[[], Outcome]) -> Outcome:
    """Sets a case up again if it has lost its race. Any other outcome is final."""
    return next((it for it in (run() for _ in range(SET_UPS)) if it is not Outcome.UNLUCKY), Outcome.UNLUCKY)


def last_line(output: str) -> str:
    return output.strip().rpartition("\n")[2]


def why(output: str) -> str:
    """The last line, after where the script itself raised an error, or else after the line before."""
    *earlier, last = output.strip().splitlines() or ["it printed nothing"]
    places = [it for it in earlier if re.match(r'\s*File ".*/cases/', it)]
    return "\n".join(it.strip()[:280] for it in [*(places or earlier)[-1:], last])


def load() -> list[Case]:
    rows = tomllib.loads((HERE / "cases.toml").read_text())
    return [Case(name, **{**row, "state": State(row["state"])}) for name, row in rows.items()]


def failures(outcomes: dict[Case, Outcome], is_strict: bool) -> list[Case]:
    """The cases that fail the run.

    A mended case must pass, and none may crash. An open one can lose a race, which is a miss. More than one in five
    means that the drivers or the table are out of date.
    """
    unexpected = [it for it in outcomes if not it.expects(outcomes[it])]
    misses = [it for it in unexpected if it.state is not State.MENDED and outcomes[it] is not Outcome.CRASHED]
    allowed = 0 if is_strict else sum(it.state is not State.MENDED for it in outcomes) // 5
    return [it for it in unexpected if it not in misses or len(misses) > allowed]
