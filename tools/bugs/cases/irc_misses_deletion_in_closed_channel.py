"""A deletion brings a `REDACT` for every line that holds the message (irc.md, Rooms; rooms.md, Promises).

Bob's IRC client has shown a message in `seeds`. Ada closes that channel, deletes the message, and opens it again.
The client is parted and joined again, and never hears of the deletion, so its window keeps the text.
With --control she deletes before she closes.
"""

from ..drivers.irc import CAPS, IrcReader
from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, assume, finish, within

with Network() as net:
    store, *_, relay = net.start(3, 1)
    ada, bob = Person(store, "ada"), Person(relay, "bob")
    room = ada.do("create_community", name="Garden", channels=["seeds"])["room"]
    bob.do("join", link=ada.do("link", room=room)["link"])
    irc = IrcReader(bob, f"{CAPS} draft/message-redaction")

    def hears(verb: str, times: int = 1) -> bool:
        return within(10, lambda: sum(it.verb == verb and "/seeds" in it.params[0] for it in irc.lines) >= times)

    assume(hears("JOIN"), "he was not put in the channel")
    message = ada.do("send", room=room, channel="seeds", text="spam")["id"]
    assume(hears("PRIVMSG"), "the message did not come")
    if CONTROL:
        ada.do("delete", room=room, message=message)
        hears("REDACT")
    ada.do("set_channel", room=room, channel="seeds", closed=True)
    assume(hears("PART"), "he stayed in the channel")
    ada.do("delete", room=room, message=message)
    assume(within(10, lambda: not bob.texts(room)), "his node lacks the deletion")
    ada.do("set_channel", room=room, channel="seeds", closed=False)
    assume(hears("JOIN", 2), "he was not put back")
    is_told = hears("REDACT")
finish(is_told, "he is told" if is_told else "no REDACT has come")
