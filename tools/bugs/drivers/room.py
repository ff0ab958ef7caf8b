"""Faults that need a network and mounts of their own."""

import os
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path


def enter():
    if not os.environ.get("IN_OWN_NAMESPACES"):
        sys.exit("set-up: it needs namespaces of its own, so run it with python3 -m tools.bugs")


def sh(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


def small_disk(folder, size):
    folder.mkdir(parents=True, exist_ok=True)
    sh(f"mount -t tmpfs -o size={size},mode=700 tmpfs {folder}")


def fill_up(folder, leave=0):
    """Takes all room but `leave` bytes, and returns the file that holds it."""
    ballast = folder / "ballast"
    subprocess.run(["dd", "if=/dev/zero", f"of={ballast}", "bs=4096"], capture_output=True)
    os.truncate(ballast, max(0, ballast.stat().st_size - leave))
    return ballast


class Machine:
    """Runs a node under machine.c."""

    def __init__(self, node):
        self.node, self.file, self.missed = node, node.home / "machine", 0
        library = node.net.folder / "machine.so"
        if not library.exists():
            sh(f"cc -O2 -shared -fPIC -o {library} {Path(__file__).with_name('machine.c')} -ldl")
        self.file.write_bytes(bytes(24))
        self.env = {"LD_PRELOAD": str(library), "MACHINE": str(self.file)}

    def set(self, index, value):
        with open(self.file, "r+b") as file:
            os.pwrite(file.fileno(), struct.pack("q", value), 8 * index)

    def hang_disk(self, hung=True):
        self.set(1, hung)

    def suspend(self):
        self.node.child.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        self.since = time.monotonic_ns()

    def resume(self, clock_stood=True):
        self.missed += (time.monotonic_ns() - self.since) * clock_stood
        self.set(0, self.missed)
        self.node.child.send_signal(signal.SIGCONT)
