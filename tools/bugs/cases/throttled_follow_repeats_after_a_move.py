"""Python's `follow()` still gives messages from before it was called after a move, if one call was throttled as it began.

A bot with a `rate` of 2 calls a second joins its room and follows, as the one in clients.md does. Its node then dies, and
the sibling's repeats of three old pings come as news.

`follow`: "Each update after a cursor, or from this call on".
The cause is `_earlier` in python/src/ledgerpost/_updates.py. It makes two or more calls with no retry, and takes any
temporary refusal for "nothing was earlier".

--control: the bot has the default rate.
"""

import logging

from ..drivers.failover import make_siblings
from ..drivers.network import Network
from ..drivers.people import Person, shared_room
from ..drivers.programs import python_client
from ..drivers.steps import CONTROL, assume, background, collect, finish, within

lp = python_client()
logging.disable()

with Network() as net:
    home, _, _, first, second = net.start(3, 2)
    make_siblings(first, second)
    bot, bob = Person(first, "bot", rate=100 if CONTROL else 2), Person(home, "bob")
    room = shared_room(bob, bot)
    for _ping in range(3):
        bob.do("send", room=room, text="old")
    assume(within(20, lambda: len(bot.texts(room)) == 3), "the pings did not come")
    rooms = lp.Rooms(bot.api, bot.token)
    rooms.join(bob.do("link", room=room)["link"])
    updates = rooms.follow()
    texts: list[str] = []
    background(collect, texts, (it.text for update in updates for it in update.messages))
    bob.do("send", room=room, text="first")
    assume(within(20, lambda: "first" in texts), "the bot does not follow")
    first.crash()
    bob.do("send", room=room, text="second")
    assume(within(30, lambda: "second" in texts), "the bot did not move")
    finish(texts == ["first", "second"], f"it was given {texts}")
