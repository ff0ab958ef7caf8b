"""Shares the cores out in lanes, so that a busy case starves no other."""

from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait

from .table import Case, Outcome

CORES = 4
CAPACITY = 8
"""The most that the cases in one lane may weigh together."""


def side_by_side(
    cases: Sequence[Case], cores: Sequence[int], run: Callable[[Case, Sequence[int]], Outcome]
) -> dict[Case, Outcome]:
    count = max(1, len(cores) // CORES)
    lanes = [cores[lane * len(cores) // count : (lane + 1) * len(cores) // count] for lane in range(count)]
    room = [CAPACITY] * count
    waiting = sorted(cases, key=lambda it: -it.seconds * it.weight)
    running: dict[Future[Outcome], tuple[Case, int]] = {}
    outcomes = {}
    assert all(0 < case.weight <= CAPACITY for case in cases), "a case would wait for ever"
    with ThreadPoolExecutor(count * CAPACITY) as pool:
        while waiting or running:
            for case in waiting.copy():
                lane = room.index(max(room))
                if case.weight <= room[lane]:
                    waiting.remove(case)
                    room[lane] -= case.weight
                    running[pool.submit(run, case, lanes[lane])] = case, lane
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                case, lane = running.pop(future)
                room[lane] += case.weight
                outcomes[case] = future.result()
    return outcomes
