import multiprocessing
from concurrent.futures import ThreadPoolExecutor
from unittest import TestCase

from ledgerpost import Client, Invalid, TooLarge, Unauthorized
from ledgerpost.types import Page

from .cluster import PATIENCE, relay, store, take


class Topics(TestCase):
    def setUp(self) -> None:
        self.near = self.enterContext(Client(relay.api, relay.token, patience=PATIENCE))
        self.far = self.enterContext(Client(store.api + "/", store.token, patience=PATIENCE))

    def test_any_payload_in_any_topic_reaches_another_node_unchanged(self) -> None:
        payloads = [b"", "a\n\nid: b\r\u2028\x85 世界".encode(), b"\0\xff\x80", b"\1" * 65536, b"\xff" * 65536]
        for topic in ["..", ".", "a/b?c#d %2F", "庭"]:
            with self.subTest(topic), self.far.subscribe(topic) as stream:
                receipts = [self.near.publish(topic, it) for it in payloads]
                expected = [(it.id, it.sent_at, topic, payload) for it, payload in zip(receipts, payloads, strict=True)]
                for messages in take(stream, len(payloads)), self.far.history(topic).messages:
                    self.assertEqual([(it.id, it.sent_at, it.topic, it.payload) for it in messages], expected)

    def test_a_key_makes_two_publishes_one_message(self) -> None:
        first, second = (self.near.publish("keyed", "once", key="鍵 1") for _ in range(2))
        self.assertEqual((second.id, len(first.copies)), (first.id, 3))
        self.assertRaises(Invalid, self.near.publish, "keyed", "another", key="鍵 1")
        self.assertEqual([it.text for it in self.far.history("keyed").messages], ["once"])

    def test_pages_give_all_that_threads_published(self) -> None:
        with ThreadPoolExecutor(8) as threads:
            ids = [it.id for it in threads.map(lambda n: self.near.publish("paged", str(n)), range(120))]
        page = self.far.history("paged")
        read = page.messages
        while page.older:
            page = self.far.history("paged", before=page.older)
            read = page.messages + read
        self.assertCountEqual([it.id for it in read], ids)

    def test_forked_processes_that_share_a_client_get_their_own_answers(self) -> None:
        def read(topic: str) -> None:
            for _ in range(200):
                self.assertEqual([it.text for it in self.near.history(topic).messages], [topic])

        for topic in "parent", "child":
            self.near.publish(topic, topic)
        child = multiprocessing.get_context("fork").Process(target=read, args=["child"], daemon=True)
        child.start()
        read("parent")
        child.join(PATIENCE)
        self.assertEqual(child.exitcode, 0)

    def test_updates_give_each_topic_its_page_or_its_error(self) -> None:
        self.near.publish("updated", "old")
        cursor = self.far.history("updated").newer
        self.near.publish("updated", "new")
        page, empty, refused = self.far.updates({"updated": cursor, "empty": None, "bad": "nonsense"}).values()
        assert isinstance(page, Page) and isinstance(empty, Page)
        self.assertEqual((page.messages[-1].text, empty.messages), ("new", []))
        self.assertIsInstance(refused, Invalid)

    def test_bad_input_gets_the_error_of_its_kind(self) -> None:
        for url in ["", "127.0.0.1:7700", "ftp://127.0.0.1", "http://127.0.0.1:port"]:
            self.assertRaises(Invalid, Client, url, relay.token)
        self.assertRaises(Unauthorized, Client, relay.api, relay.token + "\n")
        self.assertRaises(Unauthorized, self.enterContext(Client(relay.api, "wrong")).publish, "a", bytes(65536))
        self.assertRaises(TooLarge, self.near.publish, "a", bytes(65537))
        for topic in ["", "x" * 40_000]:
            self.assertRaises(Invalid, self.near.publish, topic, "a")
        for key in ["", "a\r\nb: c", "a ", "x" * 40_000]:
            self.assertRaises(Invalid, self.near.publish, "a", "b", key=key)
        for cursor in ["", "nonsense"]:
            self.assertRaises(Invalid, self.near.subscribe, "a", after=cursor)
        self.assertRaises(Invalid, self.near.history, "a", limit=501)
        self.near.close()
        self.assertRaises(Invalid, self.near.publish, "a", "b")
