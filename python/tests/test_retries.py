import json
import shutil
import socket
import time
from functools import partial
from pathlib import Path
from unittest import TestCase, mock

from ledgerpost import Client, Disconnected, OverQuota, Rooms, Throttled, Unauthorized, Unconfirmed

from .cluster import PATIENCE, in_background, relay, store
from .proxy import Answer, LosesFirstSuccess, Request, serve


def stored(topic: str) -> list[str | None]:
    with Client(store.api, store.token, patience=PATIENCE) as client:
        return [it.text for it in client.history(topic).messages]


class Retries(TestCase):
    def connect(self, url: str, token: str = relay.token, patience: float = PATIENCE) -> Client:
        return self.enterContext(Client(url, token, patience=patience))

    def test_a_publish_whose_answer_is_lost_in_a_crash_is_stored_once(self) -> None:
        def crash() -> None:
            with relay.killed():
                pass

        proxy = LosesFirstSuccess(relay, crash)
        with serve(proxy) as url, Client(url, relay.token, patience=PATIENCE, timeout=PATIENCE) as client:
            client.publish("lost", "once")
        self.assertEqual((proxy.successes, stored("lost")), (2, ["once"]))

    def test_a_publish_whose_answer_is_lost_with_the_nodes_keys_is_stored_once(self) -> None:
        def lose_keys() -> None:
            with relay.killed():
                shutil.rmtree(Path(relay.data) / "idempotency")

        with serve(LosesFirstSuccess(relay, lose_keys)) as url:
            client = self.enterContext(Client(url, relay.token, patience=PATIENCE, timeout=PATIENCE))
            self.assertRaisesRegex(Unconfirmed, "cannot tell", client.publish, "keyless", "once")
        self.assertEqual(stored("keyless"), ["once"])

    def test_a_publish_waits_for_a_node_that_restarts(self) -> None:
        client = self.connect(relay.api)
        client.publish("waiting", "before")
        with relay.killed():
            receipt = in_background(lambda: client.publish("waiting", "meanwhile"))
            self.assertEqual(stored("waiting"), ["before"])
        receipt()
        self.assertEqual(stored("waiting"), ["before", "meanwhile"])

    def test_an_unconfirmed_publish_gives_the_key_that_completes_it(self) -> None:
        with serve(LosesFirstSuccess(store)) as url, self.assertRaises(Unconfirmed) as failure:
            self.connect(url, store.token, patience=0).publish("unconfirmed", "once")
        self.connect(store.api, store.token).publish("unconfirmed", "once", key=failure.exception.key)
        self.assertEqual(stored("unconfirmed"), ["once"])

    def test_a_stored_publish_is_not_called_refused_when_its_token_is_revoked(self) -> None:
        token = store.add_user(name="revoked")
        proxy = LosesFirstSuccess(store, lambda: store.admin("DELETE", "users/revoked"))
        with serve(proxy) as url, self.assertRaises(Unconfirmed) as failure:
            self.connect(url, token).publish("revoked", "stored")
        self.assertIsInstance(failure.exception.__cause__, Unauthorized)
        self.assertEqual(stored("revoked"), ["stored"])

    def test_a_later_try_that_was_not_sent_leaves_an_earlier_in_doubt(self) -> None:
        unsent = json.dumps({"error": "over_quota", "message": "full (this try was not sent)"}).encode()
        answers = iter([(502, b'{"error": "Bad Gateway"}'), (429, unsent)])
        with serve(lambda _: next(answers)) as url, self.assertRaisesRegex(Unconfirmed, "full$"):
            self.connect(url).publish("a", "b")

    def test_a_publish_that_never_left_the_node_gets_its_own_error(self) -> None:
        token = store.add_user(rate=1, burst=1)
        hasty, accepted = self.connect(store.api, token, patience=0), []
        with self.assertRaises(Throttled) as failure:
            for text in map(str, range(40)):
                hasty.publish("throttled", text)
                accepted.append(text)
        self.assertGreaterEqual(failure.exception.retry_after, 1)
        self.connect(store.api, token).publish("throttled", "patient")
        self.assertEqual(stored("throttled"), [*accepted, "patient"])

    def test_a_spent_quota_is_not_waited_for(self) -> None:
        client = self.connect(store.api, store.add_user(quota={"publish": 1000}), patience=float("inf"))
        self.assertRaises(OverQuota, in_background(lambda: [client.publish("quota", bytes(900)) for _ in range(3)]))

    def test_no_try_is_made_after_a_sleep_that_outlasts_its_key(self) -> None:
        tries: list[Request] = []
        slept: list[float] = []
        clock = mock.Mock(monotonic=time.monotonic, sleep=slept.append, time=lambda: time.time() + 600 * len(slept))

        def lose(request: Request) -> Answer:
            tries.append(request)
            return None

        with serve(lose) as url, mock.patch("ledgerpost._retries.time", clock):
            self.assertRaises(Unconfirmed, self.connect(url, patience=3600).publish, "a", "b")
        self.assertEqual(len(tries), 1)

    def test_a_closed_port_fails_at_once_and_a_silent_one_at_the_timeout(self) -> None:
        port = self.enterContext(socket.socket())
        port.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{port.getsockname()[1]}"
        patient = self.connect(url, patience=float("inf"))
        self.assertRaises(Disconnected, in_background(lambda: patient.publish("a", "b")))
        port.listen()
        with Client(url, "token", patience=0, timeout=0.1) as client:
            self.assertRaises(Unconfirmed, in_background(lambda: client.publish("a", "b")))
            self.assertRaises(Disconnected, in_background(lambda: client.history("a")))

    def test_a_wrong_scheme_fails_at_once_and_leaves_no_doubt(self) -> None:
        port = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        for scheme, answer in ("https", b"HTTP/1.1 400 Bad Request\r\n\r\n"), ("http", b"\x15\3\3\0\2\2\x32"):
            client = self.connect(f"{scheme}://127.0.0.1:{port.getsockname()[1]}")
            receipt = in_background(partial(client.publish, "a", "b"))
            with port.accept()[0] as connection:
                connection.sendall(answer)
                connection.shutdown(socket.SHUT_WR)
                self.assertRaisesRegex(Disconnected, "TLS", receipt)

    def test_a_send_whose_answer_is_lost_is_in_its_room_once(self) -> None:
        token, proxy = store.add_user(), LosesFirstSuccess(store)
        with Rooms(store.api, token) as direct, serve(proxy) as url, Rooms(url, token) as proxied:
            room = direct.create("Garden")
            proxied.send(room, "once")
            self.assertEqual((proxy.successes, [it.text for it in direct.messages(room).messages]), (2, ["once"]))

    def test_a_first_try_that_comes_after_its_retry_undoes_no_later_edit(self) -> None:
        token, held = store.add_user(), list[Request]()

        def hold_first(request: Request) -> Answer:
            held.append(request)
            return request.forward(store) if len(held) > 1 else None

        with Rooms(store.api, token) as direct, serve(hold_first) as url, Rooms(url, token) as proxied:
            room = direct.create("Garden")
            message = direct.send(room, "meet at 3").id
            proxied.edit(room, message, "meet at 5")
            proxied.edit(room, message, "meet at 7")
            held[0].forward(store)
            self.assertEqual([it.text for it in direct.messages(room).messages], ["meet at 7"])

    def test_a_create_whose_answer_is_lost_makes_no_second_room(self) -> None:
        with serve(LosesFirstSuccess(store)) as url, Rooms(url, store.add_user()) as rooms:
            self.assertRaises(Unconfirmed, rooms.create, "Garden")
            self.assertEqual([it.name for it in rooms.me().rooms], ["Garden"])

    def test_a_throttled_create_leaves_no_doubt_and_is_retried(self) -> None:
        token, accepted = store.add_user(rate=1, burst=1), []
        with Rooms(store.api, token, patience=0) as hasty, self.assertRaises(Throttled):
            for name in map(str, range(40)):
                hasty.create(name)
                accepted.append(name)
        with Rooms(store.api, token, patience=PATIENCE) as patient:
            patient.create("patient")
            self.assertCountEqual([it.name for it in patient.me().rooms], [*accepted, "patient"])
