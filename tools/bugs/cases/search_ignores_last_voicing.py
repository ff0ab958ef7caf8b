"""A search must find only messages that have its words. Only Latin, Greek and Cyrillic accents do not count (rooms.md, Search).

Each Japanese word is sought in quotes, beside a message with another word that differs by a voicing mark on its last kana:
persimmon and key, sushi and sinew, mother and width. With `--control` the other word has the mark on its first kana.
"""

import sys

from ..drivers.cluster import cluster
from ..drivers.people import ONCE, User
from ..drivers.steps import CONTROL

others = ("ガキ", "ずし", "ばは") if CONTROL else ("カギ", "すじ", "はば")
with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    ada = User(net.nodes[0], "ada", pace=ONCE)
    room, wrong = ada.do("create", name="Words")["room"], 0
    for word, other in zip(("カキ", "すし", "はは"), others):
        for it in (word, other):
            ada.do("send", room=room, text=f"{it}です")
        found = [it["text"] for it in ada.do("search", text=f'"{word}"')["messages"]]
        print(word, "finds", found)
        wrong += found != [f"{word}です"]
print(f"{wrong} of 3 searches find a message that lacks the word")
sys.exit(wrong > 0)
