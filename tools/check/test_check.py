"""Shows that a faultless record passes, and that each check catches the fault that it is for."""

import struct
import tempfile
import unittest
from contextlib import redirect_stdout
from dataclasses import replace
from pathlib import Path
from typing import Any
from unittest.mock import Mock, patch

from . import cheats, ed25519, ledgers, overload, silence
from .cases import chapters
from .crowd import Crowd
from .record import (
    Delivery,
    Event,
    Health,
    Journal,
    Message,
    Mistake,
    Node,
    Note,
    Notice,
    Page,
    Peers,
    Publish,
    Record,
    Subscribe,
    parse,
)
from .report import violations

# The test vector of docs/internals/ledger.md.
LOW = "8139770ea87d175f56a35466c34c7ecccb8d8a91b4ee37a25df60f5b8fc9b394"
HIGH = "8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c"
SIGNED = ledgers.PREFIX + b"\7" * 32 + bytes.fromhex(LOW + HIGH) + struct.pack(">8Q", 100, 0, 800, 0, 16, 64, 0, 700)
SIGNATURES = {
    LOW: "657c79e29f7434e3c675d99831590d32cfffd922f94d51e921705722498be556"
    "a63b627de344f551c16ad99bdb637b6a11d22970b93099bc35adc297df447b0f",
    HIGH: "37761b2e43015feff54bf9eb84c4a8779b8ba9670b689f466c8874e082265570"
    "e1e24634d5921d9f87b29ad1840556cbe75bbe76a98d742f911bbd8ff21d600a",
}
IDS = {"a": LOW, "b": HIGH, "c": "cc" * 32}
FIRST, SECOND, THIRD = (Message(number, f"id{number}", f"mark{number}") for number in (1, 2, 3))
SECONDS = 40


def account(peer: str) -> dict[str, Any]:
    checkpoint = {
        "owed": {LOW: 900, HIGH: 80},
        "forgiven": {LOW: 0, HIGH: 700},
        "owed_by_kind": {LOW: {"relay": 100, "send": 0, "store": 800}, HIGH: {"relay": 16, "send": 64, "store": 0}},
        "signed_bytes": SIGNED.hex(),
        "signatures": dict(SIGNATURES),
    }
    standing = {"standing": "contributor", "reason": "", "throttled_total": 0, "refused_total": 0}
    standing |= {"deferred_total": 0, "blamed": False}
    amounts = {"balance": 120 if peer == LOW else -120, "unsigned": 0, "hard_limit": 2000}
    return {"id": peer, "checkpoint": checkpoint, **standing, **amounts}


def publish(node: str, at: float, message: Message) -> Publish:
    mark, copies = message.fingerprint, list(IDS.values())
    return Publish(
        node, at, at + 0.1, 201, topic="t", writer=ord(node), fingerprint=mark, message=message, copies=copies
    )


def page(at: float, reader: int, forwards: bool, messages: list[Message], last: bool) -> Page:
    return Page(
        "a", at, at + 0.1, 200, topic="t", reader=reader, forwards=forwards, limit=3, messages=messages, last=last
    )


