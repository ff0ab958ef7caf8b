"""A sibling that wakes goes by all that its users chose through the other meanwhile, and sends what that one had yet to.

x comes first, and is paused. Through y, each of some users makes a choice, and Bob writes before and after it. y dies, and x goes on.
It finds the messages before or after the choices, as its streams and reads happen to end.

--control does not pause x, nor kill y."""

import signal
import time
from collections.abc import Callable

from ..drivers.operators import OperatedNetwork
from ..drivers.people import UNLIMITED, Person
from ..drivers.siblings import make_siblings, relay, through
from ..drivers.steps import CONTROL, assume, each, finish, within
from ..drivers.webhooks import Receiver

with OperatedNetwork() as net:
    store = net.stores(everywhere='[impairment]\nrtt = "20ms"')[0]
    x, y = relay(net, "x", rtt="20ms"), relay(net, "y", rtt="20ms")
    make_siblings(x, y)
    bob, hooks, due = Person(store, "bob", rate=UNLIMITED), Receiver(), set[str]()

    def write(ada: Person, room: str, what: str, is_due: bool = False) -> None:
        bob.do("send", room=room, text=(text := f"{what} {ada.name}"))
        due.update([text] if is_due else [])

    def unignore(ada: Person, room: str) -> None:
        ada.do("ignore", who=bob.id)
        write(ada, room, "ignored")
        ada.do("unignore", who=bob.id)
        write(ada, room, "unignored", is_due=True)

    def unmute(ada: Person, room: str, **part: str) -> None:
        ada.do("notify", room=room, level="none", **part)
        write(ada, room, "muted")
        ada.do("notify", room=room, level="all", **part)
        write(ada, room, "unmuted", is_due=True)

    def unmute_channel(ada: Person, room: str) -> None:
        unmute(ada, room, channel="general")

    def unsubscribe(ada: Person, room: str) -> None:
        ada.do("remove_subscription", id=ada.do("subscriptions")["subscriptions"][0]["id"])
        write(ada, room, "unsubscribed")

    def subscribe_anew(ada: Person, room: str) -> None:
        unsubscribe(ada, room)
        ada.do("add_webhook", url=hooks.url)
        write(ada, room, "subscribed", is_due=True)

    def join(ada: Person, _: str) -> None:
        room = bob.do("create", name="shed", kind="public")["room"]
        write(ada, room, "outside @room")
        ada.do("join", link=bob.do("link", room=room)["link"])
        write(ada, room, f"@{ada.name} inside", is_due=True)

    Choice = Callable[[Person, str], None]
    choices: list[Choice] = [unignore, unmute, unmute_channel, unsubscribe, subscribe_anew, join]

    def come(number: int) -> tuple[Choice, Person, str]:
        ada, room = Person(y, f"ada{number}"), bob.do("create_community", name="Garden")["room"]
        ada.do("join", link=bob.do("link", room=room)["link"])
        ada.do("notify", room=room, level="all")
        ada.do("add_webhook", url=hooks.url)
        through(x, ada).texts(room)
        write(ada, room, "first", is_due=True)
        return choices[number % len(choices)], ada, room

    people = each(come, range(3 * len(choices)), threads=6)
    assume(within(60, lambda: due <= set(hooks.texts())), "the webhooks do not work")
    if not CONTROL:
        x.child.send_signal(signal.SIGSTOP)
    each(lambda it: it[0](it[1], it[2]), people)
    if not CONTROL:
        y.crash()
        x.child.send_signal(signal.SIGCONT)
    within(120, lambda: due <= set(hooks.texts()))
    time.sleep(10)
    heard = {str(it) for it in hooks.texts()}
    finish(heard == due, f"lost: {sorted(due - heard)}; against a choice: {sorted(heard - due)}")
