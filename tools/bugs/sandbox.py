"""Runs a command with its own loopback, shared memory, processes and temporary folder, all of which end with it."""

import os
import subprocess
import tempfile
import threading
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from signal import SIGKILL

# The shell stays as the first process. It reaps orphans, and the kernel kills all others when it ends.
FIRST_PROCESS = """
set -e
ip link set lo up
mount -t tmpfs tmpfs /dev/shm
# That hides a checkout which is in shared memory.
[ -d "$PWD" ] || mount --mkdir --no-canonicalize --bind . "$PWD"
IN_OWN_NAMESPACES=1 "$@" || exit
"""


def run(
    command: Sequence[str], env: Mapping[str, str], cores: Sequence[int], limit: float, stop: threading.Event
) -> tuple[int | None, str]:
    """The exit status and the output. There is no status if `limit` seconds passed first, or `stop` was set."""
    pinned = ["taskset", "--cpu-list", ",".join(map(str, cores))]
    own = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", *["--map-root-user"] * (os.getuid() != 0)]
    with tempfile.TemporaryDirectory(prefix="bug-") as folder, tempfile.TemporaryFile() as output:
        child = subprocess.Popen(
            ["setpriv", "--pdeathsig=KILL", *pinned, *own, "bash", "-c", FIRST_PROCESS, "case", *command],
            env={**os.environ, "TMPDIR": folder, **env},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
        deadline = time.monotonic() + limit
        while (status := child.poll()) is None and time.monotonic() < deadline and not stop.wait(0.1):
            pass
        end(child)
        output.seek(0)
        return status, output.read().decode(errors="replace")


def end(unshare: subprocess.Popen[bytes]) -> None:
    """Kills the first process. `unshare` exits only once all others are gone, so none still writes to the folder."""
    while unshare.poll() is None:
        found = subprocess.run(["pgrep", "--parent", str(unshare.pid)], capture_output=True, check=False)
        for first in found.stdout.split():
            with suppress(ProcessLookupError):
                os.kill(int(first), SIGKILL)
        time.sleep(0.05)
