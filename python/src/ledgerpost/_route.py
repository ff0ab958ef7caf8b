"""Which of a node's siblings a client uses. It moves only to one whose `Fitness` is better than its own's."""

import math
import os
import threading
import time
from collections import OrderedDict
from collections.abc import Callable, Iterable
from concurrent.futures import Future, as_completed, wait
from contextlib import suppress
from functools import cache
from typing import NamedTuple, TypeVar

from ._http import Fitness, Http
from .errors import Disconnected, Invalid, Overloaded, Unauthorized, Unavailable, Unreachable

T = TypeVar("T")

# While anything waits for the node, it is probed this often, in seconds. The others are probed after its head start.
PROBE_EVERY, HEAD_START = 1.5, 1.0
# A stream names the siblings only as it begins, so its node is asked for them this often.
LEARN_EVERY = 10.0
KEYS_KEPT = 10_000


class Try(NamedTuple):
    """The last try with a key that may have taken effect."""

    url: str
    #: How often the message has moved on from such a try.
    failovers: int
    at: float
    #: The node's run, no later than at the first such try. `None` for that try, until it has failed.
    first_run: str | None
    #: A call has failed since, and none has been acknowledged.
    is_in_doubt: bool = False


class Route:
    def __init__(self, url: str, token: str | None, timeout: float, siblings: Iterable[str] = ()) -> None:
        self._connect = cache(lambda url: Http(url, token, timeout, self._learn))
        self._first = self.http = self._connect(url)
        self._others = [self._connect(it) for it in siblings]
        self._used = {self._first, *self._others}
        self._lock_of = cache(lambda _pid: threading.Lock())
        self._reviewed_at = self._learnt_at = -math.inf
        self._tries: OrderedDict[object, Try | None] = OrderedDict()
        self.is_closed = False

    @property
    def siblings(self) -> list[str]:
        return [it.url for it in dict.fromkeys([self.http, *self._others]) if it is not self._first]

    @property
    def has_connected(self) -> bool:
        return any(it.has_connected for it in list(self._used))

    def watch(self, http: Http, work: Callable[[], T]) -> T:
        """Runs `work`, which waits for `http`, and gives it up once the route has moved on."""
        if self.is_closed:
            raise Invalid("the client is closed")
        try:
            answer = self._probe_during(http, work) if self.siblings else work()
        except (Disconnected, Overloaded, Unauthorized, Unavailable) as error:
            self._review(http, since=time.monotonic())
            # A node that has lost its disk knows no token.
            if isinstance(error, Unauthorized) and self.http is not http:
                raise Unreachable("the node does not know the token, and a sibling has taken over") from error
            raise
        if time.monotonic() - self._learnt_at > LEARN_EVERY:
            self._learnt_at = time.monotonic()
            _in_background(self.http.probe)
        return answer

    def check(self) -> None:
        """Comes before a write that no sibling could repeat, so that it is not spent on a node that has failed."""
        if self._reviewed_at < (since := time.monotonic() - PROBE_EVERY):
            self._review(self.http, since)

    def last_try(self, key: object) -> Try | None:
        return self._tries.get(key)

    def note_try(self, key: object, last: Try | None) -> None:
        self._tries[key] = last
        if len(self._tries) > KEYS_KEPT:
            self._tries.popitem(last=False)

    def close(self) -> None:
        self.is_closed = True
        for http in list(self._used):
            http.close()

    def _probe_during(self, http: Http, work: Callable[[], T]) -> T:
        result = _in_background(work)
        while not wait([result], PROBE_EVERY).done:
            self._review(http, since=time.monotonic() - PROBE_EVERY / 2)
            if self.http is not http and not result.done():
                raise Disconnected("the node did not answer, and a sibling has taken over")
        return result.result()

    def _learn(self, http: Http, urls: list[str]) -> None:
        # A token never goes from TLS to plain text.
        schemes = ("https://",) if self._first.url.lower().startswith("https:") else ("https://", "http://")
        if http is self.http:
            self._others = [self._connect(it) for it in urls if it.startswith(schemes)]
            self._used.update(self._others)
            self._learnt_at = time.monotonic()

    def _review(self, http: Http, since: float) -> None:
        """One that has ended `since` then will do, so that many threads share it."""
        if self.is_closed or not self.siblings:
            return
        with self._lock_of(os.getpid()):
            if self.http is not http or self._reviewed_at >= since:
                return
            probes = {_in_background(http.probe): http}
            if not any(it.result() is Fitness.FIT for it in wait(probes, HEAD_START).done):
                others = {self._first, *self._others} - {http}
                probes |= {_in_background(it.probe): it for it in others}
            fitness = {http: Fitness.NONE}
            with suppress(TimeoutError):
                for probe in as_completed(probes, PROBE_EVERY + HEAD_START):
                    fitness[probes[probe]] = probe.result()
                    if probe.result() is Fitness.FIT:
                        break
            # Of equals it takes the first, which is its own.
            self.http = max(fitness, key=lambda it: fitness[it])
            if self.http is not http:
                self._others = [*self._others, http]
            self._reviewed_at = time.monotonic()


def _in_background(work: Callable[[], T]) -> Future[T]:
    """Unlike an executor's, its thread does not hold up the program's end."""
    result: Future[T] = Future()

    def run() -> None:
        try:
            result.set_result(work())
        except BaseException as error:  # noqa: BLE001
            result.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return result
