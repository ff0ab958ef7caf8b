"""Two siblings of the last release are upgraded one at a time. Ada's settings, marks, notifications and updates go on.

At each step she raises a level and adds a webhook through either sibling, and reads through one. A client that has followed
her rooms on the sibling that is upgraded second resumes on the first, with a time from before that one's upgrade.
"""

from collections import Counter

from ..drivers.failover import make_siblings
from ..drivers.network import Network
from ..drivers.people import Person, User, shared_room
from ..drivers.programs import BINARY, last_release
from ..drivers.steps import assume, finish, need, say, within
from ..drivers.webhooks import Receiver, allow_webhooks

with Network() as net:
    home, _, _, *siblings = net.start(3, 2, program=last_release(), edit=allow_webhooks)
    make_siblings(*siblings)
    ada, bob, hooks = Person(siblings[0], "ada"), Person(home, "bob"), Receiver()
    tabs, rooms, due = [ada, User(siblings[1], "ada", ada.token)], list[str](), set[str]()
    ada.do("add_webhook", url=hooks.url)

    def on_both(room: str, field: str, value: object) -> bool:
        def values(tab: User) -> list[object]:
            return [it[field] for it in tab.do("me")["rooms"] if it["id"] == room]

        return within(320, lambda: all(values(tab) == [value] for tab in tabs), 0.5)

    def talk(step: int) -> None:
        for number, tab in enumerate(tabs):
            rooms.append(room := shared_room(bob, tab))
            tab.do("notify", room=room, level="all")
            need(on_both(room, "notify", "all"), f"siblings differ on a level after {step} upgrades")
            for it in tabs:
                it.texts(room)
            bob.do("send", room=room, text=(text := f"news {step} {number}"))
            due.add(text)
        need(within(90, lambda: due <= set(hooks.texts())), f"siblings lose a notification after {step} upgrades")
        for tab, room in zip(tabs, rooms[-2:], strict=True):
            assume(on_both(room, "unread", 1), "a message did not come")
            tab.do("mark_read", room=room)
        need(all(on_both(it, "unread", 0) for it in rooms), f"siblings differ on a mark after {step} upgrades")
        say(f"after {step} upgrades, both agree")

    talk(0)
    message, resume = bob.messages(rooms[0])[0]["id"], tabs[1].do("me")["resume"]
    bob.do("edit", room=rooms[0], message=message, text="edited")
    assume(within(30, lambda: ada.texts(rooms[0]) == ["edited"]), "the edit did not come")
    for step, node in enumerate(siblings, 1):
        node.program = BINARY
        node.restart()
        news = ada.do("updates", resume=resume)
        need("edited" in [it["text"] for it in news["messages"] + news["edited"]], "siblings lose an edit at a resume")
        talk(step)
    heard = Counter(hooks.texts())
    finish(set(heard) == due, f"siblings have sent {dict(heard)}")
