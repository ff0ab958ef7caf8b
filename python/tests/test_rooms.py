import random
import re
from collections.abc import Iterator
from pathlib import Path
from unittest import TestCase

import ledgerpost
from ledgerpost import Forbidden, NotFound, Rooms, TooLarge, Unauthorized, fetch_file, fetch_preview, send_file, sign_up
from ledgerpost.types import Updates

from .cluster import CHECKOUT, PATIENCE, Node, eventually, relay, store, take


def texts(updates: Iterator[Updates]) -> Iterator[str | None]:
    return (message.text for update in updates for message in update.messages)


class TwoPeople(TestCase):
    """Ada and Bob share a private room, from two nodes."""

    def setUp(self) -> None:
        self.ada, self.bob = self.connect(relay), self.connect(store)
        self.ada.rename("Ada")
        self.bob.rename("ボブ")
        self.room = self.ada.create("Garden")
        self.bob.join(self.ada.link(self.room))
        self.bobs_id = self.bob.me().account
        eventually(lambda: "ボブ" in [it.name for it in self.ada.members(self.room).members])

    def connect(self, node: Node, token: str | None = None) -> Rooms:
        return self.enterContext(Rooms(node.api, token or node.add_user(), patience=PATIENCE))

    def shown(self, reader: Rooms) -> list[str | None]:
        return [it.text for it in reader.messages(self.room).messages]


class Talking(TwoPeople):
    def test_replies_edits_reactions_and_deletions_come_as_updates(self) -> None:
        updates = self.ada.follow()
        question = self.ada.send(self.room, "seed swap?")
        reply = self.bob.send(self.room, "yes", reply_to=question.id)
        (heard,) = take((it for update in updates for it in update.messages if it.reply_to), 1)
        self.assertEqual((heard.name, heard.mentions_me, heard.reply_to), ("ボブ", True, reply.reply_to))
        self.bob.edit(self.room, reply.id, "no")
        self.assertEqual(take((it.text for update in updates for it in update.edited), 1), ["no"])
        self.bob.react(self.room, question.id, "🌱")
        self.assertEqual(take((it.emoji for update in updates for it in update.reactions), 1), ["🌱"])
        self.assertEqual(self.bob.unreact(self.room, question.id, "🌱").reactions, [])
        self.ada.delete(self.room, reply.id)
        self.assertEqual(take((it.id for update in updates for it in update.deleted), 1), [reply.id])

    def test_pages_search_and_read_marks_take_their_options(self) -> None:
        self.bob.typing(self.room)
        _, second, third = (self.bob.send(self.room, it) for it in ["tulip", "rose", "@Ada tulip"])
        eventually(lambda: len(self.shown(self.ada)) == 3)
        self.assertEqual(self.ada.mark_read(self.room, second.id).unread, 1)
        latest = self.ada.messages(self.room, limit=1)
        earlier = self.ada.messages(self.room, limit=1, before=latest.older)
        self.assertEqual([it.id for it in earlier.messages + latest.messages], [second.id, third.id])
        self.assertEqual(self.ada.messages(self.room, after=earlier.newer).messages, latest.messages)
        self.ada.send(self.room, "my tulip")
        found = self.ada.search("tulip", room=self.room, from_account=self.bobs_id)
        self.assertEqual([it.text for it in found.messages], ["@Ada tulip", "tulip"])
        self.assertEqual([it.id for it in self.ada.search(mentions=True).messages], [third.id])

    def test_direct_messages_begin_with_a_request(self) -> None:
        cy = self.connect(store)
        room = self.ada.direct(cy.me().account)
        self.ada.send(room, "hello")
        (request,) = eventually(lambda: cy.me().invitations)
        self.assertEqual((request.kind, request.from_account), ("direct", self.ada.me().account))
        self.assertEqual(cy.accept(request.id), room)
        self.assertEqual([it.text for it in eventually(lambda: cy.messages(room).messages)], ["hello"])

    def test_following_gives_each_message_once_across_a_restart_and_a_lost_timeline(self) -> None:
        heard = texts(self.ada.follow())
        self.bob.send(self.room, "before")
        self.assertEqual(take(heard, 1), ["before"])
        with relay.killed():
            self.bob.send(self.room, "during a restart")
        self.assertEqual(take(heard, 1), ["during a restart"])
        with relay.killed():
            files = list(Path(relay.data).glob("rooms.db*"))
            self.assertTrue(files)
            for file in files:
                file.unlink()
            self.bob.send(self.room, "during the loss")
        self.assertEqual(take(heard, 1), ["during the loss"])
        self.ada.close()
        self.assertEqual(take(heard, 1), [])

    def test_following_gives_each_edit_once_across_a_lost_timeline(self) -> None:
        heard = (
            (kind, it.text)
            for update in self.ada.follow()
            for kind, messages in (("edit", update.edited), ("new", update.messages))
            for it in messages
        )
        place, time = (self.bob.send(self.room, text).id for text in ("here", "at 5"))
        self.assertEqual(take(heard, 2), [("new", "here"), ("new", "at 5")])
        self.bob.edit(self.room, place, "there")
        self.assertEqual(take(heard, 1), [("edit", "there")])
        with relay.killed():
            for file in Path(relay.data).glob("rooms.db*"):
                file.unlink()
            self.bob.edit(self.room, time, "at 7")
            for text in "see above", "please":
                self.bob.send(self.room, text)
        self.assertEqual(take(heard, 2), [("edit", "at 7"), ("new", "see above")])


