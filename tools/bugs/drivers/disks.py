"""Disks that fail, have bad sectors, or are full."""

import errno
import os
import resource
import struct
import subprocess
from collections.abc import Sequence
from pathlib import Path

from .network import Network
from .node import Node
from .programs import library, sh

READS, WRITES, SYNCS = 1, 2, 4


class Disk:
    """A node that starts with `env` runs under failing_disk.c."""

    def __init__(self, net: Network, name: str = "disk") -> None:
        self.file = net.folder / f"{name}.fault"
        self.file.write_bytes(bytes(256))
        self.env = {**os.environ, "LD_PRELOAD": library(net.folder, "failing_disk.c"), "FAULT": str(self.file)}

    def fail(self, calls: int, part: Path | str, error: int = errno.EIO, share: float = 1.0) -> None:
        """A `share` of the `calls` fails, on the files whose paths contain `part`."""
        self.mend()
        with open(self.file, "r+b") as file:
            os.pwrite(file.fileno(), struct.pack("ii244s", error, int(share * 1000), str(part).encode()), 4)
            os.pwrite(file.fileno(), struct.pack("i", calls), 0)

    def mend(self) -> None:
        with open(self.file, "r+b") as file:
            os.pwrite(file.fileno(), bytes(4), 0)


def uncache(*paths: Path) -> None:
    """Only what is not in memory is read from a disk."""
    for path in paths:
        with open(path, "rb") as file:
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def with_sectors(net: Network, node: Node) -> Node:
    """From its next start the node runs under bad_sectors.c."""
    (node.home / "sectors").write_bytes(bytes(4096))
    node.env = {"LD_PRELOAD": library(net.folder, "bad_sectors.c"), "SECTORS": str(node.home / "sectors")}
    return node


def spoil(node: Node, path: Path, pages: Sequence[int]) -> None:
    uncache(path)
    with open(node.env["SECTORS"], "r+b") as file:
        file.write(struct.pack(f"{2 + len(pages)}q", path.stat().st_ino, len(pages), *pages))


def small_disk(folder: Path, size: str) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    sh(f"mount -t tmpfs -o size={size},mode=700 tmpfs {folder}")


def fill_up(folder: Path, leave: int = 0) -> Path:
    """Takes all room but `leave` bytes, and returns the file that holds it."""
    ballast = folder / "ballast"
    subprocess.run(["dd", "if=/dev/zero", f"of={ballast}", "bs=4096"], capture_output=True)
    os.truncate(ballast, max(0, ballast.stat().st_size - leave))
    return ballast


def forbid_writes(node: Node, is_forbidden: bool) -> None:
    """As a full disk would. The node must have been started with `restore_signals=False`, or it gets SIGXFSZ."""
    resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (0 if is_forbidden else -1, -1))
