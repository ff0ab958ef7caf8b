"""`python3 -m unittest tools.bugs.test_runner`. It needs no build."""

import fnmatch
import os
import re
import subprocess
import threading
import unittest
import uuid
from collections.abc import Sequence
from pathlib import Path

from . import sandbox
from .lanes import CAPACITY, side_by_side
from .table import HERE, Case, Outcome, State, failures, first_fair, load, why

TRACEBACK = """Traceback (most recent call last):
  File "/bugs/cases/it.py", line 3
  File "/lib/json.py", line 9
"""


def case(state: State, name: str = "case", weight: int = 1) -> Case:
    return Case(name, state, shows="messages were lost", seconds=1, unlucky="no calls crossed", weight=weight)


def shell(script: str, limit: float = 60) -> tuple[int | None, str]:
    return sandbox.run(["bash", "-c", script], {}, sorted(os.sched_getaffinity(0)), limit, threading.Event())


class Verdicts(unittest.TestCase):
    def test_only_its_figure_shows_a_bug(self) -> None:
        for status, output, outcome in [
            (0, "0 messages were lost\n", Outcome.PASSED),
            (1, "started\n3 messages were lost\n", Outcome.SHOWED),
            (1, "the nodes did not become ready\n", Outcome.NOT_REACHED),
            (1, "set-up: messages were lost before the fault\n", Outcome.NOT_REACHED),
            (1, f"0 messages were lost\n{TRACEBACK}KeyError: 'id'\n", Outcome.CRASHED),
            (1, f"{TRACEBACK}OSError: in a thread\nset-up: no room\n", Outcome.NOT_REACHED),
            (2, "set-up: the relay is not ready\n", Outcome.NOT_REACHED),
            (1, "set-up: no calls crossed\n", Outcome.UNLUCKY),
            (137, "0 messages were lost\n", Outcome.CRASHED),
            (None, "3 messages were lost\n", Outcome.NOT_REACHED),
            (1, "", Outcome.NOT_REACHED),
        ]:
            self.assertIs(case(State.OPEN).judge(status, output), outcome, output)

    def test_a_mended_case_must_pass(self) -> None:
        mended = case(State.MENDED)
        others = {case(State.MENDED, str(number)): Outcome.PASSED for number in range(100)}
        failing = [it for it in Outcome if failures({**others, mended: it}, is_strict=False)]
        self.assertEqual(failing, [Outcome.SHOWED, Outcome.NOT_REACHED, Outcome.CRASHED, Outcome.UNLUCKY])

    def test_an_open_case_must_not_crash(self) -> None:
        others = {case(State.OPEN, str(number)): Outcome.SHOWED for number in range(100)}
        for state in State.OPEN, State.SOMETIMES:
            failing = [it for it in Outcome if failures({**others, case(state): it}, is_strict=False)]
            self.assertEqual(failing, [Outcome.CRASHED])

    def test_two_lines_say_why_a_case_has_failed(self) -> None:
        self.assertEqual(why(f"{TRACEBACK}KeyError\n"), 'File "/bugs/cases/it.py", line 3\nKeyError')
        self.assertEqual(why("one\ntwo\nset-up: no room\n"), "two\nset-up: no room")
        self.assertEqual(why(""), "it printed nothing")

    def test_only_a_lost_race_is_run_again_and_not_for_ever(self) -> None:
        for outcome in Outcome:
            runs = iter([Outcome.UNLUCKY, outcome, Outcome.PASSED])
            self.assertIs(first_fair(runs.__next__), Outcome.PASSED if outcome is Outcome.UNLUCKY else outcome)
        self.assertIs(first_fair(lambda: Outcome.UNLUCKY), Outcome.UNLUCKY)

    def test_a_bug_that_shows_sometimes_need_only_be_reached(self) -> None:
        failing = [it for it in Outcome if failures({case(State.SOMETIMES): it}, is_strict=True)]
        self.assertEqual(failing, [Outcome.NOT_REACHED, Outcome.CRASHED, Outcome.UNLUCKY])

    def test_one_open_case_in_five_may_miss_unless_the_run_is_strict(self) -> None:
        cases = [case(State.OPEN, str(number)) for number in range(5)]
        outcomes = dict.fromkeys(cases, Outcome.SHOWED) | {cases[0]: Outcome.PASSED}
        self.assertEqual(failures(outcomes, is_strict=False), [])
        self.assertEqual(failures(outcomes, is_strict=True), cases[:1])
        self.assertEqual(failures(outcomes | {cases[1]: Outcome.NOT_REACHED}, is_strict=False), cases[:2])


class Sandbox(unittest.TestCase):
    def test_a_case_leaves_no_file(self) -> None:
        name = uuid.uuid4().hex
        status, output = shell(f"touch $TMPDIR/data /dev/shm/{name} && echo -n $TMPDIR && exit 3")
        self.assertEqual(status, 3, output)
        self.assertFalse(Path(output).exists() or Path("/dev/shm", name).exists())

    def test_a_case_leaves_no_process_whether_it_ends_or_hangs(self) -> None:
        for ending, limit, expected in [("exit", 60, 0), ("sleep 100", 2, None)]:
            name = uuid.uuid4().hex
            status, output = shell(f"setsid --fork bash -c 'sleep 100; : {name}'; {ending}", limit)
            self.assertEqual(status, expected, output)
            self.assertEqual(subprocess.run(["pgrep", "--full", name], check=False).returncode, 1)


class Lanes(unittest.TestCase):
    def test_cases_run_side_by_side_and_a_busy_one_has_its_cores_to_itself(self) -> None:
        cases = [case(State.OPEN, str(number)) for number in range(3)] + [case(State.OPEN, "busy", CAPACITY)]
        together, given = threading.Barrier(len(cases), timeout=60), {}

        def run(it: Case, cores: Sequence[int]) -> Outcome:
            given[it.name] = set(cores)
            together.wait()
            return Outcome.SHOWED

        self.assertEqual(side_by_side(cases, range(8), run), dict.fromkeys(cases, Outcome.SHOWED))
        self.assertEqual([name for name, cores in given.items() if cores & given["busy"]], ["busy"])


class Table(unittest.TestCase):
    def test_every_script_has_a_row(self) -> None:
        self.assertEqual({it.script for it in load()}, set(HERE.glob("cases/*.py")))

    def test_the_known_issues_name_every_open_case_and_no_mended_one(self) -> None:
        readme, cases = (HERE.parents[1] / "README.md").read_text(), load()
        last_cells = " ".join(re.findall(r"(?m)[^|]*\|$", readme))
        patterns = re.findall("`(.*?)`", last_cells.replace("…", "*"))
        named = {it.script for it in cases if any(fnmatch.fnmatch(it.script.stem, pattern) for pattern in patterns)}
        self.assertEqual(named, {it.script for it in cases if it.state is not State.MENDED})
