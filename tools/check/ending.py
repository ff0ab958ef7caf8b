"""How a check ends."""

import shutil
from collections.abc import Collection
from pathlib import Path


def conclude(faults: Collection[str], out: Path) -> int:
    """The exit status. A run that has failed keeps its folder."""
    if faults:
        print(*faults, f"FAILED; see {out}", sep="\n")
        return 1
    shutil.rmtree(out)
    return 0
