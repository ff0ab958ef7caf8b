"""Each rule catches a spoiled record."""

import unittest
from dataclasses import replace

from .room_rules import Post, Reader, RoomRecord, breaches

POSTS = {"a": Post("one"), "b": Post("two", file="hash"), "c": Post("three", is_deleted=True)}
PAGES = [("a", "one"), ("b", "two"), ("d", "unsure")]
SOUND = Reader(PAGES, {"b": "hash"}, dict(PAGES), ["a", "b", "c", "d"], [["a", "b"], ["b"]], ["a", "b", "d"])
SPOILED = {
    "pages lack an acknowledged message": replace(SOUND, pages=PAGES[1:]),
    "pages have a deleted message": replace(SOUND, pages=[*PAGES, ("c", "three")]),
    "pages have what nobody sent": replace(SOUND, pages=[*PAGES, ("e", "other")]),
    "pages have a message twice": replace(SOUND, pages=[*PAGES, ("e", "unsure")]),
    "pages lack an edit": replace(SOUND, pages=[("a", "old"), *PAGES[1:]]),
    "a file has changed": replace(SOUND, files={"b": "other"}),
    "updates differs from the pages": replace(SOUND, followed={**SOUND.followed, "c": "three"}),
    "updates repeats a message": replace(SOUND, news=[*SOUND.news, "a"]),
    "IRC repeats a line": replace(SOUND, lines=[["a", "a"]]),
    "IRC's history differs from the pages": replace(SOUND, history=["a", "b"]),
}


def broken(reader: Reader) -> list[str]:
    return [it.partition(":")[0] for it in breaches(RoomRecord(POSTS, {"unsure"}, {"ada": reader}))]


class RoomRules(unittest.TestCase):
    def test_a_sound_record_passes(self) -> None:
        self.assertEqual(broken(SOUND), [])

    def test_each_rule_catches_its_fault(self) -> None:
        for rule, reader in SPOILED.items():
            self.assertIn(rule, broken(reader))
