"""Two relays that serve the same users, of which the one in use fails."""

import subprocess
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from unittest import TestCase

from ledgerpost import Client, Invalid, Rooms, Unconfirmed
from ledgerpost.types import Updates

from .cluster import FOLDER, PATIENCE, PROGRAM, Node, eventually, start_cluster, take
from .proxy import Answer, Request, serve

store, _, _, first, second = start_cluster("siblings", nodes=5)
for verb, node in ("secret", first), ("add", second):
    command = [PROGRAM, "sibling", verb, str(FOLDER / "secret"), "--url", node.api, "--config", node.config]
    subprocess.check_output(command)
assert second.id in subprocess.check_output([PROGRAM, "sibling", "list", "--config", first.config], text=True)


def texts(updates: Iterator[Updates]) -> Iterator[str | None]:
    return (message.text for update in updates for message in update.messages)


class LosesAnswers:
    """Stands for the first node, which takes one write and is then gone."""

    is_gone = False

    def __call__(self, request: Request) -> Answer:
        if not self.is_gone:
            answer = request.forward(first)
            if request.path.endswith("/siblings"):
                return answer
            self.is_gone = answer is not None and answer[0] < 300
        return None


class Siblings(TestCase):
    def setUp(self) -> None:
        for it in first, second:
            eventually(lambda: it.health() == 200)  # noqa: B023
        self.token = first.add_user()
        self.rooms = self.enterContext(Rooms(first.api, self.token, patience=PATIENCE))
        self.room = self.rooms.create("Garden", kind="public")

    def goes_on(self, fault: Callable[[Node], AbstractContextManager[None]]) -> None:
        client = self.enterContext(Client(first.api, self.token, patience=PATIENCE))
        stream, updates = client.subscribe(self.room), texts(self.rooms.follow())
        client.publish(self.room, "before")
        self.rooms.send(self.room, "before")
        self.assertEqual((take(stream, 1)[0].text, take(updates, 1)), ("before", ["before"]))
        self.assertEqual((client.siblings, self.rooms.siblings), ([second.api], [second.api]))
        with fault(first), Client(store.api, store.token, patience=PATIENCE) as other:
            other.publish(self.room, "theirs")
            self.assertEqual(take(stream, 1)[0].text, "theirs")
            self.assertEqual([it.text for it in client.history(self.room).messages], ["before", "theirs"])
            client.publish(self.room, "ours")
            self.rooms.send(self.room, "meanwhile")
            (ours,) = take(stream, 1)
            self.assertEqual((ours.text, ours.origin, take(updates, 1)), ("ours", second.id, ["meanwhile"]))
        self.assertEqual([it.text for it in self.rooms.messages(self.room).messages], ["before", "meanwhile"])

    def test_a_user_goes_on_when_her_node_is_killed(self) -> None:
        self.goes_on(Node.killed)

    def test_a_user_goes_on_when_her_node_is_paused(self) -> None:
        self.goes_on(Node.paused)

    def test_a_user_goes_on_when_her_node_is_cut_off(self) -> None:
        self.goes_on(Node.cut_off)

    def test_a_send_whose_answer_is_lost_is_one_message_through_a_sibling(self) -> None:
        with serve(LosesAnswers()) as url, Rooms(url, self.token, patience=PATIENCE, siblings=[second.api]) as rooms:
            sent = rooms.send(self.room, "once")
            self.assertEqual([it.id for it in rooms.messages(self.room).messages], [sent.id])

    def test_a_publish_whose_answer_is_lost_is_never_repeated_through_a_sibling(self) -> None:
        with serve(LosesAnswers()) as url, Client(url, self.token, patience=PATIENCE, siblings=[second.api]) as client:
            for _ in range(2):
                with self.assertRaises(Unconfirmed):
                    client.publish(self.room, "once", key="key")
            client.publish(self.room, "next")
            self.assertEqual([it.text for it in client.history(self.room).messages], ["once", "next"])

    def test_a_position_is_not_given_to_another_node(self) -> None:
        position = self.rooms.send(self.room, "one").position
        with first.killed():
            with self.assertRaises(Invalid):
                self.rooms.messages(self.room, after=position)
            (message,) = self.rooms.messages(self.room).messages
            self.assertEqual(self.rooms.messages(self.room, after=message.position).messages, [])