class Checks(unittest.TestCase):
    def setUp(self) -> None:
        self.nodes = [Node(name, key, ["relay", "store"], "", "") for name, key in IDS.items()]
        self.disks = {name: {"id1", "id2", "id3"} for name in IDS}
        self.stream = Subscribe("a", 0, 0.1, 200, topic="t", reader=0)
        self.publishes = [publish("a", 1, FIRST), publish("b", 2, SECOND), publish("c", 3, THIRD)]
        self.deliveries = [Delivery(0, message.sent_at + 0.2, message) for message in (FIRST, SECOND, THIRD)]
        self.forwards = [page(0, 1, True, [], False), page(2.5, 1, True, [FIRST, SECOND], True)]
        self.forwards.append(page(5, 1, True, [THIRD], True))
        self.backwards = [page(5, 2, False, [SECOND, THIRD], False), page(6, 2, False, [FIRST], True)]
        self.a = [Peers("a", at, at + 0.1, 200, peers=[account(HIGH)]) for at in range(SECONDS)]
        self.b = [Peers("b", at, at + 0.1, 200, peers=[account(LOW)]) for at in range(SECONDS)]
        self.more: list[Event] = []

    def events(self) -> list[Event]:
        pages, polls = self.forwards + self.backwards, self.a + self.b
        return [self.stream, *self.publishes, *self.deliveries, *pages, *polls, *self.more]

    def expect(self, *failed: str) -> None:
        found = violations(Record(self.nodes, self.events(), self.disks))
        self.assertEqual({name for name, lines in found.items() if lines}, set(failed))

    def b_lacks_the_checkpoint(self, start: int, end: int) -> None:
        for poll in self.b[start:end]:
            poll.peers, poll.forgotten = [], [LOW]

    def down(self, node: str, start: float, end: float) -> None:
        self.more += [Note(start, "down", node), Note(end, "up", node)]

    def adversary(self, kind: str) -> Publish:
        """Adds one, and returns the refusal that it got."""
        self.nodes.append(Node("f", "ff" * 32, [kind], "", ""))
        self.a[1].peers.append({**account("ff" * 32), "checkpoint": None, "balance": 0, "refused_total": 1})
        self.more.append(
            refusal := Publish("f", 1, 2, 429, "over_quota", "why", True, topic="t", writer=9, fingerprint="f")
        )
        return refusal

    def test_a_faultless_run_passes(self) -> None:
        self.expect()

    def test_a_record_reads_back_as_written(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            journal = Journal(Path(folder, "record"))
            with journal.file:
                for event in self.events():
                    journal.add(event)
            self.assertEqual([parse(line) for line in Path(folder, "record").read_text().splitlines()], self.events())

    def test_catches_one_store_named_twice(self) -> None:
        self.publishes[0].copies = [LOW, LOW, HIGH]
        self.expect("three_stores_acknowledge")

    def test_catches_a_copy_on_a_node_that_is_no_store(self) -> None:
        self.nodes[2].roles = ["relay"]
        self.expect("three_stores_acknowledge")

    def test_catches_a_lost_copy(self) -> None:
        self.disks["c"].remove("id2")
        self.expect("three_disks_hold")

    def test_catches_an_altered_message(self) -> None:
        self.more.append(Delivery(0, 5, FIRST._replace(fingerprint="other")))
        self.expect("messages_are_unaltered")

    def test_catches_a_stamp_that_is_not_kept(self) -> None:
        self.publishes[1].stamp = 7
        self.expect("messages_are_unaltered")

    def test_an_unverified_message_passes_only_after_an_upgrade(self) -> None:
        self.backwards[0].unverified = 1
        self.expect("messages_are_verified")
        self.more.append(Note(3, "upgrade", "a"))
        self.expect()

    def test_catches_a_page_or_stream_that_claims_expiry(self) -> None:
        self.forwards[1].expired = True
        self.expect("nothing_is_said_to_have_expired")
        self.forwards[1].expired = False
        self.more.append(Notice(0, 4, "expired"))
        self.expect("nothing_is_said_to_have_expired")

    def test_catches_a_taker_that_gets_too_much_or_is_never_told(self) -> None:
        refusal = self.adversary("taker")
        refusal.size = 200_000_000
        self.expect()
        refusal.error = "throttled"
        self.expect("takers_are_stopped")
        refusal.error, refusal.copies = "over_quota", [LOW]
        self.expect("takers_are_stopped")

    def test_catches_a_freeloaders_stream_that_is_never_told(self) -> None:
        self.adversary("freeloader")
        self.more.append(Subscribe("f", 0, 0.1, 200, topic="t", reader=7))
        self.expect("a_freeloaders_stream_ends_over_quota")
        self.more.append(Notice(7, 5, "ended", "over_quota"))
        self.expect()

    def test_catches_a_stream_that_goes_quiet(self) -> None:
        def silent(count: int, *said: Event) -> bool:
            publishes = [publish("a", 1 + n / 100, Message(n, f"id{n}", f"mark{n}")) for n in range(count)]
            events: list[Event] = [self.stream, *publishes, *said, Notice(0, 8, "ended")]
            return any(silence.streams_are_never_silent(Record(self.nodes, events)))

        self.assertEqual([silent(500), silent(501)], [False, True])
        self.assertFalse(silent(600, Notice(0, 1.5, "interrupted")))
        self.assertTrue(silent(600, Notice(0, 1.2, "interrupted"), Notice(0, 1.5, "live")))
        self.assertFalse(silent(600, Delivery(0, 4, FIRST)))

    def test_catches_a_creditor_that_is_refused_or_a_store_that_has_room(self) -> None:
        def fails(creditor: int, other: int, count: int = 2 * overload.CREDITOR_ASKS) -> bool:
            poll = Peers("a", 0, 0.1, 200, peers=[{**account(HIGH), "standing": "in_credit"}])
            calls = [replace(publish("b", 2, FIRST), status=creditor), replace(publish("c", 2, SECOND), status=other)]
            events: list[Event] = [poll, Note(1, "overload", "a"), *calls * count, Note(3, "relief", "a")]
            with redirect_stdout(None):
                return any(overload.creditors_come_first(Record(self.nodes, events)))

        self.assertEqual([fails(201, 503), fails(503, 503), fails(201, 201)], [False, True, True])
        self.assertTrue(fails(201, 503, overload.CREDITOR_ASKS), "half of the load passes")

    def test_a_pause_of_the_load_generator_does_not_make_the_creditor_flood(self) -> None:
        crowd, clock, sent = Crowd(self.nodes, ["t"], Mock(), 1, 0, 1), Mock(return_value=0.0), []

        def receive(wait: float) -> list[Any]:
            clock.return_value += 2 if 1 < clock() < 2 else wait + 1e-6
            if clock() > 5:
                crowd.stop_writing.set()
            return []

        load = overload.creditors_load(crowd, self.nodes[1])
        with patch("time.time", clock), patch.object(load, "publish", lambda _: sent.append(clock())):
            load.drive(Mock(waiting={}, receive=receive))
        self.assertLess(max(map(sent.count, sent)), overload.CAPACITY / 5)
        self.assertGreater(len(sent), overload.LEAST_OFFERED * 3 * overload.CREDITOR_ASKS)

    def test_catches_a_twin_that_stops_the_others(self) -> None:
        refused = Publish("c", 4, 5, 503, "unavailable", "why", True, topic="t", writer=9, fingerprint="f")
        self.more += [Note(0.5, "twin", "c"), refused, Note(6, "single", "c")]
        self.expect()
        refused.node = "a"
        self.expect()
        self.nodes += [Node(name, name * 64, ["store"], "", "") for name in "de"]
        self.more += [replace(self.publishes[0], node=name, start=9, end=9.1) for name in "de"]
        self.expect("a_twin_stops_only_its_own_store")
        self.down("a", 3.5, 5)
        self.expect()

    def test_no_wild_clock_spends_a_key(self) -> None:
        self.more += [Note(0, "cut"), Note(6, "heal")]
        self.more.append(Publish("c", 4, 5, 400, "invalid", "check history", topic="t", writer=9, fingerprint="f"))
        self.expect("refusals_are_explicit")
        self.more += [Note(3, "wild", "c"), Note(6, "tame", "c")]
        self.expect("refusals_are_explicit")

    def test_catches_a_retry_with_another_id(self) -> None:
        self.more += [replace(self.publishes[0], start=4, end=4.1), Delivery(0, 5, FIRST._replace(id="other"))]
        self.expect("a_retry_is_the_same_message")
        self.more.append(Note(3, "disk", "a"))
        self.expect()
        self.publishes[0].stamp = FIRST.sent_at
        self.expect("a_retry_is_the_same_message")

    def test_catches_a_writer_out_of_order(self) -> None:
        self.more.append(publish("b", 4, FIRST))
        self.expect("writers_keep_their_order")
        self.more.append(Note(3, "clock", "b"))
        self.expect()
        self.more += [publish("b", 5, SECOND), publish("b", 6, FIRST)]
        self.expect("writers_keep_their_order")

    def test_catches_a_page_out_of_order(self) -> None:
        self.backwards[0].messages.reverse()
        self.expect("pages_are_well_formed")

    def test_catches_a_forward_page_out_of_order(self) -> None:
        self.forwards[1].messages.reverse()
        self.expect("pages_are_well_formed")

    def test_catches_pages_that_overlap(self) -> None:
        self.backwards[1].messages.append(SECOND)
        self.expect("pages_are_well_formed")

    def test_catches_a_partial_page_that_nobody_asked_for(self) -> None:
        self.forwards[1].complete = False
        self.expect("pages_are_well_formed")

    def test_catches_a_hole_anywhere_in_history(self) -> None:
        for index, message in ((0, THIRD), (0, SECOND), (1, FIRST)):
            self.setUp()
            self.backwards[index].messages.remove(message)
            self.expect("history_has_no_hole")

    def test_a_hole_is_excused_only_in_a_page_marked_as_partial(self) -> None:
        self.more.append(holed := replace(page(4, 3, False, [FIRST, THIRD], False), partial=True))
        self.expect("history_has_no_hole")
        holed.complete = False
        self.expect()

    def test_a_page_need_not_show_a_publish_in_flight(self) -> None:
        self.backwards.insert(0, page(3.05, 3, False, [SECOND], False))
        self.expect()
        self.backwards[0].start = 3.15
        self.expect("history_has_no_hole")

    def test_catches_history_that_stays_unavailable(self) -> None:
        self.backwards.pop()
        self.expect("everything_is_readable_at_the_end")

    def test_catches_a_cursor_that_skips_a_message_for_a_while(self) -> None:
        self.forwards[2].messages.insert(0, self.forwards[1].messages.pop())
        self.expect("cursors_miss_nothing")

    def test_catches_a_cursor_that_never_catches_up(self) -> None:
        self.forwards.pop()
        self.expect("cursors_miss_nothing")

    def test_catches_a_gap_at_a_resume(self) -> None:
        del self.deliveries[1:]
        self.more += [replace(self.stream, start=1.5, end=5), Delivery(0, 6, THIRD)]
        self.expect("streams_miss_nothing")

    def test_only_a_resumed_stream_may_repeat(self) -> None:
        self.more.append(Delivery(0, 6, FIRST))
        self.expect("one_stream_repeats_nothing")
        self.more.insert(0, replace(self.stream, start=4, end=5))
        self.expect()

    def test_catches_a_stream_that_swaps_one_senders_messages(self) -> None:
        self.publishes[0] = publish("a", 1.8, FIRST)
        self.deliveries[:2] = [Delivery(0, 2.2, SECOND), Delivery(0, 2.3, FIRST)]
        self.expect()
        self.publishes.insert(2, publish("a", 2, SECOND))
        self.expect("streams_keep_a_senders_order")

    def test_catches_a_forged_signature(self) -> None:
        self.a[3].peers[0]["checkpoint"]["signatures"][HIGH] = SIGNATURES[LOW]
        self.expect("balances_are_countersigned")

    def test_catches_totals_that_were_not_signed(self) -> None:
        self.a[-1].peers[0]["checkpoint"]["forgiven"][LOW] = 1
        self.a[-1].peers[0]["balance"] -= 1
        self.expect("balances_are_countersigned")

    def test_catches_a_balance_that_was_not_signed(self) -> None:
        self.a[3].peers[0]["balance"] += 1
        self.expect("balances_are_countersigned")

    def test_catches_a_rollback(self) -> None:
        self.b_lacks_the_checkpoint(5, 8)
        self.expect("checkpoints_never_roll_back")

    def test_a_lost_disk_must_adopt_its_neighbours_checkpoint(self) -> None:
        self.more.append(Note(4.5, "disk", "b"))
        self.b_lacks_the_checkpoint(5, 8)
        self.expect()
        self.b_lacks_the_checkpoint(5, 20)
        self.expect("neighbours_agree")

    def test_only_two_lost_disks_lose_an_account(self) -> None:
        for poll in self.a[5:]:
            poll.peers, poll.forgotten = [], [HIGH]
        self.b_lacks_the_checkpoint(0, SECONDS)
        self.more.append(Note(4.5, "disk", "a"))
        self.expect("neighbours_agree")
        self.more.append(Note(4.5, "disk", "b"))
        self.expect()

    def test_catches_disagreement_ten_seconds_after_a_heal(self) -> None:
        self.more += [Note(0, "cut"), Note(15, "heal")]
        self.b_lacks_the_checkpoint(0, 25)
        self.expect()
        self.b_lacks_the_checkpoint(0, 26)
        self.expect("neighbours_agree")

    def test_catches_service_past_the_hard_limit(self) -> None:
        self.b[3].peers[0]["unsigned"] = 2400
        self.expect("debts_stop_at_the_limit")

    def test_catches_a_throttle_between_honest_nodes(self) -> None:
        self.b[3].peers[0]["throttled_total"] = 1
        self.expect("honest_nodes_are_not_throttled")

    def test_catches_an_honest_node_that_is_blamed(self) -> None:
        self.b[3].peers[0]["blamed"] = True
        self.expect("honest_nodes_are_not_throttled")

    def test_a_deferral_is_excused_only_near_a_fault(self) -> None:
        self.b[3].peers[0]["deferred_total"] = 1
        self.expect("honest_nodes_wait_only_near_faults")
        self.down("a", 1, 2)
        self.expect()

    def test_silence_is_excused_only_while_the_node_is_down(self) -> None:
        self.more.append(replace(self.publishes[0], start=5, end=22, status=0, message=None))
        self.expect("requests_are_answered", "service_recovers")
        self.down("a", 7, 12)
        self.expect()

    def test_a_hang_does_not_excuse_itself(self) -> None:
        self.a[5:22] = [Peers("a", 5, 22, 0)]
        self.expect("requests_are_answered")
        self.down("a", 5, 21)
        self.expect()

    def test_a_short_outage_excuses_no_long_hang(self) -> None:
        self.a[5:22] = [Peers("a", 5, 22, 0)]
        self.down("a", 6, 7)
        self.expect("requests_are_answered")

    def test_a_slow_or_failed_poll_makes_no_time_rough(self) -> None:
        self.more.append(Publish("a", 30, 31, 503, "unavailable", "why", True, topic="t", writer=9, fingerprint="f"))
        self.b[25].end += 3
        self.b[29].status = 0
        self.expect("service_recovers")

    def test_neither_the_first_start_nor_an_adversarys_outage_makes_a_time_rough(self) -> None:
        self.publishes[2].end += 1
        self.adversary("freeloader")
        self.down("f", 1, 2)
        self.down("b", -2, -1)
        self.expect("calm_times_are_fast")

    def test_catches_a_refusal_that_is_not_explicit_or_throttles_an_honest_user(self) -> None:
        refusal = replace(self.publishes[0], status=503, error="unavailable", reason="why", message=None)
        self.more = [refusal, Note(0, "leave", "c")]
        self.expect("refusals_are_explicit")
        refusal.retry_after = True
        self.expect()
        refusal.status, refusal.error = 400, "invalid"
        self.expect("refusals_are_explicit")
        refusal.status, refusal.error = 429, "throttled"
        self.expect("honest_users_are_not_throttled")

    def test_a_stamp_is_outdated_only_by_a_clock_that_is_set(self) -> None:
        self.more = [
            Note(0, "leave", "c"),
            replace(self.publishes[0], status=400, error="invalid", message=None, stamp=1),
        ]
        self.expect("refusals_are_explicit")
        self.more.append(Note(0.5, "clock", "a"))
        self.expect()

    def test_catches_a_mistake_that_is_taken(self) -> None:
        self.more.append(mistake := Mistake("a", 1, 2, 200, what="a bad cursor", expected=400))
        self.expect("mistakes_are_named")
        mistake.status, mistake.error, mistake.reason = 400, "invalid", "why"
        self.expect()

    def test_refusals_are_excused_only_near_a_fault(self) -> None:
        self.more.append(Publish("a", 30, 31, 503, "unavailable", "why", True, topic="t", writer=9, fingerprint="f"))
        self.down("b", 4, 5)
        self.expect("service_recovers")
        self.down("b", 14, 15)
        self.expect()

    def test_a_node_that_is_gone_for_good_excuses_nothing_for_long(self) -> None:
        self.more.append(Publish("a", 30, 31, 503, "unavailable", "why", True, topic="t", writer=9, fingerprint="f"))
        for poll in self.b[5:]:
            poll.status = 0
        self.more.append(Note(4, "down", "b"))
        self.expect("service_recovers")

    def test_catches_a_store_that_never_catches_up(self) -> None:
        self.more += [Note(0, "leave", "c"), poll := Health("a", 30, 31, 503, "unavailable", "why", True)]
        self.expect("nodes_become_ready")
        poll.start, poll.end = 19, 20
        self.expect()

    def test_slowness_is_excused_only_near_a_fault(self) -> None:
        for late in ("publish", "page", "delivery"):
            self.setUp()
            self.publishes[2].end += late == "publish"
            self.backwards[1].end += late == "page"
            self.deliveries[0].at += late == "delivery"
            self.expect("calm_times_are_fast")
            self.more.append(Note(0, "leave", "c"))
            self.expect()

    def test_catches_a_cheat_that_is_never_refused(self) -> None:
        for kind in ("freeloader", "liar", "non_signer", "sybil"):
            self.setUp()
            refusal = self.adversary(kind)
            self.expect()
            refusal.status, refusal.error = 503, "overloaded"
            self.expect("cheats_are_refused")

    def test_catches_a_cheat_that_mostly_hears_another_reason(self) -> None:
        refusal = replace(self.adversary("non_signer"), status=503, error="unavailable")
        self.more += [refusal] * 500
        self.expect()
        self.more.append(refusal)
        self.expect("cheats_hear_of_their_debt")
        self.more.append(Note(0, "leave", "c"))
        self.expect()

    def test_catches_a_refusal_that_blames_a_clock_while_all_are_right(self) -> None:
        self.more.append(Subscribe("a", 3, 4, 503, "unavailable", "set this node's clock", True, topic="t", reader=7))
        self.expect("refusals_name_a_true_cause")
        self.more += [Note(1, "wild", "b"), Note(2, "tame", "b")]
        self.expect()

    def test_an_irc_reader_is_owed_what_came_long_before_its_connection_broke(self) -> None:
        self.stream.via = "irc"
        for delivery in self.deliveries:
            delivery.message = delivery.message._replace(fingerprint="")
        self.expect()
        self.deliveries.pop()
        self.expect("streams_miss_nothing")
        self.more.append(ended := Notice(0, 60, "ended"))
        self.expect()
        ended.at = 100
        self.expect("streams_miss_nothing")

    def test_catches_a_line_of_irc_that_is_dropped_in_silence(self) -> None:
        self.more.append(Publish("a", 1, 1.1, 201, via="irc", topic="t", writer=9, fingerprint="line"))
        self.expect("three_stores_acknowledge")

    def test_catches_a_refusal_that_only_the_cheat_reports(self) -> None:
        self.adversary("non_signer")
        self.a[1].peers[-1]["refused_total"] = 0
        self.expect("cheats_are_refused")

    def test_a_non_signer_that_is_held_counts_as_refused_unless_it_is_still_served(self) -> None:
        refusal = self.adversary("non_signer")
        held = self.a[1].peers[-1]
        held.update(refused_total=0, unsigned=350, reason="Its signature is overdue, so it must wait.")
        self.expect()
        refusal.status, refusal.error = 503, "overloaded"
        self.expect("cheats_are_refused")
        refusal.status, refusal.error = 429, "over_quota"
        self.a[5].peers.append({**held, "unsigned": 900})
        self.expect("cheats_are_refused")

    def test_a_taker_counts_only_at_the_stores_where_its_allowance_is_spent(self) -> None:
        def fails(copies: list[str], *told: Event) -> bool:
            spent = replace(publish("f", 0, FIRST), size=int(cheats.GIFT), copies=["a", "b", "c"])
            late = replace(publish("f", 3, SECOND), size=1, copies=copies)
            return any(cheats.cheats_get_little(Record(self.nodes, [spent, *told, late, self.publishes[2]])))

        refusal = self.adversary("taker")
        self.assertFalse(fails(["d", "e", "g"], refusal))
        self.assertTrue(fails(["c", "d", "e"], refusal))
        self.assertTrue(fails(["c", "d", "e"]))

    def test_catches_a_cheat_whose_limit_grows(self) -> None:
        self.adversary("non_signer")
        debt = {"checkpoint": None, "balance": 0, "hard_limit": 100_000}
        self.a[3].peers.append({**account("ff" * 32), **debt, "unsigned": 64_000})
        self.expect()
        self.a[4].peers.append({**account("ee" * 32), **debt, "unsigned": 3_000})
        self.expect("cheats_get_one_allowance")
        self.a[4].peers[-1].update(id="ff" * 32, unsigned=65_000)
        self.expect("cheats_get_one_allowance")

    def test_catches_a_liar_that_is_paid(self) -> None:
        self.nodes[1].roles = ["liar", "store"]
        self.assertTrue(violations(Record(self.nodes, self.events()))["lies_earn_nothing"])

    def test_catches_a_cheat_that_is_still_served_at_the_end(self) -> None:
        self.adversary("freeloader")
        self.more.append(taken := replace(self.publishes[2], node="f", writer=9, start=1.5))
        self.expect()
        taken.start = 3
        self.expect("cheats_get_little")

    def test_only_a_stranger_may_be_forgotten(self) -> None:
        self.b_lacks_the_checkpoint(5, SECONDS)
        self.nodes[0].id = "aa" * 32
        self.assertFalse(violations(Record(self.nodes, self.events()))["checkpoints_never_roll_back"])

    def test_catches_a_node_that_serves_nothing(self) -> None:
        self.nodes.append(Node("d", "dd" * 32, ["relay"], "", ""))
        self.expect("every_node_serves")


class IrcPaging(unittest.TestCase):
    def read(self, *answers: list[str]) -> tuple[set[str], list[str]]:
        """Pages forwards through a node that gives only these answers. Returns what was read, and what was asked."""
        with patch.object(chapters, "Irc") as irc:
            irc().ask.side_effect = answers
            seen = chapters.by_irc(Node("a", LOW, [], "", ""), True)
            return seen, [call.args[0] for call in irc().ask.call_args_list]

    def lines(self, numbers: range, tags: str = "") -> list[str]:
        return [f"@{tags}msgid={number:x}-{number} :ada PRIVMSG #topic0 :text" for number in numbers]

    def test_context_is_read_but_fills_no_page(self) -> None:
        late = self.lines(range(300), "draft/chathistory-context;")
        seen, asked = self.read(self.lines(range(300, 500)), late)
        self.assertEqual((len(seen), len(asked)), (500, 2))

    def test_the_next_page_begins_at_the_last_message_that_is_not_context(self) -> None:
        _, asked = self.read(self.lines(range(200)) + self.lines(range(200, 203), "draft/chathistory-context;"), [])
        self.assertEqual(asked[1], "CHATHISTORY AFTER #topic0 msgid=c7-199 200")

    def test_pages_that_never_move_on_are_a_fault(self) -> None:
        with self.assertRaisesRegex(RuntimeError, "circle"):
            self.read(*[self.lines(range(200))] * 2)


class Signatures(unittest.TestCase):
    def test_any_flipped_bit_fails(self) -> None:
        parts = [bytes.fromhex(LOW), SIGNED, bytes.fromhex(SIGNATURES[LOW])]
        self.assertTrue(ed25519.verify(*parts))
        for index, part in enumerate(parts):
            for place in range(len(part)):
                flipped = bytearray(part)
                flipped[place] ^= 1 << place % 8
                self.assertFalse(ed25519.verify(*parts[:index], bytes(flipped), *parts[index + 1 :]))
