from unittest import TestCase

import urllib3
from ledgerpost import Forbidden, Rooms, send_file, sign_up
from ledgerpost.types import Community

from .cluster import PATIENCE, eventually, relay, store, take


class Communities(TestCase):
    """Ada owns one, and Bob has come in by one link, on another node."""

    def setUp(self) -> None:
        self.ada = self.enterContext(Rooms(relay.api, relay.add_user(), patience=PATIENCE))
        created = self.ada.create_community("Garden", channels=["help"])
        self.room, self.founder_key = created.room, created.founder_key
        with Rooms(store.api, store.token, patience=PATIENCE) as admin:
            link = self.ada.link(self.room)
            code = admin.sign_up_link(join=link)
        self.assertIn("&join=", code.link or "")
        user = sign_up(store.api, code.code, "Bob", join=link)
        self.bob = self.enterContext(Rooms(store.api, user.token, patience=PATIENCE))
        self.assertEqual(user.room or self.bob.join(link), self.room)
        self.bobs_id = eventually(lambda: self.ada.members(self.room, text="bob").members)[0].account

    def about(self, who: Rooms) -> Community:
        return eventually(lambda: who.me().rooms[0].community)

    def test_channels_and_threads_have_their_own_pages_and_counts(self) -> None:
        news = self.ada.add_channel(self.room, "notices", announcements=True)
        self.ada.set_channel(self.room, news, name="news")
        eventually(lambda: [it.name for it in self.about(self.bob).channels] == ["general", "help", "news"])
        self.assertRaises(Forbidden, self.bob.send, self.room, "me too", channel="news")
        updates = self.ada.follow()
        root = self.bob.send(self.room, "hose?", channel="help")
        file = send_file(self.bob, self.room, b"x", name="map", thread=root.id, via="bridge")
        self.assertEqual((file.channel, file.thread and file.thread.id, file.via), (root.channel, root.id, "bridge"))
        counts = (it for update in updates for room in update.unread for it in room.channels if it.unread == 2)
        self.assertEqual(take(counts, 1)[0].id, root.channel)
        self.assertEqual([it.id for it in self.ada.messages(self.room, thread=root.id).messages], [file.id])
        self.assertEqual(self.ada.messages(self.room, channel="help").messages[0].replies, 1)
        self.assertEqual(self.ada.search("hose", room=self.room, channel="general").messages, [])
        self.assertEqual(self.ada.mark_read(self.room, root.id, channel="help").unread, 1)
        self.ada.notify(self.room, "all", channel="help")
        self.assertEqual([it.name for it in self.about(self.ada).channels if it.notify == "all"], ["help"])

    def test_a_newcomer_is_folded_approved_timed_out_and_banned(self) -> None:
        self.bob.send(self.room, "hello")
        self.ada.set_rules(self.room, entry="approval", recent="1h", slow_mode="1s", max_mentions=3)
        eventually(lambda: [it.folded for it in self.ada.messages(self.room).messages] == ["unapproved"])
        self.assertEqual([it.account for it in self.ada.members(self.room, waiting=True).members], [self.bobs_id])
        self.ada.approve(self.room, [self.bobs_id])
        self.assertIsNone(self.ada.messages(self.room).messages[0].folded)
        self.ada.time_out(self.room, self.bobs_id, "1h")
        eventually(lambda: self.about(self.bob).timed_out_until)
        self.assertRaises(Forbidden, self.bob.send, self.room, "let me")
        self.ada.ban(self.room, [self.bobs_id])
        self.assertEqual(self.ada.messages(self.room).messages, [])

    def test_a_webhook_s_message_is_reported_and_the_report_dismissed(self) -> None:
        path = self.ada.add_hook(self.room, "CI", channel="help")
        self.assertEqual(urllib3.request("POST", relay.api + path, json={"text": "ok"}, timeout=PATIENCE).status, 200)
        (message,) = eventually(lambda: self.bob.messages(self.room, channel="help").messages)
        self.assertEqual((message.account, message.via), (self.ada.me().account, "CI"))
        self.bob.report(self.room, message.id)
        (report,) = eventually(lambda: self.ada.reports(self.room))
        self.assertEqual((report.message.id, report.by), (message.id, [self.bobs_id]))
        self.ada.dismiss(self.room, message.id)
        self.assertEqual(self.ada.reports(self.room), [])

    def test_the_founder_s_key_outranks_the_owner(self) -> None:
        founder = self.enterContext(Rooms(store.api, store.add_user(), patience=PATIENCE))
        founder.import_account(self.founder_key)
        founder.join(self.ada.link(self.room))
        founder.remove(self.room, self.ada.me().account, ban=True)
        eventually(lambda: self.ada.me().rooms[0].banned)
