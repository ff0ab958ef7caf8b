"""Single faults that a random run would seldom meet, each on a small network of its own. A case yields what went wrong."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from ..api import BROKEN
from . import budgets, chapters, keeping, limits, moments, outages, twins, upgrade
from .stage import Stage

KINDS = [keeping, chapters, twins, moments, limits, budgets, outages, upgrade]
CASES = {case.__name__: case for kind in KINDS for case in kind.CASES}
AT_ONCE = 8


def play(binary: Path, old: Path | None, out: Path, name: str) -> bool:
    """Leaves the folder of a case that fails."""
    stage = Stage(binary, old, out / name)
    faults: list[str] = []
    try:
        faults.extend(CASES[name](stage))
    except (RuntimeError, *BROKEN) as error:
        faults.append(f"it could not go on: {error}")
    finally:
        stage.close()
    lines = [f"{'FAILED' if faults else 'ok':12} {name.replace('_', ' ')}", *faults, *stage.figures]
    print("\n    ".join(lines), flush=True)
    if not faults:
        shutil.rmtree(out / name)
    return not faults


def run(binary: Path, old: Path | None, out: Path, names: list[str]) -> bool:
    with ThreadPoolExecutor(AT_ONCE) as pool:
        return all(list(pool.map(partial(play, binary, old, out), names)))
