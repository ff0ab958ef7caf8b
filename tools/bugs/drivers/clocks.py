"""Machines whose wall clocks are wrong."""

import struct
import subprocess
from collections.abc import Mapping
from pathlib import Path

from .network import Network
from .programs import library

DAY = 86_400


class Clock:
    """The wall clock of the nodes that are started with its `env`."""

    def __init__(self, folder: Path | str, name: str = "clock") -> None:
        self.file = Path(folder) / name
        self.file.write_bytes(bytes(8))
        self.env = {"LD_PRELOAD": library(Path(folder), "skew.c"), "SKEW_FILE": str(self.file)}

    def set(self, seconds: int) -> None:
        shift(self.env, seconds)


def shift(env: Mapping[str, str], seconds: int) -> None:
    with open(env["SKEW_FILE"], "r+b") as file:
        file.write(struct.pack("q", seconds))


def faketime(offset: str) -> dict[str, str]:
    """The environment of a run whose wall clock is off, as by "-40d". Packets keep their true stamps."""
    shim = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    return {"LD_PRELOAD": shim, "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def own_clocks(net: Network) -> None:
    """Gives every node a clock of its own, which `shift(node.env, …)` sets."""
    for node in net.nodes:
        node.env = Clock(net.folder, f"{node.name}.clock").env
