"""Each rule catches a spoiled record."""

import unittest

from .access_rules import AccessRecord, Secret, Sight, Try, breaches

LIVE, UNSURE = Secret("live", "1"), Secret("unsure", "2", doubted=10)
ENDED = Secret("ended", "3", doubted=10, ended=11, ended_on="a")


def tried(secret: Secret, node: str, at: float, status: int, started: float = 0, is_due: bool = True) -> Try:
    return Try(secret, node, started, at, at + 0.1, status, is_due)


SOUND = [
    *(tried(LIVE, "a", 5, status) for status in (200, 503)),
    tried(LIVE, "stranger", 5, 401, is_due=False),
    *(tried(UNSURE, "a", at, status) for at, status in [(20, 401), (90, 200)]),
    tried(ENDED, "a", 10.5, 200),
    *(tried(ENDED, "b", at, status) for at, status in [(20, 200), (30, 401), (90, 503)]),
]
SPOILED = {
    "an acknowledged token or link is lost": tried(ENDED, "b", 9, 401),
    "it works on the node that has ended it": tried(ENDED, "a", 12, 200),
    "it works on a node that has started since its end": tried(ENDED, "c", 13, 200, started=12),
    "it works again": tried(ENDED, "b", 31, 200),
    "it works a minute after its end": tried(ENDED, "c", 72, 200),
}


def broken(tries: list[Try], name: str = "Ada") -> list[str]:
    return [it.partition(":")[0] for it in breaches(AccessRecord(tries, [Sight("a", "name", name, ["Ada", "Eve"])]))]


class AccessRules(unittest.TestCase):
    def test_a_sound_record_passes(self) -> None:
        self.assertEqual(broken(SOUND), [])

    def test_each_rule_catches_its_fault(self) -> None:
        for rule, spoiled in SPOILED.items():
            self.assertEqual(broken([*SOUND, spoiled]), [rule])
        self.assertEqual(broken(SOUND, "an older name"), ["an acknowledged setting is lost"])
