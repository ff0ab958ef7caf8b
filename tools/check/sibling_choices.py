"""A user who changes her settings through whichever sibling is up, and what her webhook must and must not hear.

Each choice is acknowledged before the message that it governs is sent, and no later choice governs a message that
must notify. So no outcome depends on a race.
"""

import json
from collections.abc import Iterator
from itertools import count
from typing import Any

from .cases.stage import until
from .people import PATIENCE, Json, Person, Receiver
from .record import Node

PATH = "/choices"


class Chooser:
    def __init__(self, user: Node, friend: Person, pest: Person, receiver: Receiver) -> None:
        self.token, self.friend, self.pest, self.receiver = user.token, friend, pest, receiver
        self.numbers, self.due = count(), set[str]()
        her = Person(user)
        self.account, self.name = her("me")["account"], her("me")["name"]
        her("add_webhook", url=receiver.url + PATH)
        self.den, self.muted, self.read = (self.join(her, owner) for owner in (pest, friend, friend))
        her("notify", room=self.read, level="none")

    def join(self, her: Person, owner: Person) -> str:
        room: str = owner("create", name=f"r{next(self.numbers)}", kind="public")["room"]
        self.say(owner, room, "before a join")
        her("join", link=owner("link", room=room)["link"])
        return room

    def say(self, who: Person, room: str, what: str, mentions: bool = True, is_due: bool = False) -> str:
        text = f"{what}, {next(self.numbers)}" + (f" @{self.name}" if mentions else "")
        who("send", room=room, text=text, key=text)
        self.due |= {text} if is_due else set()
        return text

    def ask_for_more(self, node: Node) -> None:
        her = Person.at(node, self.token)
        room = self.join(her, self.friend)
        self.say(self.friend, room, "after a join", is_due=True)
        self.say(self.friend, room, "before a level", mentions=False)
        her("notify", room=room, level="all")
        self.say(self.friend, room, "after a level", mentions=False, is_due=True)

    def ask_for_less(self, node: Node) -> None:
        """And takes that back, so that only a record of the past can keep those messages quiet."""
        her, pest = Person.at(node, self.token), self.pest("me")["account"]
        her("ignore", who=pest)
        self.say(self.pest, self.den, "ignored")
        her("unignore", who=pest)
        her("notify", room=self.muted, level="none")
        self.say(self.friend, self.muted, "muted")
        her("notify", room=self.muted, level="all")

    def answer_and_read(self, node: Node) -> None:
        her = Person.at(node, self.token)
        for answer in ("accept", "decline"):
            room = self.friend("create", name=answer)["room"]
            self.friend("invite", room=room, who=self.account)
            her(answer, invitation=self.invitation(her, room))
            if answer == "accept":
                her("leave", room=room)
        text = self.say(self.friend, self.read, "read")
        until(PATIENCE, lambda: her("messages", room=self.read, limit=1)["messages"][-1]["text"] == text)
        her("mark_read", room=self.read)

    def invitation(self, her: Person, room: str) -> str:
        def ids() -> list[str]:
            return [it["id"] for it in her("me")["invitations"] if it["room"] == room]

        until(PATIENCE, ids)
        return ids()[0]

    def breaches(self) -> Iterator[str]:
        bodies = [json.loads(body) for path, _, body in list(self.receiver.requests) if path == PATH]
        heard = {it["data"]["text"] for it in bodies if it["type"] == "message"}
        if lost := self.due - heard:
            yield f"{len(lost)} messages have not notified after a choice: {sorted(lost)[:5]}"
        if unwanted := heard - self.due:
            yield f"{len(unwanted)} messages have notified against a choice: {sorted(unwanted)[:5]}"


def chosen(person: Person) -> Json:
    """What must be the same on every sibling."""
    me, fields = person("me"), ("name", "role", "notify", "unread", "mentions")
    rooms: dict[str, Any] = {it["id"]: {name: it[name] for name in fields} for it in me["rooms"]}
    return {
        "rooms": rooms,
        "list of rooms": sorted(rooms),
        "invitations": sorted(it["id"] for it in me["invitations"]),
        "subscriptions": sorted(it["id"] for it in person("subscriptions")["subscriptions"]),
        **{name: me[name] for name in ("name", "ignored")},
    }
