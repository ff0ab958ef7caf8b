"""`@Ada` reaches everybody of that name, and a search finds the messages that have its words (rooms.md, Daily use).

An IRC bot colours its words, as build and alarm bots do. The digits of the colour's code are taken for the start of the word
that follows, so the mention reaches nobody and a search says `complete` without the message. No fault.
With --control the words are bold, whose code has no digits.
"""

import sys

from chat_rooms import CONTROL, Person
from clients_net import Irc
from harness import cluster, need, within

on, off = ("\x02", "\x02") if CONTROL else ("\x0304", "\x03")
with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    ada, bot = Person(net.nodes[0], "ada"), Person(net.nodes[1], "bot")
    room = ada.do("create", name="Builds")["room"]
    bot.do("join", link=ada.do("link", room=room)["link"])
    Irc(bot.node.irc, bot.link.token).ask(f"PRIVMSG &builds-{room[:8]} :{on}@ada{off} your build {on}failed{off}")
    need(within(10, lambda: ada.history(room)), "set-up: the message did not come")
    results = {
        "the mention": ada.history(room)[0]["mentions_me"],
        "the search": ada.do("search", text="failed")["messages"],
    }
missed = [what for what, result in results.items() if not result]
print(f"{len(missed)} of 2 missed a formatted word: {missed}")
sys.exit(bool(missed))
