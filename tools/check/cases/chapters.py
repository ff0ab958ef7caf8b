"""A topic that is larger than any store must stay whole for every kind of reader."""

import re
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from ..irc import Irc, message
from ..record import Node
from .listeners import PROTOCOLS, Listener
from .stage import Stage, launch, page, publish, too_few_copies, until, walk

STORES, ROOM, SIZE, COUNT = 14, 40_000_000, 20_000, 5000
TOPIC = "topic0"
IRC_PAGE = 200


def by_irc(node: Node, forwards: bool) -> set[str]:
    """Lines of context, such as late messages, are read, but neither fill a page nor say where the next begins."""
    irc, seen, asked = Irc(node), set[str](), set[str]()
    command = f"AFTER #{TOPIC} timestamp=2020-01-01T00:00:00.000Z" if forwards else f"LATEST #{TOPIC} *"
    while command not in asked:
        asked.add(command)
        lines = [(it, line) for line in irc.ask(f"CHATHISTORY {command} {IRC_PAGE}") if (it := message(line))]
        seen.update(it.id for it, _ in lines)
        listed = [it for it, line in lines if "draft/chathistory-context" not in line.partition(" ")[0]]
        if len(listed) < IRC_PAGE:
            return seen
        edge = listed[-1 if forwards else 0]
        command = f"{'AFTER' if forwards else 'BEFORE'} #{TOPIC} msgid={edge.id}-{edge.sent_at}"
    raise RuntimeError(f"{node.name}'s history by IRC goes in a circle after {len(seen)} messages")


def a_topic_outgrows_its_stores(stage: Stage) -> Iterator[str]:
    network = stage.found(STORES, cells=2)
    network.configure(network.nodes, "store", f'max_bytes = "{ROOM}B"')
    launch(network)
    reader, writers, victims = network.nodes[0], network.nodes[:-2], network.nodes[-2:]
    start = page(reader, TOPIC)["newer"]

    def write(number: int) -> tuple[str, str]:
        answer, body = publish(writers[number % len(writers)], TOPIC, b"\xff" * SIZE)
        return (body["id"], "") if body else ("", answer.reason)

    listeners = [Listener(node, TOPIC, protocol) for node, protocol in zip(writers, PROTOCOLS, strict=False)]
    with ThreadPoolExecutor(4) as pool:
        answers = pool.map(write, range(COUNT))
        for _ in range(3):
            network.wait(8, 8)
            network.cut_power(victims)
            network.wait(6, 6)
            network.start(victims)
        ids, refusals = zip(*answers, strict=True)
    sent = {id: TOPIC for id in ids if id}
    if len(sent) < 0.99 * COUNT:
        yield f"{COUNT - len(sent)} of {COUNT} publishes were refused: {set(refusals)}"
    network.await_health(network.nodes)
    listeners.append(Listener(writers[3], TOPIC, "events", start))
    until(90, lambda: all(len(listener.deliveries()) >= len(sent) for listener in listeners))
    network.wait(2, 2)
    for listener in listeners:
        with listener:
            heard = {id for _, _, text in listener.heard for id in re.findall(r"\b[0-9a-f]{32}\b", text)}
            if lacking := [number for number, id in enumerate(sent) if id not in heard]:
                yield f"a stream by {listener.protocol} lacks {len(lacking)} of {len(sent)} messages: {lacking[:5]}"
    latest = page(reader, TOPIC, limit="1")
    ways = {
        "back": walk(reader, TOPIC, "before", latest["older"]) | {latest["messages"][0]["id"]},
        "forwards": walk(reader, TOPIC, "after", start),
        "back by IRC": by_irc(reader, False),
        "forwards by IRC": by_irc(reader, True),
    }
    for way, seen in ways.items():
        if missed := len(sent.keys() - seen):
            yield f"paging {way} misses {missed} of {len(sent)} messages"
    yield from too_few_copies(network.stop(), sent)


CASES = [a_topic_outgrows_its_stores]
