"""One member of a public room, within her rate and quota, gets every other member's plain searches refused, until she is purged.

Eve sends 400 long messages of one short word, and 1,000 whose words are costly to take apart. Ada is on another node. Once that has
indexed them all, she searches her rooms for "tomato", which stands in one message of a room that Eve is not in.

With --control Eve's 400 messages are as long, and are one word each.
"""

import sys
import time

from ..drivers.api import Json
from ..drivers.cluster import cluster
from ..drivers.people import Bot
from ..drivers.steps import CONTROL, each, need, within

with cluster("--nodes 4 --stores 3") as net:
    eve, ada = Bot(net.relays[0], "eve"), Bot(net.stores[0], "ada")
    room, own = (ada.do("create", name="Garden", kind=kind)["room"] for kind in ("public", "private"))
    ada.do("send", room=own, text="tomato seeds")
    eve.do("join", link=ada.do("link", room=room)["link"])
    texts = ["a" * 60_000 if CONTROL else "a " * 30_000] * 400 + ["\ufdfa" * 20_000] * 1000
    each(lambda text: eve.do("send", room=room, text=text), texts, threads=4)
    eve.do("send", room=room, text="end")

    def search() -> Json:
        return ada.do("search", text='"end"')

    need(within(120, lambda: (it := search())["complete"] and it["messages"]), "set-up: the node did not catch up")
    answers = []
    for word in ("tomato", "seeds"):
        began = time.monotonic()
        status, answer = ada.ask("search", text=word)
        answers.append(len(answer["messages"]) if status == 200 else status)
        print(f"{word}: {status} after {time.monotonic() - began:.2f} s", answer.get("message", ""))
print(f"searches_gave={answers}")
sys.exit(answers != [1, 1])
