"""Fills topics, and compares their pages with what was acknowledged."""

import os
import sys
import time
from collections.abc import Sequence

from .api import Api, Json
from .steps import assume, each, need

Acked = dict[str, tuple[str, str]]
"""The topic and the text of each id."""


def walk(nodes: Sequence[Api], topic: str, limit: int = 500) -> list[Json] | None:
    """The whole topic, oldest first, a different node for each page. None if a page is refused."""
    messages: list[Json] = []
    query: Json = {"limit": limit}
    for turn in range(100_000):
        status, page = nodes[turn % len(nodes)].page(topic, **query)
        if status != 200:
            return None
        messages[:0] = page["messages"]
        if page["older"] is None:
            return messages
        query["before"] = page["older"]
    sys.exit("paging never ends")


def whole(nodes: Sequence[Api], topic: str) -> list[Json]:
    """The same, where no page may be refused."""
    messages = walk(nodes, topic)
    assert messages is not None, f"a page of {topic} was refused"
    return messages


def fill(nodes: Sequence[Api], topics: Sequence[str], count: int, size: int = 40) -> Acked:
    """Publishes so many messages, all of which must be acknowledged."""

    def one(n: int) -> tuple[str, tuple[str, str]]:
        topic, text = topics[n % len(topics)], f"{n} ".ljust(size, "x")
        node, key, deadline = nodes[n % len(nodes)], os.urandom(8).hex(), time.monotonic() + 30
        while True:
            status, reply = node.publish(topic, text, key)
            # So many at once can be more than the stores take.
            if reply.get("error") != "overloaded" or time.monotonic() >= deadline:
                break
            time.sleep(0.2)
        assume(status == 201, f"an honest publish got {status} {reply}")
        return reply["id"], (topic, text)

    acked = dict(each(one, range(count)))
    need(len(acked) == count, "two publishes share an id")
    return acked


def missing(nodes: Sequence[Api], acked: Acked) -> int | None:
    """How many acknowledged messages history lacks or alters. None if it refuses to answer."""
    topics = sorted({topic for topic, _ in acked.values()})
    walks = each(lambda topic: walk(nodes, topic), topics, threads=8)
    if None in walks:
        return None
    messages = [it for messages in walks for it in messages or []]
    seen = {it["id"]: (it["topic"], it.get("text")) for it in messages}
    need(len(seen) == len(messages), "history repeats a message")
    return sum(seen.get(key) != value for key, value in acked.items())
