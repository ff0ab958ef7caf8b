"""Runs the scripts that show bugs, side by side, and compares each with its row in cases.toml."""

import argparse
import os
import re
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path
from textwrap import indent

from . import sandbox
from .lanes import side_by_side
from .table import HERE, Case, Outcome, State, failures, first_fair, last_line, load, why


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tools.bugs", description=__doc__)
    parser.add_argument("program", type=Path, help="a release build of ledgerpost")
    parser.add_argument("words", nargs="*", help="run only the cases whose names contain one of these")
    parser.add_argument(
        "--state", type=State, nargs="+", default=list(State), help="run only the cases in these states"
    )
    parser.add_argument("--strict", action="store_true", help="fail even if only one case misses")
    parser.add_argument("--control", action="store_true", help="leave each fault out, and expect a pass")
    parser.add_argument("--verbose", action="store_true", help="print all output, also of cases that went as expected")
    return parser.parse_intermixed_args()


def built(*commit: str) -> str:
    """With no commit, the last release."""
    return subprocess.check_output([sys.executable, "-m", "tools.check.releases", *commit], text=True).strip()


def main() -> int:
    args = arguments()
    program = args.program.resolve()
    cases = [it for it in load() if any(word in it.name for word in args.words or [""])]
    cases = [it for it in cases if it.state in args.state]
    if args.control:
        cases = [it for it in cases if re.search("--control|CONTROL", it.script.read_text())]
        cases = [replace(it, name=f"{it.name} --control", state=State.MENDED) for it in cases]
    if not program.is_file():
        sys.exit(f"there is no {program}: run cargo build --release")
    if not cases:
        sys.exit("no case matches")
    os.chdir(HERE.parents[1])
    releases = {commit: built(commit) for commit in {it.release for it in cases} if commit}
    last = built() if releases else ""
    stop = threading.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: stop.set())
    endings: dict[Case, str] = {}

    def run(case: Case, cores: Sequence[int]) -> Outcome:
        if stop.is_set():
            return Outcome.NOT_REACHED
        env = {"LEDGERPOST": str(program)}
        if case.in_memory:
            env["TMPDIR"] = "/dev/shm"
        if case.release:
            env |= {"LEDGERPOST_OLD": releases[case.release], "LEDGERPOST_LAST": last}
        began, command = (
            time.monotonic(),
            [sys.executable, "-Bum", f"{__package__}.cases.{case.script.stem}", *case.options],
        )
        status, output = sandbox.run(command, env, cores, 2 * case.seconds + 120, stop)
        outcome = case.judge(status, output)
        is_expected = case.expects(outcome)
        said = last_line(output)[:300] if is_expected and not args.verbose else output.strip()[-4000:]
        report = case.report(outcome, status, time.monotonic() - began)
        print(f"{'ok' if is_expected else 'UNEXPECTED'} {report}\n{indent(said, '    ')}\n", end="", flush=True)
        endings[case] = f"{report}\n{indent(why(output), '    ')}"
        return outcome

    outcomes = side_by_side(cases, sorted(os.sched_getaffinity(0)), lambda *it: first_fair(partial(run, *it)))
    failed = failures(outcomes, args.strict)
    # A long log is often cut to its end.
    for case in sorted(endings, key=failed.__contains__):
        if not case.expects(outcomes[case]):
            print("FAILED" if case in failed else "missed", endings[case])
    counts = Counter(outcomes.values())
    passed, showed = counts[Outcome.PASSED], counts[Outcome.SHOWED]
    not_reached = len(cases) - passed - showed
    print(f"{passed} passed, {showed} showed their bugs and {not_reached} were not reached; {len(failed)} fail the run")
    return bool(failed) or stop.is_set()


if __name__ == "__main__":
    sys.exit(main())
