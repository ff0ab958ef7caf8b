"""An `invite` that cannot write its file still uses up the name and the serials, for good.

Ada may invite one operator. She writes Bob's invitation to a disk that is full, and the command fails. With room again, the same command
says "you invited bob before", and any other name that she has no operators left. Bob's key was never saved anywhere.

--control gives the first try a folder that does not exist, which fails before anything is counted.
"""

import sys

import room
from operator_rooms import need, verdict
from ops import network

room.enter()
with network() as net:
    net.invite("ada", "--operators", 2, "--nodes", 16)
    stick = net.folder / "stick"
    room.small_disk(stick, "64k")
    ballast = room.fill_up(stick)

    def invite(name, folder=stick):
        return net.cli("invite", name, "--from", "ada.json", "--out", folder / f"{name}.json")

    first = invite("bob", stick / "none" if "--control" in sys.argv else stick)
    need(first.returncode == 1 and not (stick / "bob.json").exists(), "the first try did not fail")
    ballast.unlink()
    tries = [invite("bob"), invite("bob2")]
    verdict(
        all(it.returncode for it in tries), f"the next tries: {[(it.returncode, it.stderr.strip()) for it in tries]}"
    )
