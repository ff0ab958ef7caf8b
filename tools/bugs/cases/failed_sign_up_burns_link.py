"""A sign-up link works once (rooms.md, Accounts), so a sign-up that failed and gave no token must leave it usable.

A relay's folder is a small tmpfs, in namespaces of this script's own. It has 8 to 20 KiB free during a sign-up, which gets 503.
Room is then freed, and the same link is tried again. With `--control` the disk is not filled.
"""

import json
import sys
import time
from pathlib import Path

from harness import cluster, need, within
from room import enter, fill_up, sh, small_disk
from talk import add_user


def chat(user, call, **fields):
    return user.call("POST", f"/v1/chat/{call}", json.dumps(fields))


def do(user, call, **fields):
    status, answer = chat(user, call, **fields)
    need(status == 200, f"set-up: {call} got {status} {answer}")
    return answer


control = "--control" in sys.argv
enter()
with cluster("--nodes 4 --stores 3 --set ledger.allowances=false") as net:
    relay = net.relays[0]
    home = Path(relay.config).parent
    relay.kill()
    sh(f"cp -a {home} {net.folder}/copy")
    small_disk(home, "16m")
    try:
        sh(f"cp -a {net.folder}/copy/. {home}")
        relay.start()
        need(within(30, relay.ready), "set-up: the relay did not come back")
        do(add_user(relay, "ada"), "create", name="Garden")
        shut_out = 0
        for free in (8, 12, 16, 20):
            code = do(relay, "sign_up_link")["code"]
            ballast = None if control else fill_up(home, free << 10)
            status, answer = chat(relay, "sign_up", code=code, name="Grace")
            if ballast:
                ballast.unlink()
            if status != 200:
                time.sleep(4)
                need(within(20, lambda: chat(relay, "me")[0] == 200), "set-up: rooms did not come back")
                again = chat(relay, "sign_up", code=code, name="Grace")
                print(f"{free} KiB free: {status}, and then", again[0], again[1].get("message", ""))
                shut_out += again[0] != 200
    finally:
        relay.kill()
        sh(f"umount {home}")
print(f"{shut_out} of 4 links were used up and gave no token")
sys.exit(shut_out > 0)
