"""The programs under test, and their command lines."""

import os
import subprocess
import sys
from pathlib import Path
from types import ModuleType

from .steps import assume

BINARY = Path(os.environ.get("LEDGERPOST", "target/release/ledgerpost")).resolve()
Done = subprocess.CompletedProcess[str]


def old_release() -> Path:
    """The one that the case's row names."""
    return Path(os.environ["LEDGERPOST_OLD"]).resolve()


def last_release() -> Path:
    """It links both to this build and to earlier releases, which this build turns away."""
    return Path(os.environ["LEDGERPOST_LAST"]).resolve()


def ledgerpost(*args: object, program: Path = BINARY, cwd: Path | None = None, timeout: float | None = None) -> Done:
    words = [str(it) for it in (program, *args)]
    try:
        return subprocess.run(words, capture_output=True, text=True, cwd=cwd, timeout=timeout)
    except subprocess.TimeoutExpired as late:
        return Done(words, 124, (late.stdout or b"").decode(), "still running")


def run(*args: object, program: Path = BINARY, cwd: Path | None = None, timeout: float | None = None) -> str:
    """The output of a command that must succeed."""
    done = ledgerpost(*args, program=program, cwd=cwd, timeout=timeout)
    assume(done.returncode == 0, f"{args[0]}: {done.stderr.strip()[-300:]}")
    return done.stdout


def sh(command: str) -> str:
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


def library(folder: Path, source: str | Path) -> str:
    """Builds a file of shims/, or one with a whole path, for LD_PRELOAD."""
    source = Path(__file__).with_name("shims") / source
    built = folder / f"{source.stem}.so"
    if not built.exists():
        flags = ["-O2", "-w", "-U_FORTIFY_SOURCE", "-shared", "-fPIC"]
        subprocess.run(["cc", *flags, "-o", built, source, "-ldl", "-lm"], check=True)
    return str(built)


def python_client() -> ModuleType:
    """This checkout's Python package. Its dependencies must be installed."""
    sys.path.insert(0, str(Path("python/src").resolve()))
    try:
        import ledgerpost
    except ImportError as error:
        sys.exit(f"set-up: pip install ./python ({error})")
    return ledgerpost
