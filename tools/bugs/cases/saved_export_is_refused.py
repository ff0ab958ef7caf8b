"""`room import -` must take an export as people save it, as the program does a token file, a config and an invitation.

The forms: with a byte order mark, in UTF-16 as Windows PowerShell's `>` writes it, and on the several lines in which
RoomServ itself gives it. With `--control` each is saved on one line, in UTF-8 with CRLF.
"""

import json
import os
import subprocess
import sys

from harness import binary, cluster, need
from talk import Irc, add_user


def chat(user, call, **fields):
    return user.call("POST", f"/v1/chat/{call}", json.dumps(fields))


def do(user, call, **fields):
    status, answer = chat(user, call, **fields)
    need(status == 200, f"set-up: {call} got {status} {answer}")
    return answer


control = "--control" in sys.argv
forms = {"UTF-8 with a mark": "utf-8-sig", "UTF-16": "utf-16", "RoomServ's lines": "utf-8"}
with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    refused = 0
    for number, (form, encoding) in enumerate(forms.items()):
        old, new = add_user(net.nodes[0], f"user{number}"), add_user(net.nodes[1], f"user{number}")
        for name in "ABC":
            do(old, "create", name=name)
        lines = [do(old, "export")["account"]]
        if "RoomServ" in form and not control:
            lines = [
                it.split(" :", 1)[1]
                for it in Irc(old, "batch").ask("PRIVMSG RoomServ :export")
                if it.startswith(":RoomServ")
            ]
        done = subprocess.run(
            [binary(), "room", "import", "-", "--api", new.api],
            capture_output=True,
            input="".join(it + "\r\n" for it in lines).encode("utf-8" if control else encoding),
            env={**os.environ, "LEDGERPOST_TOKEN": new.token},
        )
        print(f"{form}, {len(lines)} lines:", (done.stdout + done.stderr).decode().strip())
        refused += do(new, "me")["account"] != do(old, "me")["account"]
print(f"{refused} of 3 whole exports were refused")
sys.exit(refused > 0)
