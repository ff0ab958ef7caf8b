"""How a case waits, works side by side, and ends."""

import os
import sys
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Literal, NoReturn, TypeVar

T = TypeVar("T")
R = TypeVar("R")

CONTROL = "--control" in sys.argv
BEGAN = time.monotonic()


def say(*words: object) -> None:
    print(f"[{time.monotonic() - BEGAN:6.1f}]", *words, flush=True)


def need(holds: object, figure: str) -> None:
    if not holds:
        sys.exit(figure)


def assume(holds: object, why_not: str) -> None:
    """For what the set-up must have reached. Its failure says nothing about the bug."""
    need(holds, f"set-up: {why_not}")


def finish(is_right: object, figure: str) -> NoReturn:
    print(figure)
    sys.exit(not is_right)


def need_own_namespaces() -> None:
    assume(os.environ.get("IN_OWN_NAMESPACES"), "it needs namespaces of its own, so run it with python3 -m tools.bugs")


def within(seconds: float, check: Callable[[], object], step: float = 0.1) -> bool:
    """True once check() is, tried until the time is up."""
    deadline = time.monotonic() + seconds
    while not check():
        if time.monotonic() > deadline:
            return False
        time.sleep(step)
    return True


def slept(seconds: float) -> Literal[True]:
    """For a pause inside an expression."""
    time.sleep(seconds)
    return True


def each(work: Callable[[T], R], items: Iterable[T], threads: int = 32) -> list[R]:
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))


def background(work: Callable[..., object], *args: object) -> threading.Thread:
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def collect(into: list[T], items: Iterable[T]) -> None:
    """One at a time, so that another thread sees each as it comes."""
    for item in items:
        into.append(item)  # noqa: PERF402
