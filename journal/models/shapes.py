"""Packets that live messages take under different shapes of tree. See ../what-a-delivery-costs.md.

    shapes.py NODES CELLS MOST_SUBSCRIBERS SECONDS

The traffic is harborline.toml's, with a quarter more for adversaries. Nothing is lost.
"""

import math
import random
import sys
from collections import Counter, defaultdict
from itertools import accumulate

ROOM, OVERHEAD, QUIET, LONGEST_UNANSWERED = 1390, 280, 0.24, 2.0
Link = tuple[int, int]
Message = tuple[float, int, int]


def packets(arrivals: list[tuple[float, int]], wait: float) -> tuple[int, int]:
    """Those with messages on a link that sends once in `wait`, and the acknowledgements."""
    batches: list[tuple[float, int]] = []
    for at, size in sorted(arrivals):
        if batches and at <= batches[-1][0]:
            batches[-1] = (batches[-1][0], batches[-1][1] + size)
        else:
            batches.append((max(at, batches[-1][0] + wait) if batches else at, size))
    acks, since = 0, math.inf
    for (at, _), (following, _) in zip(batches, [*batches[1:], (math.inf, 0)]):
        since = min(since, at)
        if following - at > QUIET or at - since > LONGEST_UNANSWERED:
            acks, since = acks + 1, math.inf
    return sum(math.ceil(size / ROOM) for _, size in batches), acks


def main() -> None:
    nodes, cells, most, seconds = map(int, sys.argv[1:])
    stores, topics, rng = nodes * 3 // 20, nodes * 15 // 2, random.Random(1)
    exponent, publishes = math.log(most / 3) / math.log(topics / 2), nodes * seconds // 4
    weights = list(accumulate((rank + 1) ** -0.8 for rank in range(topics)))
    messages: list[Message] = [
        (rng.uniform(0, seconds), topic, OVERHEAD + int(rng.lognormvariate(math.log(250), 1.07)))
        for topic in rng.choices(range(topics), cum_weights=weights, k=publishes * 5 // 4)
    ]
    crowds = {it: rng.sample(range(nodes), round(most * (it + 1) ** -exponent)) for _, it, _ in messages}

    def links(topic: int, hubs: int) -> set[Link]:
        """With `hubs` in all, a topic that has two subscribers for each goes by them."""
        root, crowd = random.Random(topic).randrange(stores), crowds[topic]
        if hubs and len(crowd) >= 2 * hubs:
            feeders = [it % hubs for it in crowd]
        else:
            near = range(root % cells, stores, cells)
            spreaders = random.Random(topic).sample(near, min(len(near), len(crowd) // 6))
            feeders = [spreaders[at % len(spreaders)] if len(crowd) > 8 else root for at in range(len(crowd))]
        return {(root, it) for it in feeders if it != root} | set(zip(feeders, crowd))

    for hubs, wait in [(0, 0), (0, 0.16), (0, 0.32), (cells, 0.16), (3 * cells, 0.16), (6 * cells, 0.16)]:
        ways = {topic: links(topic, hubs) for topic in crowds}
        traffic: dict[Link, list[tuple[float, int]]] = defaultdict(list)
        for at, topic, size in messages:
            for link in ways[topic]:
                traffic[link].append((at, size))
        full, acks, load = 0, 0, Counter[int]()
        for (sender, _), arrivals in traffic.items():
            sent, answers = packets(arrivals, wait)
            full, acks = full + sent, acks + answers
            load[sender] += sent + answers
        floor = sum(size * len(crowds[topic]) for _, topic, size in messages) / ROOM
        print(
            f"{hubs} hubs, {wait} s: {full / publishes:.1f} + {acks / publishes:.1f} a publish,",
            f"floor {floor / publishes:.1f}, busiest store {max(load.values()) / seconds:.0f} a second",
        )


if __name__ == "__main__":
    main()
