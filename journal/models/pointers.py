"""Every order of events for one topic's pointers, among four honest keepers and a liar.

The liar is the author of all pointers, and may claim to hold or lack any. A keeper takes CAP of them from publishes.
A writer uses one that four keepers claim. A reader ignores one that three lack, where a refilling keeper's lack does not count.
One honest keeper at a time is refilled, as after a lost disk or a change of group.
"""

from collections import deque
from collections.abc import Iterator
from functools import cache
from itertools import combinations, product
from typing import NamedTuple

CAP, HONEST, POINTERS = 1, 4, frozenset("abc")
Held = frozenset[str]


class Rule(NamedTuple):
    words: int  # Fellows that must show a pointer before it is copied.
    capped: bool  # The cap holds for copies too.
    unheard: int  # Honest fellows that a refill may do without.


class State(NamedTuple):
    disks: tuple[Held, ...]
    refilling: int | None
    used: Held


@cache
def copies(own: Held, fellows: tuple[Held, ...], rule: Rule) -> set[Held]:
    """What the keeper may hold after it has compared with its fellows."""
    outcomes: set[Held] = set()
    lies = [set(it) for size in range(len(POINTERS) + 1) for it in combinations(POINTERS, size)]
    sources = [it for unheard in range(rule.unheard + 1) for it in combinations(fellows, len(fellows) - unheard)]
    for lie, heard in product(lies, sources):
        new = [it for it in POINTERS - own if sum(it in disk for disk in (*heard, lie)) >= rule.words]
        room = min(len(new), CAP - len(own)) if rule.capped else len(new)
        outcomes.update(own.union(taken) for taken in combinations(new, room))
    return outcomes


def successors(state: State, rule: Rule) -> Iterator[State]:
    for keeper, own in enumerate(state.disks):
        after = None if state.refilling == keeper else state.refilling
        fellows = tuple(sorted(state.disks[:keeper] + state.disks[keeper + 1 :], key=hash))
        changes = [(held, after) for held in copies(own, fellows, rule)]
        changes += [(own | {it}, state.refilling) for it in POINTERS if len(own) < CAP]
        changes += [(frozenset(), keeper)] * (state.refilling is None)
        for held, refilling in changes:
            yield State((*state.disks[:keeper], held, *state.disks[keeper + 1 :]), refilling, state.used)
    yield state._replace(used=state.used | {it for it in POINTERS if sum(it in disk for disk in state.disks) + 1 >= 4})


def lacks(state: State, pointer: str) -> int:
    return sum(pointer not in disk for keeper, disk in enumerate(state.disks) if keeper != state.refilling)


def explore(rule: Rule) -> str:
    start = State((frozenset(),) * HONEST, None, frozenset())
    seen, queue = {start}, deque([start])
    while queue:
        new = set(successors(queue.popleft(), rule)) - seen
        seen |= new
        queue.extend(new)
    hides = any(lacks(state, it) + 1 >= 3 for state in seen for it in state.used)
    most = max(sum(lacks(state, it) < 3 for it in POINTERS) for state in seen if state.refilling is None)
    return f"{len(seen)} states; a used chapter can be hidden: {hides}; readers follow up to {most} of {len(POINTERS)}"


if __name__ == "__main__":
    for each in map(Rule._make, product((1, 2), (False, True), (0, 1))):
        print(each, explore(each), flush=True)
