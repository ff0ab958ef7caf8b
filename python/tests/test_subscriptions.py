import json
import socket
from unittest import TestCase

from ledgerpost import Client, Unauthorized
from ledgerpost.types import Notice

from .cluster import PATIENCE, eventually, in_background, relay, store, take
from .proxy import Answer, Request, serve


def events(numbers: range) -> bytes:
    fields = {"topic": "a", "sender": "b", "origin": "c", "verified": True, "sent_at": "2027-01-05T09:30:00Z"}
    return "".join(f"id: c{n}\ndata: {json.dumps({'id': str(n), **fields})}\n\n" for n in numbers).encode()


class Subscriptions(TestCase):
    def setUp(self) -> None:
        self.near = self.enterContext(Client(relay.api, relay.token, patience=PATIENCE))
        self.far = self.enterContext(Client(store.api, store.token, patience=PATIENCE))

    def publish(self, topic: str, count: int) -> list[str]:
        return [self.far.publish(topic, "hello").id for _ in range(count)]

    def test_a_stream_gives_each_message_once_though_its_node_restarts(self) -> None:
        notices: list[Notice] = []
        stream = self.near.subscribe("restart", on_notice=notices.append)
        sent = self.publish("restart", 20)
        read = take(stream, 10)
        rest = in_background(lambda: take(stream, 50))
        with relay.killed():
            sent += self.publish("restart", 20)
        sent += self.publish("restart", 20)
        read += rest()
        sent += self.publish("restart", 1)
        self.assertCountEqual([it.id for it in read + take(stream, 1)], sent)
        self.assertEqual((notices[0].error, notices[-1].notice), ("disconnected", "live"))

    def test_a_stream_that_has_had_no_message_resumes_with_no_gap(self) -> None:
        stream = self.near.subscribe("quiet")
        with relay.killed():
            sent = self.publish("quiet", 1)
        with self.assertLogs("ledgerpost", "WARNING"):
            self.assertEqual([it.id for it in take(stream, 1)], sent)

    def test_a_stream_says_when_its_node_is_cut_off_and_then_fills_in(self) -> None:
        notices: list[Notice] = []
        stream = self.near.subscribe("cut", on_notice=notices.append)
        message = in_background(lambda: next(stream))
        with relay.cut_off():
            self.assertEqual(eventually(lambda: notices)[0].notice, "interrupted")
            sent = self.publish("cut", 1)
        self.assertEqual([message().id], sent)

    def test_a_saved_cursor_gives_the_unread_messages_through_another_node(self) -> None:
        with self.near.subscribe("saved") as stream:
            unread = set(self.publish("saved", 10)) - {it.id for it in take(stream, 4)}
        resumed = self.far.subscribe("saved", after=stream.cursor)
        self.assertEqual({it.id for it in take((it for it in resumed if it.id in unread), 6)}, unread)

    def test_repeats_are_dropped_and_an_event_that_was_cut_off_is_asked_for_again(self) -> None:
        bodies = {
            "": b"id: start\n\n" + events(range(20_001))[:-1],
            "c19999": b'id: c19999\n\n:\n\nevent: notice\ndata: {"notice": "expired"}\n\n' + events(range(20_002)),
        }

        def answer(request: Request) -> Answer:
            return 200, bodies[request.headers["Last-Event-ID"]]

        notices: list[Notice] = []
        with serve(answer) as url, Client(url, "token") as client:
            read = take(client.subscribe("a", on_notice=notices.append), 20_002)
        self.assertTrue([int(it.id) for it in read] == list(range(20_002)))
        self.assertEqual([it.notice for it in notices], ["interrupted", "live", "expired"])

    def test_closing_ends_a_reader_that_waits_for_a_silent_node(self) -> None:
        port = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        client = Client(f"http://127.0.0.1:{port.getsockname()[1]}", "token", timeout=2 * PATIENCE)
        read: list[object] = []
        done = in_background(lambda: read.extend(client.subscribe("a")))
        self.enterContext(port.accept()[0]).sendall(b"HTTP/1.1 200 OK\r\n\r\nid: start\n\n" + events(range(1)))
        eventually(lambda: read)
        client.close()
        done()
        self.assertEqual(len(read), 1)

    def test_closing_ends_a_waiting_reader_and_frees_the_nodes_subscriptions(self) -> None:
        waiting, _unread = self.far.subscribe("closed"), self.far.subscribe("closed")
        read: list[object] = []
        done = in_background(lambda: read.extend(waiting))
        self.publish("closed", 1)
        eventually(lambda: read)
        self.far.close()
        done()
        self.assertEqual(len(read), 1)
        eventually(lambda: store.admin("GET", "status")["api"]["subscriptions"] == 0)

    def test_a_revoked_token_ends_its_stream_with_an_error(self) -> None:
        with Client(store.api, store.add_user(name="reader")) as client:
            stream = client.subscribe("a")
            store.admin("DELETE", "users/reader")
            self.assertRaises(Unauthorized, take, stream, 1)
