"""When a call is tried again, and what its failure says of its effect."""

import random
import time
from collections.abc import Callable, Iterator
from enum import Enum, auto
from functools import partial
from typing import TypeVar

from ._http import Http
from ._route import Route, Try
from .errors import Disconnected, LedgerpostError, OverQuota, TemporaryError, Unconfirmed, Unreachable

T = TypeVar("T")

PATIENCE = 30.0
# A node remembers a key for 10 minutes, and a later try would make a second message.
KEY_LIFE, KEY_PATIENCE = 600.0, 540.0
MOST_FAILOVERS = 16
FIRST_PAUSE = 0.2
LONGEST_PAUSE = 4.0
UNSENT = " (this try was not sent)"


class Effect(Enum):
    #: It changes nothing that anybody sees.
    NONE = auto()
    #: Making it twice is the same as making it once, through any siblings.
    PORTABLE = auto()
    #: The same, but only through one node.
    IDEMPOTENT = auto()
    #: A second try could make a second room, link or token.
    NOT_IDEMPOTENT = auto()


def backoff() -> Iterator[float]:
    """Pauses that grow, with jitter so that a node's clients do not return together."""
    longest = FIRST_PAUSE
    while True:
        yield random.uniform(longest / 2, longest)
        longest = min(2 * longest, LONGEST_PAUSE)


def retry(
    route: Route,
    attempt: Callable[[Http, Try], T],
    patience: float,
    effect: Effect,
    key: str | None = None,
    place: object = None,
) -> T:
    """`attempt` gets the node, and which try it is. A `key` holds in its `place`."""
    if key is not None:
        patience = min(patience, KEY_PATIENCE)
    elapsed, pauses = _stopwatch(), backoff()
    last = route.last_try((place, key))
    if last and effect is Effect.IDEMPOTENT and time.time() - last.at > KEY_LIFE:
        last = None
    in_doubt = last is not None and last.is_in_doubt
    while True:
        if effect in (Effect.IDEMPOTENT, Effect.NOT_IDEMPOTENT) and last is None:
            route.check()
        http = route.http
        failovers, first_run = (last.failovers + (last.url != http.url), last.first_run) if last else (0, None)
        this = Try(http.url, failovers, time.time(), first_run or http.run)
        if failovers > (MOST_FAILOVERS if effect is Effect.PORTABLE else 0):
            moved = Disconnected("a sibling has taken over from the node that may have it")
            raise _unconfirmed(moved, key) from moved
        if key is not None:
            route.note_try((place, key), this)
        try:
            return route.watch(http, partial(attempt, http, this._replace(first_run=first_run)))
        except LedgerpostError as error:
            if _leaves_doubt(error, effect):
                run = error.run if isinstance(error, TemporaryError) else None
                last, in_doubt = this._replace(first_run=first_run or run or this.first_run, is_in_doubt=True), True
            if key is not None:
                route.note_try((place, key), last)
            is_safe = not (in_doubt and effect is Effect.NOT_IDEMPOTENT)
            if is_safe and isinstance(error, TemporaryError) and _may_pass_soon(error, route):
                pause = max(next(pauses), error.retry_after) if route.http is http else 0
                if elapsed() + pause < patience:
                    time.sleep(pause)
                    # The machine may have slept for much longer.
                    if elapsed() < patience:
                        continue
            if in_doubt:
                raise _unconfirmed(error, key) from error
            raise


def _leaves_doubt(error: LedgerpostError, effect: Effect) -> bool:
    was_unsent = isinstance(error, Unreachable) or str(error).endswith(UNSENT)
    return effect is not Effect.NONE and isinstance(error, TemporaryError) and not was_unsent


def _may_pass_soon(error: TemporaryError, route: Route) -> bool:
    """An address at which nothing has ever listened is more likely wrong than down."""
    return route.has_connected and not isinstance(error, OverQuota)


def _unconfirmed(last: LedgerpostError, key: str | None) -> Unconfirmed:
    error = Unconfirmed(f"it was not acknowledged, and may yet take effect: {str(last).removesuffix(UNSENT)}")
    error.key = key
    return error


def _stopwatch() -> Callable[[], float]:
    """The steady clock stops while the machine sleeps, and the wall clock can be set back."""
    steady, wall = time.monotonic(), time.time()
    return lambda: max(time.monotonic() - steady, time.time() - wall)
