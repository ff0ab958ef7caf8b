"""Who the clients are, and when they stop. They run in several processes, which share one record."""

import multiprocessing
import secrets
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from multiprocessing.synchronize import Barrier, Event
from pathlib import Path

from . import http_users, irc
from .crowd import Crowd
from .record import Journal, Node
from .socket_users import Pipeline, Subscriber

# Of writers, and as many again of readers, whose bursts would hold up a writer in the same process.
PROCESSES = 5
TOPICS = 160
FOLLOWED = 20
STREAMED = 50
WRITERS_A_NODE = 4
SYBILS_AT_ONCE = 8
# Against the honest publishes: those over HTTP, the honest pipelines' pages, and each adversary's of either kind.
HTTP_SHARE = 0.15
PAGE_SHARE = 0.1
ADVERSARY_SHARE = 0.1
# Messages a second through each honest node.
IRC_RATE = 2
# These also listen to the busiest topic, so their streams meet their limits.
LISTENERS = ("freeloader", "non_signer")
# For late deliveries and last checkpoints, once the load has stopped.
SETTLE = 15.0

Client = Callable[[], None]


def writers(crowd: Crowd, node: Node, rate: float) -> list[Client]:
    if not node.honest:
        count = SYBILS_AT_ONCE if node.adversary == "sybil" else 1
        each = ADVERSARY_SHARE * rate / count
        pages = 0 if node.adversary == "taker" else each
        return [Pipeline(crowd, node, each, pages).run for _ in range(count)]
    own = rate / len(crowd.honest)
    waiting: list[Client] = [partial(http_users.write, crowd, node, HTTP_SHARE * own / WRITERS_A_NODE)]
    talking: list[Client] = [partial(irc.talk, crowd, node, IRC_RATE)] if node.irc else []
    return [*waiting * WRITERS_A_NODE, *talking, Pipeline(crowd, node, (1 - HTTP_SHARE) * own, PAGE_SHARE * own).run]


def readers(crowd: Crowd, topics: list[str]) -> list[Client]:
    channels = [topic for topic in topics if topic in crowd.channels and crowd.honest[0].irc]
    return [
        *(partial(irc.listen, crowd, topic) for topic in channels[1:4]),
        partial(http_users.follow_many, crowd, topics[-4:]),
        partial(http_users.browse, crowd),
        partial(http_users.blunder, crowd),
        Subscriber(crowd, topics).run,
        *(partial(http_users.subscribe, crowd, topic, crowd.honest) for topic in topics[: STREAMED // PROCESSES]),
        *(partial(http_users.follow, crowd, topic) for topic in topics[: FOLLOWED // PROCESSES]),
    ]


def play(crowd: Crowd, nodes: list[Node], topics: list[str], rate: float, ended: Event, together: Barrier) -> None:
    """Loads `nodes` until the end, lets the network settle, and reads all of `topics`."""
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.SIG_IGN)
    with ThreadPoolExecutor(1000) as pool:
        try:
            reading = [pool.submit(reader) for reader in (readers(crowd, topics) if topics else [])]
            reading += [pool.submit(http_users.watch, crowd, node) for node in nodes]
            limited = [node for node in nodes if node.adversary in LISTENERS]
            reading += [pool.submit(http_users.subscribe, crowd, crowd.topics[0], [node]) for node in limited]
            writing = [pool.submit(writer) for node in nodes for writer in writers(crowd, node, rate)]
            ended.wait()
            crowd.stop_writing.set()
            for writer in writing:
                writer.result()
            together.wait()
            time.sleep(SETTLE)
            with ThreadPoolExecutor(4) as few:
                list(few.map(partial(http_users.read_all, crowd), topics))
                if any(node.adversary == "taker" for node in nodes):
                    list(few.map(partial(http_users.read_all, crowd), crowd.hoard))
            together.wait()
            crowd.stop_reading.set()
            time.sleep(SETTLE)
        except BaseException:
            together.abort()
            raise
        finally:
            for stop in (crowd.stop_writing, crowd.stop_reading, crowd.stop_polling):
                stop.set()
        for reader in reading:
            reader.result()


@contextmanager
def running(nodes: list[Node], record: Path, rate: float, seed: int, upgrading: Event | None = None) -> Iterator[None]:
    """The load lasts as long as the `with` block. Leaving it waits for the last reads."""
    # Fresh names, so that a network can be checked again.
    run = secrets.token_hex(4)
    topics = [f"check/{run}{'- '[number % 2]}é{number}" for number in range(TOPICS)]
    forks = multiprocessing.get_context("fork")
    parts: list[tuple[list[Node], list[str]]] = [(nodes[index::PROCESSES], []) for index in range(PROCESSES)]
    parts += [([], topics[index::PROCESSES]) for index in range(PROCESSES)]
    ended, together, processes = forks.Event(), forks.Barrier(len(parts)), []
    for index, part in enumerate(parts):
        crowd = Crowd(nodes, topics, Journal(record), seed, index, len(parts))
        if upgrading:
            crowd.is_upgrading = upgrading.is_set
        processes.append(forks.Process(target=play, args=(crowd, *part, rate, ended, together)))
        processes[-1].start()
    try:
        yield
    finally:
        ended.set()
        for process in processes:
            process.join()
    if any(process.exitcode for process in processes):
        raise RuntimeError("a client failed, so the record is not whole")
