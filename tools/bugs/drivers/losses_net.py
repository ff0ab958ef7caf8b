"""A loss on three keepers, on a network of core_net.py."""

import os
import subprocess
import sys
import time

from harness import missing, need, within

CONTROL = "--control" in sys.argv
TOPICS = ["one", "two", "three"]


def copy(source, target):
    subprocess.run(["cp", "-a", source, target], check=True)


def cut_segment(store):
    """Cuts a stopped store's first segment short. Returns a function that puts it back."""
    segment = min(store.data.glob("log/*.log"))
    whole = segment.read_bytes()
    os.truncate(segment, 4096)
    return lambda: segment.write_bytes(whole)


def start_refusing(stores):
    for store in stores:
        store.start()
    need(
        within(60, lambda: all("refusing reads" in str(it.health()) for it in stores)),
        "set-up: the stores do not refuse reads",
    )


def demand_no_hole(stores, acked):
    """Ends the script. Pages may be refused, and only a hole that lasts counts."""
    need(within(30, lambda: all(it.health() for it in stores)), "set-up: a store does not answer")
    within(30, lambda: all(it.ready() for it in stores) and missing(stores, acked) is not None)
    time.sleep(10)
    hole = missing(stores, acked)
    print("pages are refused" if hole is None else f"whole pages lack {hole} of {len(acked)} acknowledged messages")
    sys.exit(bool(hole))
