"""The guarantees about messages. Each check yields a line for each violation."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import accumulate

from .record import Call, Delivery, Message, Notice, Page, Publish, Record, Subscribe

COPIES = 3
# An IRC reader cannot resume, so it is owed only what was acknowledged this long before its connection broke.
HELD_UP = 90.0


def three_stores_acknowledge(record: Record) -> Iterator[str]:
    """IRC's echo does not name them."""
    stores = {node.id for node in record.nodes.values() if "store" in node.roles}
    for publish in record.all(Publish):
        if publish.via == "irc":
            if publish.status == 201 and not publish.message:
                yield f"{publish.node} at {publish.start:.1f} neither echoed nor refused a line of IRC"
        elif publish.message and len(stores.intersection(publish.copies)) < COPIES:
            yield f"{publish.message.id} was acknowledged with the copies {publish.copies}"


def three_disks_hold(record: Record) -> Iterator[str]:
    if record.disks is None:
        return
    copies = Counter(held for disk in record.disks.values() for held in disk)
    for topic, messages in record.acknowledged.items():
        for message, at in messages.items():
            if copies[message.id] < COPIES:
                yield f"{message.id} of {topic}, acknowledged at {at:.1f}, is on {copies[message.id]} disks"


def served(record: Record) -> set[Message]:
    messages = {message for page in record.all(Page) for message in page.messages}
    messages.update(delivery.message for delivery in record.all(Delivery))
    return messages.union(*record.acknowledged.values())


def messages_are_unaltered(record: Record) -> Iterator[str]:
    for message in served(record):
        if message.fingerprint not in record.attempts:
            yield f"{message.id} was served, but nobody published it"
        elif record.attempts[message.fingerprint][0].stamp not in (None, message.sent_at):
            yield f"{message.id} was served with another time than its stamp"


def messages_are_verified(record: Record) -> Iterator[str]:
    """Only those of release 0.1.0 are not signed."""
    if not any(note.kind == "upgrade" for note in record.notes):
        for page in record.all(Page):
            if page.unverified:
                yield f"a page from {page.node} at {page.start:.1f} had {page.unverified} unverified messages"


def nothing_is_said_to_have_expired(record: Record) -> Iterator[str]:
    """No run lasts 30 days, whatever the clocks and one store's config say."""
    for page in record.all(Page):
        if page.expired:
            yield f"a page of {page.topic} from {page.node} at {page.start:.1f} said so"
    for notice in record.all(Notice):
        if notice.kind == "expired":
            yield f"the stream of reader {notice.reader} said so at {notice.at:.1f}"


def a_retry_is_the_same_message(record: Record) -> Iterator[str]:
    versions = defaultdict(list)
    for message in served(record):
        versions[message.fingerprint].append(message)
    for fingerprint, attempts in record.attempts.items():
        first, last = attempts[0], attempts[-1]
        # A key is on the disk of the node that took the publish. A stamp needs no disk.
        lost_its_key = not first.stamp and record.noted("disk", first.node, first.start, last.end)
        if len(versions[fingerprint]) > 1 and not lost_its_key:
            yield f"one publish through {first.node} at {first.start:.1f} became {versions[fingerprint]}"


def writers_keep_their_order(record: Record) -> Iterator[str]:
    """A clock that is set back excuses one step back, which may come as late as the node's next start."""
    latest: dict[tuple[int, str], Message] = {}
    steps: Counter[tuple[int, str]] = Counter()
    for publish in record.all(Publish):
        if not publish.message:
            continue
        sender = publish.writer, publish.topic
        if publish.message < latest.get(sender, publish.message):
            steps[sender] += 1
            if steps[sender] > record.noted("clock", publish.node, 0, publish.end):
                yield f"{publish.message.id}, sent through {publish.node} after {latest[sender].id}, sorts before it"
        latest[sender] = publish.message


def readers(record: Record, forwards: bool) -> list[list[Page]]:
    """The pages that each reader got."""
    pages = defaultdict(list)
    for page in record.all(Page):
        if page.status == 200 and page.forwards == forwards and (page.complete or not page.partial):
            pages[page.reader].append(page)
    return list(pages.values())


def pages_are_well_formed(record: Record) -> Iterator[str]:
    for page in record.all(Page):
        if (
            len(page.messages) > page.limit
            or not (page.complete or page.partial)
            or page.messages != sorted(set(page.messages))
        ):
            yield f"a page from {page.node} at {page.start:.1f} is too long, partial, or out of order"
    for pages in readers(record, forwards=False):
        messages = [message for page in reversed(pages) for message in page.messages]
        if messages != sorted(set(messages)):
            yield f"paging back through {pages[0].topic} from {pages[0].start:.1f} gave messages out of order"


def history_has_no_hole(record: Record) -> Iterator[str]:
    """Paging back shows all that was acknowledged before it began, as far back as it goes."""
    histories = {topic: sorted(messages) for topic, messages in record.acknowledged.items()}
    # For each message, the earliest acknowledgement of it or of any that sorts after it.
    earliest = {
        topic: list(accumulate((record.acknowledged[topic][message] for message in reversed(history)), min))[::-1]
        for topic, history in histories.items()
    }
    for pages in readers(record, forwards=False):
        topic, start = pages[0].topic, pages[0].start
        seen = {message for page in pages for message in page.messages}
        if not seen and not pages[-1].last:
            continue
        history, end = histories.get(topic, []), bisect_left(earliest.get(topic, []), start)
        for message in history[0 if pages[-1].last else bisect_left(history, min(seen)) : end]:
            if message not in seen and (at := record.acknowledged[topic][message]) < start:
                nodes = [page.node for page in pages]
                yield f"{message.id} of {topic}, acknowledged at {at:.1f}, is not in pages of {nodes} at {start:.1f}"


