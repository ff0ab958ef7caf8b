"""A loss on all three homes of a topic."""

import os
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NoReturn

from .history import Acked, missing
from .node import Node
from .steps import assume, finish, within

TOPICS = ["one", "two", "three"]


def copy(source: Path | str, target: Path) -> None:
    subprocess.run(["cp", "-a", source, target], check=True)


def cut_segment(store: Node) -> Callable[[], object]:
    """Cuts a stopped store's first segment short. Returns a function that puts it back."""
    segment = min(store.data.glob("log/*.log"))
    whole = segment.read_bytes()
    os.truncate(segment, 4096)
    return lambda: segment.write_bytes(whole)


def start_refusing(stores: Sequence[Node]) -> None:
    for store in stores:
        store.start()
    refuse = within(60, lambda: all("refusing reads" in str(it.health()[1]) for it in stores))
    assume(refuse, "the stores do not refuse reads")


def demand_no_hole(stores: Sequence[Node], acked: Acked) -> NoReturn:
    """Pages may be refused, and only a hole that lasts counts."""
    assume(within(30, lambda: all(it.health()[1] for it in stores)), "a store does not answer")
    within(30, lambda: all(it.ready() for it in stores) and missing(stores, acked) is not None)
    time.sleep(10)
    hole = missing(stores, acked)
    figure = "pages are refused" if hole is None else f"whole pages lack {hole} of {len(acked)} acknowledged messages"
    finish(not hole, figure)
