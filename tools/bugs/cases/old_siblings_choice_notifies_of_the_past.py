"""While one sibling runs 0.5.0, a join makes the upgraded one notify of what was ignored or muted.

Ada ignores Bob, who writes. She ends that through the sibling of 0.5.0, and nothing notifies. Then she creates a room.
The upgraded sibling takes its cursor back a minute, finds no cutoff, and sends her what Bob wrote while she ignored him.

notifications.md: nothing notifies from somebody who is ignored, nor from before the end of that.
The cause is `Progress::heed` in crates/chat/src/notifications/choice.rs, which judges again what it has already passed.

--control: she ends it through the upgraded sibling.
"""

from ..drivers.failover import make_siblings
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person, shared_room
from ..drivers.programs import last_release
from ..drivers.siblings import through
from ..drivers.steps import CONTROL, assume, finish, within
from ..drivers.webhooks import Receiver, allow_webhooks

with Network() as net:
    home, *_ = net.start(3)
    new, old = net.launch("new", edit=allow_webhooks), net.launch("old", edit=allow_webhooks, program=last_release())
    ready(new, old)
    make_siblings(new, old)
    ada, bob, cy, hooks = Person(new, "ada"), Person(home, "bob"), Person(home, "cy"), Receiver()
    room = shared_room(bob, ada, cy)
    ada.do("notify", room=room, level="all")
    ada.do("add_webhook", url=hooks.url)
    ada.do("ignore", who=bob.id)

    def ignored_on_both(count: int) -> None:
        tabs = [ada, through(old, ada)]
        assume(within(30, lambda: all(len(it.do("me")["ignored"]) == count for it in tabs)), "the siblings differ")

    def pass_by(text: str) -> None:
        cy.do("send", room=room, text=text)
        assume(within(40, lambda: text in hooks.texts()), "no notification came")

    ignored_on_both(1)
    bob.do("send", room=room, text="abuse")
    pass_by("one")
    (ada if CONTROL else through(old, ada)).do("unignore", who=bob.id)
    ignored_on_both(0)
    pass_by("two")
    assume("abuse" not in hooks.texts(), "it notified at once")
    ada.do("create", name="Shed", kind="private")
    pass_by("three")
    finish("abuse" not in hooks.texts(), f"she was notified of {hooks.texts()}")
