"""Each rule for communities catches a spoiled record."""

import unittest
from dataclasses import replace
from typing import Any

from .community_rules import CommunityRecord, Post, View, Wave, breaches, rules_for

ROLES = {"ada": "owner", "troll": "member", "spammer": None}
CHANNELS = {"0": "general", "1": "help"}
VALID = {"a": Post("ada", "one", "0"), "b": Post("ada", "two", "1", "a", "bot"), "c": Post("troll", "rude", "0")}
POSTS = {**VALID, "d": Post("ada", "deleted", "0"), "e": Post("spammer", "buy", "0")}
FILED = [("0", "a"), ("1", "b"), ("0", "c")]
NEW = View(True, ROLES, VALID, {"c": "timeout"}, CHANNELS, FILED, {"troll"}, set(VALID))
OLD = View(False, ROLES, {id: Post(it.account, it.text) for id, it in VALID.items()})
WAVE = Wave({"spammer"}, [-1.0, 4.9], {"new": {"ada"}})
SOUND = CommunityRecord(
    setup_calls=19,
    channels=CHANNELS,
    roles=ROLES,
    timed_out={"troll"},
    posts=POSTS,
    deleted={"d"},
    refused={"raced"},
    lawful={"ada"},
    unlawful={"c"},
    wave=WAVE,
    views={"new": NEW, "old": OLD},
)

ON_BOTH: dict[str, list[dict[str, Any]]] = {
    "members differ": [{"roles": {**ROLES, "spammer": "member"}}, {"roles": {"ada": "owner", "troll": "member"}}],
    "pages lack a valid post": [{"posts": {"a": VALID["a"], "b": VALID["b"]}}],
    "pages have a post that is not valid": [{"posts": {**VALID, id: POSTS.get(id, POSTS["a"])}} for id in "dex"],
    "nodes show different posts": [{"posts": {**VALID, "x": Post("troll", "raced")}}],
    "a post has changed": [{"posts": {**VALID, "a": it}} for it in (Post("ada", "other"), Post("troll", "one"))],
}
ON_UPGRADED: dict[str, list[dict[str, Any]]] = {
    "a post has another channel, thread or via": [
        {"posts": {**VALID, "b": Post("ada", "two", *label)}}
        for label in (("0", "a", "bot"), ("1", None, "bot"), ("1", "a"))
    ],
    "channels differ": [{"channels": {"0": "general"}}, {"channels": {**CHANNELS, "1": "renamed"}}],
    "channels' pages differ from the room's": [{"by_channel": FILED[1:]}, {"by_channel": [*FILED, ("1", "a")]}],
    "timeouts differ": [{"timed_out": set()}],
    "nodes fold different posts": [{"folded": {}}, {"folded": {"c": "slow_mode"}}],
    "an unlawful post is not folded": [{"folded": {}}],
    "a lawful post is folded": [{"folded": {"c": "timeout", "a": "unapproved"}}],
    "updates differs from the pages": [{"followed": {"a", "b"}}, {"followed": {*VALID, "e"}}],
}
SPOILED = {
    "setting up takes too many calls": replace(SOUND, setup_calls=20),
    "spam is still accepted": replace(SOUND, wave=replace(WAVE, accepted=[5.0])),
    "spam is still shown": replace(SOUND, wave=replace(WAVE, unfolded={"new": {"ada", "spammer"}})),
}


def broken(record: CommunityRecord) -> list[str]:
    return [it.partition(":")[0] for it in breaches(record)]


class CommunityRules(unittest.TestCase):
    def test_a_sound_record_passes(self) -> None:
        self.assertEqual(broken(SOUND), [])

    def test_each_rule_for_a_view_catches_its_faults(self) -> None:
        for view, spoilers in ((OLD, ON_BOTH), (NEW, ON_BOTH | ON_UPGRADED)):
            self.assertEqual(spoilers.keys(), rules_for(SOUND, view).keys())
            for rule, changes in spoilers.items():
                for change in changes:
                    views = {**SOUND.views, "spoiled": replace(view, **change)}
                    self.assertIn(rule, broken(replace(SOUND, views=views)))

    def test_each_other_rule_catches_its_fault(self) -> None:
        for rule, record in SPOILED.items():
            self.assertEqual(broken(record), [rule])
