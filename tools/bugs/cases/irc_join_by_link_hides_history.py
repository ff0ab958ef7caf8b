"""One who joins a room by its link in IRC gets none of its old messages, so a notice must say how to read them (irc.md, Rooms)."""

from ..drivers.irc import Irc
from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import finish, need, within

with Network() as net:
    home, *_ = net.start(3)
    ada, bob = Person(home, "ada"), Person(home, "bob")
    room = ada.room("Garden", kind="public")
    ada.do("send", room=room, text="earlier")
    irc = Irc(bob, "message-tags")
    irc.heard += irc.ask(f"JOIN &{ada.do('link', room=room)['link']}")

    def hears(word: str) -> bool:
        return within(10, lambda: any(word in it for it in irc.poll()))

    need(hears(" JOIN "), f"set-up: the join got {irc.heard[:1]}")
    is_told = hears("CHATHISTORY LATEST")
    finish(is_told, f"the newcomer got {'a' if is_told else 'no'} notice of the room's history")
