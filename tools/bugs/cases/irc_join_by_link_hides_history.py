"""One who joins a room by its link in IRC gets none of its old messages, so a notice must say how to read them (irc.md, Rooms)."""

from founded import network
from harness import need, within
from leads_net import Person, finish, start
from talk import Irc

with network() as net:
    home, *_ = start(net, 3)
    ada, bob = Person(home, "ada"), Person(home, "bob")
    room = ada.room("Garden", kind="public")
    ada.do("send", room=room, text="earlier")
    irc = Irc(bob, "message-tags")
    lines = irc.ask(f"JOIN &{ada.do('link', room=room)['link']}")

    def hears(word):
        return within(10, lambda: lines.extend(irc.ask("LIST")) or any(word in it for it in lines))

    need(hears(" JOIN "), f"set-up: the join got {lines[:1]}")
    is_told = hears("CHATHISTORY LATEST")
    finish(is_told, f"the newcomer got {'a' if is_told else 'no'} notice of the room's history")
