"""A search must find only messages that have its words. Only Latin, Greek and Cyrillic accents do not count (rooms.md, Search).

Each Japanese word is sought in quotes, beside a message with another word that differs by a voicing mark on its last kana:
persimmon and key, sushi and sinew, mother and width. With `--control` the other word has the mark on its first kana.
"""

import json
import sys

from harness import cluster, need
from talk import add_user


def chat(user, call, **fields):
    return user.call("POST", f"/v1/chat/{call}", json.dumps(fields))


def do(user, call, **fields):
    status, answer = chat(user, call, **fields)
    need(status == 200, f"set-up: {call} got {status} {answer}")
    return answer


control = "--control" in sys.argv
others = ("ガキ", "ずし", "ばは") if control else ("カギ", "すじ", "はば")
with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    ada = add_user(net.nodes[0], "ada")
    room, wrong = do(ada, "create", name="Words")["room"], 0
    for word, other in zip(("カキ", "すし", "はは"), others):
        for it in (word, other):
            do(ada, "send", room=room, text=f"{it}です")
        found = [it["text"] for it in do(ada, "search", text=f'"{word}"')["messages"]]
        print(word, "finds", found)
        wrong += found != [f"{word}です"]
print(f"{wrong} of 3 searches find a message that lacks the word")
sys.exit(wrong > 0)
