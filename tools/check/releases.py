"""Builds released programs from git's history. `python3 -m tools.check.releases COMMIT...` prints their paths."""

import fcntl
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
# 0.5.0, to which this source must link.
LATEST = "15e1cbd8"
# 0.3.0. What is older in a sample or a pin is as this release had it.
FIRST_PINNED = "3d626c98"
# Each has a folder for each release, with what that stored or sent.
KEPT = ["crates/node/tests/releases", "crates/sim/tests/golden"]
# Those that 0.3.0 came with.
OWN_PINS = ["crates/sim/tests/golden/frames.txt", "crates/sim/tests/golden/findings.txt"]


def git(*arguments: str | Path) -> bytes:
    return subprocess.check_output(["git", *arguments], cwd=ROOT)


def rewritten() -> Iterator[str]:
    """The files of a release that differ from the commit which brought them or their folder."""
    folders = [it for parent in KEPT for it in (ROOT / parent).iterdir() if it.is_dir()]
    for path in [*folders, *(ROOT / it for it in OWN_PINS)]:
        since = git("rev-list", "--reverse", f"{FIRST_PINNED}..HEAD", "--", path).decode().split()
        first = FIRST_PINNED if git("ls-tree", FIRST_PINNED, path) else [*since, "HEAD"][0]
        for name in git("diff", "--name-only", first, "--", path).decode().split():
            yield f"{name} has changed, but what a release wrote is never written anew"


def built(commit: str) -> Path:
    """A debug build, which is kept in `target/releases`."""
    folder = ROOT / "target/releases"
    folder.mkdir(parents=True, exist_ok=True)
    program = folder / f"ledgerpost-{commit}"
    with (folder / "lock").open("w") as lock, tempfile.TemporaryDirectory() as source:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not program.exists():
            archive = git("archive", commit)
            subprocess.run(["tar", "--extract", "--touch"], input=archive, cwd=source, check=True)
            settings = {**os.environ, "CARGO_TARGET_DIR": str(folder / "build"), "CARGO_PROFILE_DEV_DEBUG": "false"}
            subprocess.run(["cargo", "build", "--locked", "-qp", "ledgerpost"], cwd=source, env=settings, check=True)
            Path(shutil.copy(folder / "build/debug/ledgerpost", folder / "unfinished")).rename(program)
    return program


if __name__ == "__main__":
    for commit in sys.argv[1:] or [LATEST]:
        print(built(commit))
