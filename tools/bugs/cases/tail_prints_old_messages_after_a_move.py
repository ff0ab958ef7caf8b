"""After a move, `room tail` prints messages from before it began, and prints an edited one again.

clients.md: the clients "resume and drop repeats for you".
The cause is `Printed` in crates/ledgerpost/src/operator/room.rs, which knows nothing from before the start, and is not
told of edits. It also drops repeats only in answers that say `rebuilt`, so one that reaches the sibling late is doubled.

--control: nothing was sent before it began, and nothing is edited.
"""

from ..drivers.failover import Shell, make_siblings
from ..drivers.network import Network
from ..drivers.people import Person, shared_room
from ..drivers.siblings import through
from ..drivers.steps import CONTROL, assume, finish, within

with Network() as net:
    home, _, _, first, second = net.start(3, 2)
    make_siblings(first, second)
    ada, bob = Person(first, "ada"), Person(home, "bob")
    room = shared_room(bob, ada)
    if not CONTROL:
        bob.do("send", room=room, text="earlier")
        assume(within(20, lambda: ada.texts(room)), "the message did not come")
    with Shell(ada, net.folder).running("room", "tail") as lines:

        def count(text: str) -> int:
            return sum(text in it for it in lines)

        assume(within(20, lambda: count("Live.")), "it did not begin")
        message = bob.do("send", room=room, text="draft")["id"]
        assume(within(20, lambda: count("draft")), "it does not follow")
        if not CONTROL:
            bob.do("edit", room=room, message=message, text="final")
            assume(within(20, lambda: count("final")), "the edit did not come")
        if CONTROL:
            assume(within(20, lambda: through(second, ada).texts(room)), "the sibling lacks the message")
        before = len(lines)
        first.crash()
        bob.do("send", room=room, text="afterwards")
        assume(within(30, lambda: count("afterwards")), "it did not move")
        again = [word for word in ("earlier", "draft", "final") if any(word in it for it in lines[before:])]
    finish(not again, f"after the move it printed {again}")
