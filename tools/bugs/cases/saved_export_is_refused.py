"""`room import -` must take an export as people save it, as the program does a token file, a config and an invitation.

The forms: with a byte order mark, in UTF-16 as Windows PowerShell's `>` writes it, and on the several lines in which
RoomServ itself gives it. With `--control` each is saved on one line, in UTF-8 with CRLF.
"""

import os
import subprocess
import sys

from ..drivers.cluster import cluster
from ..drivers.irc import Irc
from ..drivers.people import ONCE, User
from ..drivers.programs import BINARY
from ..drivers.steps import CONTROL

forms = {"UTF-8 with a mark": "utf-8-sig", "UTF-16": "utf-16", "RoomServ's lines": "utf-8"}
with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    refused = 0
    for number, (form, encoding) in enumerate(forms.items()):
        old, new = User(net.nodes[0], f"user{number}", pace=ONCE), User(net.nodes[1], f"user{number}", pace=ONCE)
        for name in "ABC":
            old.do("create", name=name)
        account, lines = old.account, [old.do("export")["account"]]
        if "RoomServ" in form and not CONTROL:
            lines = [
                it.split(" :", 1)[1]
                for it in Irc(old, "batch").ask("PRIVMSG RoomServ :export")
                if it.startswith(":RoomServ")
            ]
        done = subprocess.run(
            [BINARY, "room", "import", "-", "--api", new.api],
            capture_output=True,
            input="".join(it + "\r\n" for it in lines).encode("utf-8" if CONTROL else encoding),
            env={**os.environ, "LEDGERPOST_TOKEN": new.token},
        )
        print(f"{form}, {len(lines)} lines:", (done.stdout + done.stderr).decode().strip())
        refused += new.account != account
print(f"{refused} of 3 whole exports were refused")
sys.exit(refused > 0)
