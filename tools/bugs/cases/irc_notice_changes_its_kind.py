"""A notice "is stored as `/notice TEXT`, and comes as a `NOTICE`" (irc.md, Rooms).

A bot edits its notice, and the new line is a PRIVMSG with `/notice` in its text, which other bots may answer. It then replies to
its notice with another: the mark is cut out of the quote, and stays in the text. No fault.
With --control the two later notices are plain ones.
"""

import sys

from ..drivers.cluster import cluster
from ..drivers.irc import IrcReader, Line
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    ada, bot = Person(net.nodes[0], "ada", rate=UNLIMITED), Person(net.nodes[1], "bot", rate=UNLIMITED)
    room = ada.do("create", name="Builds")["room"]
    bot.do("join", link=ada.do("link", room=room)["link"])
    irc = IrcReader(ada)
    irc.ask("LIST")

    def line(word: str) -> Line:
        need(within(10, lambda: any(it.text.endswith(word) for it in irc.lines)), f"set-up: no line for {word}")
        return next(it for it in irc.lines if it.text.endswith(word))

    first = bot.do("send", room=room, text="/notice running")["id"]
    lines = [line("running")]
    call, fields = ("send", {}) if CONTROL else ("edit", {"message": first})
    bot.do(call, room=room, text="/notice passed", **fields)
    lines.append(line("passed"))
    bot.do("send", room=room, text="/notice deployed", reply_to=None if CONTROL else first)
    lines.append(line("deployed"))
wrong = [f"{it.verb} {it.text}" for it in lines if it.verb != "NOTICE" or f"/notice {it.text.split()[-1]}" in it.text]
print(f"{len(wrong)} of 3 notices came wrongly: {wrong}")
sys.exit(bool(wrong))
