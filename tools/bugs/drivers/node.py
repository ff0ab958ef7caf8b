"""A node's process and folder."""

import os
import re
import signal
import subprocess
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any, Self

from .api import Api
from .programs import BINARY, Done, ledgerpost
from .steps import assume, say, within


class Node(Api):
    """As an `Api`, it has the admin's token."""

    def __init__(self, name: str, id: str, config: Path, address: str, api: str, token: str) -> None:
        super().__init__(api, token)
        self.name, self.id, self.address = name, id, address
        self.home, self.config, self.data = config.parent, config, config.with_name("data")
        self.program = BINARY
        self.env: Mapping[str, str] = {}
        self.options: Mapping[str, Any] = {}
        """For `Popen`."""
        self.grace: float | None = None
        """How long a stop may take before the node is killed."""
        self.log_file: Path | None = None
        """Otherwise its log is `log.txt` in its folder."""
        self.notes: set[Path] = set()
        """The files in shared memory that its runs had open when they were ended."""
        self.process: subprocess.Popen[bytes] | None = None
        self.first_pid = 0
        """Of a run that `cluster up` has started."""

    def __repr__(self) -> str:
        return self.name

    @property
    def child(self) -> subprocess.Popen[bytes]:
        assert self.process, f"this script has not started {self}"
        return self.process

    @property
    def pid(self) -> int:
        return self.first_pid if self.first_pid and not self.process else self.child.pid

    @property
    def port(self) -> int:
        return int(self.address.rpartition(":")[2])

    def bearer(self) -> str:
        """The token as the operator's commands show it, which also works while the node has yet to read its users."""
        with suppress(OSError):
            return self.token + (self.data / "admin.pass").read_text()
        return self.token

    def start(self, env: Mapping[str, str] | None = None) -> Self:
        """`env` is for this run alone."""
        with self.log_path().open("ab") as log:
            self.process = subprocess.Popen(
                [self.program, "node", "--config", self.config],
                stdout=log,
                stderr=log,
                env={**os.environ, **self.env, **(env or {})},
                **self.options,
            )
        return self

    def running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def stop(self, how: signal.Signals = signal.SIGTERM) -> None:
        assert self.process or not self.first_pid, "only `kill` ends a run of `cluster up`"
        if not self.running():
            return
        for link in Path(f"/proc/{self.pid}/fd").glob("*"):
            with suppress(OSError):
                if (path := os.readlink(link)).startswith("/dev/shm/ledgerpost-"):
                    self.notes.add(Path(path))
        self.child.send_signal(how)
        self.child.send_signal(signal.SIGCONT)
        try:
            self.child.wait(self.grace)
        except subprocess.TimeoutExpired:
            say(f"{self} did not stop in {self.grace} s")
            self.crash()

    def crash(self) -> None:
        self.stop(signal.SIGKILL)

    def power_cut(self) -> None:
        """It takes the notes in shared memory. To take what was not synced too, see `Mains`."""
        self.crash()
        for path in self.notes:
            path.unlink(missing_ok=True)

    def kill(self) -> None:
        """Also a run of `cluster up`, which is no child of this script."""
        os.kill(self.pid, signal.SIGKILL)
        if self.process:
            self.process.wait()
        else:
            within(10, self.has_ended)
        time.sleep(0.3)

    def has_ended(self) -> bool:
        """Until then it has its ports and its lock, and a large node on a busy machine takes a while."""
        try:
            threads = list(Path(f"/proc/{self.pid}/task").iterdir())
            return all(") Z " in (it / "stat").read_text() for it in threads)
        except OSError:
            return not Path(f"/proc/{self.pid}").exists()

    def restart(self, env: Mapping[str, str] | None = None, between: Callable[[], object] = lambda: None) -> None:
        self.kill()
        between()
        assume(within(30, self.start(env).ready), "the node did not come back")

    def edit(self, old: str, new: str) -> None:
        text = self.config.read_text()
        assert old in text, f"{old} is not in {self}'s config"
        self.config.write_text(text.replace(old, new))

    def configure(self, table: str, line: str) -> None:
        """Puts the line into a table of the config, in place of any other for its key."""
        text, head = self.config.read_text(), f"\n[{table}]\n"
        before, _, after = (text if head in text else text + head).partition(head)
        own, *later = re.split(r"(?m)^(?=\[)", after, maxsplit=1)
        own = re.sub(rf"(?m)^{line.split('=')[0].strip()} *=.*\n", "", own)
        self.config.write_text(f"{before}{head}{line}\n{own}{''.join(later)}")

    def cli(self, *args: object) -> Done:
        """A command with its config, from the folder that has the invitations."""
        return ledgerpost(*args, "--config", self.config, program=self.program, cwd=self.home.parent, timeout=60)

    def held(self) -> set[str]:
        """The ids of the messages on its disk."""
        return set(ledgerpost("inspect", "messages", self.data).stdout.split())

    def log_path(self) -> Path:
        return self.log_file or self.home / "log.txt"

    def log(self) -> str:
        return self.log_path().read_text(errors="replace")

    def last_words(self) -> str:
        """Where and why it panicked."""
        lines = self.log().splitlines()
        at = [n for n, line in enumerate(lines) if "panicked" in line or "memory allocation" in line]
        return " ".join(lines[at[-1] : at[-1] + 2]).split("panicked at ")[-1] if at else ""

    def resident_mib(self) -> int:
        return int(Path(f"/proc/{self.pid}/statm").read_text().split()[1]) * 4096 >> 20


def ready(*nodes: Node, seconds: float = 60) -> None:
    assume(within(seconds, lambda: all(node.ready() for node in nodes)), "the nodes did not become ready")
