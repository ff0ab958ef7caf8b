"""The messages that a stream has given lately. A resumed one may repeat its last seconds, however many those held."""

import time
from datetime import datetime

# A generation ends once it spans so many seconds of the topic, but has a size between these. One sender's clock may
# be wrong, so it must also have lasted as long.
SPAN = 60
FEWEST = 8192
MOST = 500_000


class Seen:
    def __init__(self) -> None:
        self._ids: dict[str, int | None] = {}
        self._earlier: dict[str, int | None] = {}
        self._began: tuple[datetime, float] | None = None

    def __contains__(self, id: str) -> bool:
        return id in self._ids or id in self._earlier

    def add(self, id: str, sent_at: datetime) -> bool:
        """Returns whether it is new."""
        if id in self:
            return False
        self._ids[id] = None
        first_sent, first_read = self._began = self._began or (sent_at, time.monotonic())
        if len(self._ids) >= FEWEST:
            span = min((sent_at - first_sent).total_seconds(), time.monotonic() - first_read)
            if span >= SPAN or len(self._ids) >= MOST:
                self._earlier, self._ids, self._began = self._ids, {}, None
        return True

    def revise(self, id: str, version: int | None) -> int | None:
        """Notes which version of a seen message has been given, and returns the one that was noted before."""
        for generation in self._ids, self._earlier:
            if id in generation:
                before, generation[id] = generation[id], version
                return before
        return None
