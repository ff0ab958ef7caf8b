"""Every way in which one publish can meet the end of its chapter, under each design.

A case is a miss if the message ends up in history, and some reader that has left the chapter never
gets it. See ../a-closed-chapter-refuses.md.
"""

from dataclasses import dataclass
from itertools import combinations, product

KEEPERS = range(5)


@dataclass(frozen=True)
class Case:
    reached: frozenset[int]  # the keepers that its requests come to
    is_late: bool  # they come after the closing time
    away: frozenset[int]  # those that are cut off from before that until long after
    are_voted_out: bool  # newcomers take their places meanwhile
    origin_dies: bool
    all_crash: bool  # between storing it and saving the note
    is_budget_spent: bool


@dataclass(frozen=True)
class Design:
    refuses: bool = False
    reads_five: bool = False
    carries: bool = True
    notes_first: bool = False


def subsets(*sizes: int) -> list[frozenset[int]]:
    return [frozenset(it) for size in sizes for it in combinations(KEEPERS, size)]


def last_reads(case: Case, design: Design) -> tuple[list[frozenset[int]], bool]:
    """The keepers with which a reader may leave the chapter, and whether it had to wait."""
    reads = subsets(5) if design.reads_five else subsets(4)
    if case.are_voted_out:
        return [read - case.away for read in reads], False
    in_time = [read for read in reads if not read & case.away]
    return in_time or reads, not in_time


def is_missed(case: Case, design: Design) -> bool:
    if case.is_late and design.refuses:
        return False
    timely = frozenset() if case.is_late else case.reached
    is_met = all(read & timely for read in last_reads(case, design)[0])
    has_note = design.notes_first or not case.all_crash
    by_keeper = has_note and not case.is_budget_spent
    return not (is_met or design.carries and (by_keeper or not case.origin_dies))


DESIGNS = {
    "as it was": Design(),
    "keepers refuse": Design(refuses=True),
    "the note goes first": Design(notes_first=True),
    "both": Design(refuses=True, notes_first=True),
    "both, and all five are read": Design(refuses=True, notes_first=True, reads_five=True),
    "refuse, read all five, carry nothing": Design(refuses=True, reads_five=True, carries=False),
}

if __name__ == "__main__":
    flags = [False, True]
    drawn = product(subsets(1, 2, 3), flags, subsets(0, 1, 2), flags, flags, flags, flags)
    cases = [case for case in (Case(*it) for it in drawn) if case.away or not case.are_voted_out]
    print(f"of {len(cases)} cases: missed, with no keeper away, with budget left; readers wait")
    for name, design in DESIGNS.items():
        missed = [case for case in cases if is_missed(case, design)]
        calm = sum(not case.away for case in missed)
        funded = sum(not case.is_budget_spent for case in missed)
        waits = sum(last_reads(case, design)[1] for case in cases)
        print(f"{name:40}{len(missed):6}{calm:6}{funded:6}{waits:6}")
