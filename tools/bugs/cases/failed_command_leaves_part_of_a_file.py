"""A command that fails or is killed while it writes must leave nothing under the real name, so that it can be run again.

`room download` and `found` run with a limit on the size of files, and `bench --record` is interrupted. With `--control` nothing fails.
"""

import json
import os
import resource
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from ..drivers.cluster import cluster
from ..drivers.programs import BINARY, Done
from ..drivers.steps import CONTROL, need, within


def run(*args: str | Path, most: int | None = None, dies: bool = False) -> Done:
    def limit() -> None:
        signal.signal(signal.SIGXFSZ, signal.SIG_DFL if dies else signal.SIG_IGN)
        assert most is not None
        resource.setrlimit(resource.RLIMIT_FSIZE, (most, most))

    return subprocess.run(
        [BINARY, *map(str, args)], capture_output=True, text=True, preexec_fn=limit if most and not CONTROL else None
    )


with cluster("--nodes 3 --stores 3") as net, tempfile.TemporaryDirectory() as scratch:
    os.environ.update(LEDGERPOST_API=net.nodes[0].api, LEDGERPOST_TOKEN=net.nodes[0].token)
    folder, data, wrong = Path(scratch), os.urandom(200_000), []
    (folder / "sent").write_bytes(data)
    room = json.loads(run("room", "create", "Garden", "--json").stdout)["room"]
    message = run("room", "upload", room, folder / "sent").stdout.strip()
    for dies in (False, True):
        path = folder / f"download {dies}"
        if run("room", "download", room, message, path, most=70_000, dies=dies).returncode:
            run("room", "download", room, message, path)
        if path.read_bytes() != data or path.stat().st_mode != (folder / "sent").stat().st_mode:
            wrong.append(path.name)
    (folder / "taken").write_text("mine")
    if (
        not run("room", "download", room, message, folder / "taken").returncode
        or (folder / "taken").read_text() != "mine"
    ):
        wrong.append("download over a file")
    found = ("found", "Garden", "--bootstrap", "127.0.0.1:7701", "--out", folder / "network")
    if run(*found, most=250).returncode and run(*found).returncode:
        wrong.append("found")
    (folder / "record").write_text("an earlier run's")
    bench = subprocess.Popen(
        [BINARY, "bench", "workloads/quick.toml", "--dir", folder / "bench", "--record", folder / "record"],
        stderr=subprocess.DEVNULL,
    )
    need(within(30, (folder / "bench").exists), "set-up: the bench did not start")
    time.sleep(2)
    bench.send_signal(signal.SIGINT)
    if bench.wait() and not CONTROL and (folder / "record").read_text() != "an earlier run's":
        wrong.append("bench")
print(f"{len(wrong)} commands left part of their work: {wrong}")
sys.exit(len(wrong) > 0)
