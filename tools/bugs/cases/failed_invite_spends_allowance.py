"""An `invite` that cannot write its file still uses up the name and the serials, for good.

Ada may invite one operator. She writes Bob's invitation to a disk that is full, and the command fails. With room again, the same command
says "you invited bob before", and any other name that she has no operators left. Bob's key was never saved anywhere.

--control gives the first try a folder that does not exist, which fails before anything is counted.
"""

from pathlib import Path

from ..drivers.disks import fill_up, small_disk
from ..drivers.operators import OperatedNetwork
from ..drivers.programs import Done
from ..drivers.steps import CONTROL, assume, finish, need_own_namespaces

need_own_namespaces()
with OperatedNetwork() as net:
    net.invite("ada", "--operators", 2, "--nodes", 16)
    stick = net.folder / "stick"
    small_disk(stick, "64k")
    ballast = fill_up(stick)

    def invite(name: str, folder: Path = stick) -> Done:
        return net.cli("invite", name, "--from", "ada.json", "--out", folder / f"{name}.json")

    first = invite("bob", stick / "none" if CONTROL else stick)
    assume(first.returncode == 1 and not (stick / "bob.json").exists(), "the first try did not fail")
    ballast.unlink()
    tries = [invite("bob"), invite("bob2")]
    finish(
        not all(it.returncode for it in tries),
        f"the next tries: {[(it.returncode, it.stderr.strip()) for it in tries]}",
    )
