"""`found`, `invite` and `join` refuse to overwrite a key or a config, and what one of them has confirmed stays.

Two `join`s with invitations in different folders are given one `--config` at once. One says that it has set a node up, and the
other's cleaning up deletes that node's key and config. Two `found`s at once both succeed, and leave files of different networks.
With --control the second command waits for the first.
"""

import subprocess

from ..drivers.network import HOST
from ..drivers.operators import OperatedNetwork
from ..drivers.programs import BINARY
from ..drivers.steps import CONTROL, finish

TRIES = 30

with OperatedNetwork() as net:

    def successes(*commands: str) -> int:
        children = []
        for command in commands:
            children.append(
                subprocess.Popen(
                    [BINARY, *command.split()], cwd=net.folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
                )
            )
            if CONTROL:
                children[-1].wait()
        return [it.wait() for it in children].count(0)

    lost = doubled = 0
    for n in range(TRIES):
        for name in (f"x{n}", f"y{n}"):
            (net.folder / name).mkdir()
            net.invite(name, "--out", f"{name}/key.json")
        joined = successes(*(f"join {it}{n}/key.json --config node{n}/node.toml" for it in "xy"))
        lost += joined > 1 or (joined == 1 and not (net.folder / f"node{n}/node.key").exists())
        doubled += successes(*[f"found other --bootstrap {HOST}:21001 --out net{n}"] * 2) > 1
    finish(
        not lost and not doubled,
        f"of {TRIES}, {lost} confirmed nodes lost their keys; both `found`s succeeded in {doubled}",
    )
