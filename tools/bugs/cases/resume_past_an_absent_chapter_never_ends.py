"""A stream that is resumed while one chapter is out of reach stays silent for good, though that chapter's keepers come back.

1. Twelve stores and five relays. Four readers take cursors and leave. One sender publishes 65 MB, which go to nine chapters.
2. The three homes of an early chapter are cut off. The readers resume, and get what lies before that chapter.
3. The cut heals after a minute. A stream that has lasted through it stays open, says that too few keepers can be reached, and gives
   nothing more. Pages from its cursor are served.

Promises: a stream resumes with no gap (P28), and a held-up one says `live` and goes on once the fault is over (P30, P31).
Cause: the backlog reads on past the absent chapter, and what it finds there is held for its predecessor. At 16 MiB the backlog
stops (`is_heavy` in `Stream::on_command`, mesh/src/order/stream.rs). But only the backlog can bring that predecessor, and each
probe rightly finds it unread. Unlike `resume_among_late_messages_never_ends`, no better proof would help.

It shows on about one ring in three. On others a page runs out of time during the cut, which ends the stream.

--control: nothing is cut off.
"""

import asyncio
import time
from itertools import groupby

from ..drivers.network import CUTS
from ..drivers.node import Node
from ..drivers.sessions import session, together
from ..drivers.steps import CONTROL, assume, finish, say
from ..drivers.timed import Reader

SECONDS, RATE, CUT, PATIENCE = 36, 30, 45, 40
CHAPTERS = ("impairment", 'largest_chapter = "6MB"')


def absentees(copies: list[frozenset[str]]) -> frozenset[str]:
    """The homes of an early chapter, without which the topic's own group and 27 MB of later chapters can be read."""
    parts = [(homes, len(list(run))) for homes, run in groupby(copies)]
    fitting = [
        homes
        for at, (homes, count) in enumerate(parts)
        if count > 20 and not homes & copies[0] and sum(later for others, later in parts[at:] if others != homes) > 450
    ]
    assume(fitting, "the chapters lie badly")
    return fitting[0]


async def read_for(seconds: float, ids: set[str], reader: Reader, node: Node) -> None:
    """Resumes whenever the stream ends."""
    until = time.monotonic() + seconds
    while ids - reader.came.keys() and time.monotonic() < until:
        await asyncio.sleep(0.5)
        if any(at > reader.opened and it["type"] == "error" for at, _, it in reader.notices):
            reader.leave()
            await reader.open(node)


async def run() -> tuple[list[int], int]:
    async with session(12, 5, [*CUTS, CHAPTERS]) as (net, calls):
        sender, readers = net.nodes[12], [(Reader(["t"]), it) for it in net.nodes[13:]]
        await asyncio.sleep(3)
        for reader, node in readers:
            await reader.follow(node)
            reader.leave()
        receipts, began = [], time.monotonic()
        for number in range(SECONDS * RATE):
            await asyncio.sleep(began + number / RATE - time.monotonic())
            status, receipt = await calls.publish(sender, "t", "x" * 60_000)
            assume(status == 201, f"a publish got {status}")
            receipts.append(receipt)
        ids, absent = {it["id"] for it in receipts}, absentees([frozenset(it["copies"]) for it in receipts])
        await asyncio.sleep(5)

        net.cut([] if CONTROL else [net.by_id[it] for it in absent])
        for reader, node in readers:
            await asyncio.sleep(4)
            await reader.open(node)
        await together(read_for(CUT, ids, *it) for it in readers)
        net.heal()
        await together(read_for(PATIENCE, ids, *it) for it in readers)
        for reader, node in readers:
            say([(round(at - reader.opened), it.get("notice", "ended")) for at, _, it in reader.notices])
            assume((await calls.page(node, "t", after=reader.cursors["t"]))[0] == 200, "pages are refused too")
        return [len(ids - it.came.keys()) for it, _ in readers], len(ids)


lacking, owed = asyncio.run(run())
finish(not any(lacking), f"up to {PATIENCE} s after the heal, streams lack {lacking} of {owed} acknowledged messages")
