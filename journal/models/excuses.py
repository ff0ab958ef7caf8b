"""Every history of one group of five, one message and one excused keeper, A. See `an-excuse-outlasts-a-restart.md`.

At the end one keeper is absent, any others have rebooted, and up to two of those are on any earlier disk.
A hole is a catch-up that ends though no source has the message, or knows that the group has ended.
"""

from collections.abc import Callable, Iterator, Sequence
from itertools import combinations, product

ALL, A = range(5), 0
# What a fellow has saved of A. From AFTER on, A has begun a new life: straight after its excuse, or not.
OPEN, EXCUSED, RETURNED, AFTER, LATER = range(5)
# What a disk knows of A, and whether it would keep a reader from a hole.
Content = tuple[int, bool]
# Each is all that it has ever been.
Disks = tuple[tuple[Content, ...], ...]
State = tuple[Disks, int, bool]


def save(disks: Disks, keepers: Sequence[int], change: Callable[[int, bool], Content]) -> Disks:
    return tuple(
        (*it, change(*it[-1])) if at in keepers and change(*it[-1]) != it[-1] else it for at, it in enumerate(disks)
    )


def steps(state: State, rules: list[str]) -> Iterator[State]:
    disks, a, is_sent = state
    if a == OPEN:
        # Clearing leaves the message on three fellows. That the group has ended is no fellow's secret then.
        for homes in combinations(ALL[1:], 3):
            copied = save(disks, homes, lambda known, has: (known, has or is_sent))
            yield save(copied, ALL[1:], lambda _, has: (EXCUSED, has)), EXCUSED, is_sent
    for savers in combinations(ALL[1:], 3):
        if a == EXCUSED:
            yield save(disks, savers, lambda _, has: (RETURNED, has)), RETURNED, is_sent
        if a in (EXCUSED, RETURNED):
            yield save(disks, savers, lambda known, has: (AFTER if known == EXCUSED else LATER, has)), AFTER, is_sent
    # Three acknowledge the message, or end the group for a successor that does.
    for three in combinations(ALL, 3):
        if not is_sent and (A not in three or a != EXCUSED or "a fenced keeper ends groups" in rules):
            yield save(disks, three, lambda known, _: (known, True)), a, True


def serves(sources: dict[int, Content], whole: list[int], rules: list[str]) -> bool:
    if len(whole) >= 3:
        return True
    if A not in sources:
        return max(it[0] for it in sources.values()) == EXCUSED
    if "an excuse outlasts a restart" not in rules or A in whole or len(whole) < 2:
        return False
    # A has just begun a life. It is the first since its excuse unless some source knows of another.
    is_first = all(it[0] < AFTER for it in sources.values())
    words = [sources[it][0] == EXCUSED and is_first or sources[it][0] == AFTER and "or two" in rules for it in whole]
    return any(words) if "on one word" in rules else all(words)


def holes(disks: Disks, rules: list[str]) -> Iterator[bool]:
    for four in combinations(ALL, 4):
        for old in combinations(four, 2):
            for earlier in product(*(disks[it] for it in old)):
                sources = {it: disks[it][-1] for it in four} | dict(zip(old, earlier, strict=True))
                whole = [it for it in four if it not in old]
                yield serves(sources, whole, rules) and not any(it[1] for it in sources.values())


for rules in [
    ["a fenced keeper ends groups"],
    ["a fenced keeper ends groups", "an excuse outlasts a restart"],
    [],
    ["an excuse outlasts a restart"],
    ["an excuse outlasts a restart", "on one word"],
    ["an excuse outlasts a restart", "or two"],
]:
    seen: set[State] = set()
    queue: list[State] = [((((OPEN, False),),) * 5, OPEN, False)]
    while queue:
        if (state := queue.pop()) not in seen:
            seen.add(state)
            queue.extend(steps(state, rules))
    print(len(seen), "states,", sum(it[2] and any(holes(it[0], rules)) for it in seen), "with a hole:", rules)
