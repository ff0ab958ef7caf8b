"""A stream that gets no messages says why."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator

from .answers import ANSWER_WITHIN
from .faults import calm, outages, overlaps
from .ledgers import OVERSHOOT
from .record import Call, Delivery, Notice, Record, Subscribe


def silences(record: Record) -> Iterator[tuple[Subscribe, Call, int]]:
    """Each time that an open stream said nothing, from the first message that it missed, and how many it missed."""
    acknowledged: dict[str, list[float]] = defaultdict(list)
    acknowledged |= {topic: sorted(times.values()) for topic, times in record.acknowledged.items()}
    streams: dict[int, tuple[Subscribe, float]] = {}
    interrupted: set[int] = set()
    for event in record.events:
        if isinstance(event, Subscribe) and event.status == 200:
            streams[event.reader] = event, event.end
            interrupted.discard(event.reader)
        elif isinstance(event, Delivery | Notice) and event.reader in streams:
            stream, since = streams[event.reader]
            times = acknowledged[stream.topic]
            first, last = bisect_left(times, since), bisect_left(times, event.at)
            if last > first and event.reader not in interrupted:
                yield stream, Call(stream.node, times[first], event.at, 200), last - first
            streams[event.reader] = stream, event.at
            match event:
                case Notice(kind="ended"):
                    del streams[event.reader]
                case Notice(kind="interrupted"):
                    interrupted.add(event.reader)
                case Notice(kind="live"):
                    interrupted.discard(event.reader)


def streams_are_never_silent(record: Record) -> Iterator[str]:
    """For 500 messages. Near a fault, it may take as long to find out as any answer does.

    Release 0.1.0 had no notices, so a node counts from its upgrade.
    """
    is_calm, down = calm(record), {node: outages(record, node) for node in record.nodes}
    honest = next(node.name for node in record.nodes.values() if node.honest)
    for stream, gap, missed in silences(record):
        is_old = record.noted("upgrade", gap.node, gap.start, math.inf)
        if missed > OVERSHOOT and not (is_old or overlaps(gap, down[gap.node])):
            took = gap.end - gap.start
            if took > ANSWER_WITHIN or is_calm(Call(honest, gap.start, gap.end, 200)):
                yield f"{gap.node} told reader {stream.reader} nothing of {missed} messages in {took:.1f} s from {gap.start:.1f}"


def a_freeloaders_stream_ends_over_quota(record: Record) -> Iterator[str]:
    ended = {notice.reader for notice in record.all(Notice) if (notice.kind, notice.error) == ("ended", "over_quota")}
    for node in (node.name for node in record.nodes.values() if node.adversary == "freeloader"):
        streams = [stream for stream in record.all(Subscribe) if stream.node == node]
        if streams and not any(stream.error == "over_quota" or stream.reader in ended for stream in streams):
            yield f"none of {node}'s {len(streams)} streams was refused or ended as over its quota"


CHECKS = [streams_are_never_silent, a_freeloaders_stream_ends_over_quota]
