"""No failed read, write or sync of `users.db` may cost a confirmed change, or the next start.

Ann is a user, and Eve is revoked. Each call of those kinds on the file fails in turn, at a start and at a change, and the node is
then killed. The stores are paused, so that the file is all that it has. Needs strace. With --control no call fails."""

import json
import os
import signal
import subprocess
from itertools import count
from pathlib import Path

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    others = net.stores()
    relay = net.node("relay")
    assume(net.all_ready(), "the relay is not ready")
    User(relay, "ann")
    User(relay, "eve")
    assume(relay.cli("user", "revoke", "eve").returncode == 0, "she was not revoked")
    relay.stop()
    for it in others:
        it.child.send_signal(signal.SIGSTOP)
    trace, confirmed, faults, tried = net.folder / "trace", {"ann"}, [], 0

    def names() -> set[str] | None:
        """None if the node has ended."""
        within(20, lambda: not relay.running() or relay.call("GET", "/v1/users", timeout=0.5)[0] == 200)
        return {it["name"] for it in relay.call("GET", "/v1/users")[1]["users"]} if relay.running() else None

    for call in ["pread64", "pwrite64", "fsync"]:
        for number in count(1):
            fault = [] if CONTROL else ["-e", f"inject={call}:error=EIO:when={number}"]
            files = [word for name in ("users.db", "users.db-journal") for word in ("-P", relay.home / name)]
            command = ["strace", "-fo", trace, "-e", f"trace={call}", *files, *fault, relay.program, "node"]
            relay.process = subprocess.Popen([*command, "--config", relay.config], stderr=subprocess.DEVNULL)
            found, name = [names()], f"u{call}-{number}"
            if found[0] is not None:
                status, _ = relay.call("POST", "/v1/users", json.dumps({"name": name, "unstored": True}))
                os.kill(
                    int(Path(f"/proc/{relay.child.pid}/task/{relay.child.pid}/children").read_text()), signal.SIGKILL
                )
            # Only then has the node let go of its files.
            relay.child.wait()
            before = set(confirmed)
            confirmed |= {name} if found[0] is not None and status == 201 else set()
            relay.start()
            found.append(names())
            relay.stop()
            is_right = found[1] is not None and confirmed <= found[1] and "eve" not in found[1]
            is_right &= found[0] is None or before <= found[0] and "eve" not in found[0]
            if not is_right:
                faults.append(f"{call} {number}")
                say(faults[-1], [it and it ^ confirmed for it in found], relay.log().splitlines()[-1])
            if "INJECTED" not in trace.read_text():
                break
            tried += 1
    assume(tried >= 15 or CONTROL, f"only {tried} calls failed")
    assume(len(confirmed) > 1, "no new user was confirmed")
    finish(not faults, f"of {tried} failed calls, these cost a user, a revocation or a start: {faults}")
