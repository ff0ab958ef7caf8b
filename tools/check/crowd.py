"""What the clients of one process share."""

import itertools
import random
import threading
from collections.abc import Callable, Iterator

from .record import Journal, Node

PAUSE = 0.25
LARGEST = 65_536
HOARD = 20


def largest(number: int) -> bytes:
    return f"{number}\n".encode().ljust(LARGEST, b"\xff")


class Crowd:
    """The `index`-th of `count` crowds. They draw the same topics, and no number twice."""

    def __init__(
        self, nodes: list[Node], topics: list[str], journal: Journal, seed: int, index: int, count: int
    ) -> None:
        self.honest = [node for node in nodes if node.honest]
        self.topics, self.journal = topics, journal
        self.hoard = [f"{topic} taken" for topic in topics[:HOARD]]
        """The topics that takers fill."""
        self.channels = [topic for topic in topics if " " not in topic]
        """Those that IRC can name."""
        self.is_upgrading: Callable[[], bool] = lambda: False
        self.weights = list(itertools.accumulate(1 / rank for rank in range(1, len(topics) + 1)))
        self.random = random.Random(seed * count + index)
        self.numbers = itertools.count(index + count, count)
        self.stop_writing, self.stop_reading, self.stop_polling = (threading.Event() for _ in range(3))

    def tour(self, nodes: list[Node] | None = None) -> Iterator[Node]:
        """A client's node for each step. During an upgrade it stays with one, as the changelog asks."""
        while True:
            yield (node := self.random.choice(nodes or self.honest))
            while self.is_upgrading():
                yield node

    def topic(self) -> str:
        return self.random.choices(self.topics, cum_weights=self.weights)[0]

    def payload(self, number: int) -> bytes:
        """A quarter are not text, and a few are as large as allowed."""
        if self.random.random() < 0.0005:
            return largest(number)
        size = min(int(self.random.lognormvariate(5.0, 1.2)), 32_000)
        filler = self.random.randbytes(size)
        return f"{number}\n".encode() + (filler if size % 4 == 0 else filler.hex().encode())

    def stay(self) -> float:
        """How long a subscriber stays with one node."""
        return self.random.expovariate(1 / 60)
