"""`@Ada` reaches everybody of that name, and a search finds the messages that have its words (rooms.md, Daily use).

An IRC bot colours its words, as build and alarm bots do. The digits of the colour's code are taken for the start of the word
that follows, so the mention reaches nobody and a search says `complete` without the message. No fault.
With --control the words are bold, whose code has no digits.
"""

import sys

from ..drivers.cluster import cluster
from ..drivers.irc import IrcReader
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, need, within

on, off = ("\x02", "\x02") if CONTROL else ("\x0304", "\x03")
with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    ada, bot = Person(net.nodes[0], "ada", rate=UNLIMITED), Person(net.nodes[1], "bot", rate=UNLIMITED)
    room = ada.do("create", name="Builds")["room"]
    bot.do("join", link=ada.do("link", room=room)["link"])
    IrcReader(bot).ask(f"PRIVMSG &builds-{room[:8]} :{on}@ada{off} your build {on}failed{off}")
    need(within(10, lambda: ada.messages(room)), "set-up: the message did not come")
    results = {
        "the mention": ada.messages(room)[0]["mentions_me"],
        "the search": ada.do("search", text="failed")["messages"],
    }
missed = [what for what, result in results.items() if not result]
print(f"{len(missed)} of 2 missed a formatted word: {missed}")
sys.exit(bool(missed))