def everything_is_readable_at_the_end(record: Record) -> Iterator[str]:
    reads = sorted((pages[0].start, pages[0].topic) for pages in readers(record, forwards=False) if pages[-1].last)
    whole = {topic: start for start, topic in reads}
    for topic, messages in record.acknowledged.items():
        if whole.get(topic, -math.inf) < max(messages.values()):
            yield f"{topic} could not be read to its start after its last publish"


def cursors_miss_nothing(record: Record) -> Iterator[str]:
    """A reader that is told of no more has all that was sent since it began and acknowledged before it asked."""
    for first, *pages in readers(record, forwards=True):
        acknowledged = record.acknowledged.get(first.topic, {})
        due = sorted(((at, m) for m, at in acknowledged.items() if record.first_sent(m) > first.end), reverse=True)
        seen: set[Message] = set()
        for page in pages:
            seen.update(page.messages)
            while page.last and due and due[-1][0] < page.start:
                at, message = due.pop()
                if message not in seen:
                    yield f"{message.id} of {page.topic}, acknowledged at {at:.1f}, was skipped at {page.start:.1f}"
        if due:
            yield f"a reader of {first.topic} never caught up with {len(due)} messages"


def arrivals(record: Record) -> Iterator[tuple[Subscribe, Message, float, float | None]]:
    """Each delivery that was owed: its reader's first stream, the message, its acknowledgement and its arrival."""
    first: dict[int, Subscribe] = {}
    for stream in record.all(Subscribe):
        if stream.status == 200 and record.nodes[stream.node].honest:
            first.setdefault(stream.reader, stream)
    arrived = {(delivery.reader, delivery.message): delivery.at for delivery in reversed(record.all(Delivery))}
    ended = {notice.reader: notice.at for notice in record.all(Notice) if notice.kind == "ended"}
    for stream in first.values():
        until = ended.get(stream.reader, math.inf) - HELD_UP if stream.via == "irc" else math.inf
        for message, at in record.acknowledged.get(stream.topic, {}).items():
            if record.first_sent(message) > stream.end and at < until:
                yield stream, message, at, arrived.get((stream.reader, message))


def live_delays(record: Record, counts: Callable[[Call], bool]) -> Iterator[float]:
    """From a message's first sending, if its reader's stream was open by then and the wait began in a time that counts.

    A reader that moved on before the message came waited at least until it moved.
    """
    streams: dict[int, list[Subscribe]] = defaultdict(list)
    for stream in record.all(Subscribe):
        streams[stream.reader].append(stream)
    for first, message, at, arrived in arrivals(record):
        sent, own = record.first_sent(message), streams[first.reader]
        index = bisect_left(own, sent, key=lambda stream: stream.start)
        stream, moved = own[index - 1], own[index].start if index < len(own) else math.inf
        if arrived and stream.status == 200 and stream.end < sent and counts(Call(stream.node, sent, at, 200)):
            yield min(arrived, moved) - sent


def streams_miss_nothing(record: Record) -> Iterator[str]:
    for stream, message, at, arrived in arrivals(record):
        if arrived is None:
            yield f"{message.id} of {stream.topic}, acknowledged at {at:.1f}, never reached reader {stream.reader}"


def one_stream_repeats_nothing(record: Record) -> Iterator[str]:
    given: dict[int, set[Message]] = {}
    for event in record.events:
        if isinstance(event, Subscribe):
            given[event.reader] = set()
        elif isinstance(event, Delivery):
            if event.message in given[event.reader]:
                yield f"{event.message.id} came twice on one stream of reader {event.reader}, at {event.at:.1f}"
            given[event.reader].add(event.message)


def streams_keep_a_senders_order(record: Record) -> Iterator[str]:
    """Of what was sent after a reader began, and after the last node was upgraded."""
    upgraded = max((note.at for note in record.notes if note.kind == "upgrade"), default=0)
    senders = {it.message: (it.writer, it.node) for it in record.all(Publish) if it.message}
    began = {stream.reader: stream.end for stream in reversed(record.all(Subscribe)) if stream.status == 200}
    seen: set[tuple[int, Message]] = set()
    latest: dict[tuple[int, tuple[int, str]], Message] = {}
    for delivery in record.all(Delivery):
        reader, message = delivery.reader, delivery.message
        if (reader, message) in seen or message not in senders:
            continue
        seen.add((reader, message))
        sent = record.first_sent(message)
        before = latest.setdefault((reader, senders[message]), message)
        if sent >= record.first_sent(before):
            latest[reader, senders[message]] = message
        elif message < before and sent > max(upgraded, began.get(reader, math.inf)):
            yield f"{before.id} reached reader {reader} before its sender's {message.id}, which came at {delivery.at:.1f}"


CHECKS = [
    three_stores_acknowledge,
    three_disks_hold,
    messages_are_unaltered,
    messages_are_verified,
    nothing_is_said_to_have_expired,
    a_retry_is_the_same_message,
    writers_keep_their_order,
    pages_are_well_formed,
    history_has_no_hole,
    everything_is_readable_at_the_end,
    cursors_miss_nothing,
    streams_miss_nothing,
    one_stream_repeats_nothing,
    streams_keep_a_senders_order,
]