class Moderation(TwoPeople):
    def test_a_ban_purges_and_silences_until_it_is_lifted(self) -> None:
        self.bob.send(self.room, "spam")
        eventually(lambda: self.shown(self.ada))
        self.assertRaises(Forbidden, self.bob.remove, self.room, self.ada.me().account)
        self.ada.remove(self.room, self.bobs_id, ban=True, purge=True)
        self.assertEqual(self.shown(self.ada), [])
        eventually(lambda: self.bob.me().rooms[0].banned)
        self.assertRaises(Forbidden, self.bob.send, self.room, "more")
        self.ada.unban(self.room, self.bobs_id)
        self.assertEqual([it.name for it in self.ada.members(self.room).members], ["Ada"])

    def test_roles_descriptions_and_closed_links_reach_the_other_node(self) -> None:
        self.ada.describe(self.room, description="seeds")
        self.ada.set_role(self.room, self.bobs_id, "moderator")
        self.ada.close_links(self.room)
        eventually(lambda: [(it.role, it.description) for it in self.bob.me().rooms] == [("moderator", "seeds")])
        eventually(lambda: self.bob.members(self.room).links == 0)
        self.bob.leave(self.room)
        self.assertEqual(self.bob.me().rooms, [])

    def test_ignoring_hides_messages_for_a_time_and_a_purge_for_good(self) -> None:
        self.bob.send(self.room, "spam")
        eventually(lambda: self.shown(self.ada))
        self.ada.ignore(self.bobs_id)
        self.assertEqual(self.shown(self.ada), [])
        self.ada.unignore(self.bobs_id)
        self.assertEqual(self.shown(self.ada), ["spam"])
        self.ada.purge(self.room, self.bobs_id)
        self.assertEqual(self.shown(self.ada), [])

    def test_an_invitation_can_be_declined(self) -> None:
        self.ada.invite(self.ada.create("Shed"), self.bobs_id)
        (invitation,) = eventually(lambda: self.bob.me().invitations)
        self.bob.decline(invitation.id)
        self.assertEqual((invitation.room_name, self.bob.me().invitations), ("Shed", []))


class Accounts(TwoPeople):
    def test_a_read_only_device_reads_until_it_is_revoked(self) -> None:
        phone = self.connect(relay, self.ada.add_device("phone", read_only=True, rooms=[self.room], expires_in="12h"))
        self.assertEqual(self.ada.devices(), [phone.me().device])
        self.assertRaises(Forbidden, phone.send, self.room, "hello")
        self.ada.revoke_device("phone")
        self.assertRaises(Unauthorized, phone.me)

    def test_an_account_moves_to_a_user_who_signed_up_on_another_node(self) -> None:
        admin = self.connect(relay, relay.token)
        code = admin.sign_up_link(uses=2).code
        user = sign_up(relay.api, code, "Bob")
        moved = self.connect(relay, user.token)
        moved.import_account(self.bob.export_account())
        self.assertEqual((moved.me().account, moved.me().rooms[0].id), (self.bobs_id, self.room))
        admin.close_sign_ups()
        self.assertRaises(Forbidden, sign_up, relay.api, code, "Cy")
        relay.admin("DELETE", f"users/{user.user}")
        self.assertTrue(admin.recover(user.user))


class Files(TwoPeople):
    def test_files_of_every_size_reach_the_other_node_whole(self) -> None:
        for size in [0, 1, 64_000, 64_001, 25_000_000]:
            with self.subTest(size):
                data, up, down = random.randbytes(size), [0], [0]
                message = send_file(self.ada, self.room, data, name="noise", preview=b"jpeg", on_progress=up.append)
                self.assertTrue(fetch_file(self.bob, message, on_progress=down.append) == data)
                self.assertEqual((up[-1], down, fetch_preview(self.bob, message)), (size, up, b"jpeg"))

    def test_a_file_that_is_too_large_or_missing_is_refused(self) -> None:
        self.assertRaises(TooLarge, send_file, self.ada, self.room, bytes(25_000_001), name="zeros")
        self.assertRaises(NotFound, fetch_file, self.bob, self.ada.send(self.room, "no file"))


class Coverage(TestCase):
    def test_each_call_in_the_openapi_description_has_a_function(self) -> None:
        calls = set(re.findall(r"^  /v1/chat/(\w+):", (CHECKOUT / "docs/openapi.yaml").read_text(), re.MULTILINE))
        names = {
            "export": "export_account",
            "import": "import_account",
            "upload": "send_file",
            "download": "fetch_file",
            "preview": "fetch_preview",
        }
        self.assertIn("send", calls)
        self.assertEqual({names.get(it, it) for it in calls} - {*dir(Rooms), *ledgerpost.__all__}, set())
