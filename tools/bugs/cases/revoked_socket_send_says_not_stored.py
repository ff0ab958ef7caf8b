"""A write that fails with a lasting error has not taken effect, and one that was on its way at a revocation gets `503`.

A device sends to a room with TypeScript's `Rooms`, at 200 ms round trips, and its token is revoked meanwhile.
The send that is on its way fails as `unauthorized`, and everybody is shown it. With --control the device publishes to a topic, and hears
`unconfirmed`. It needs `npm ci` in web/.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from clients_net import chat, shared_room
from harness import cluster, need, walk
from talk import add_user

PROGRAM = """
const { Client, Rooms } = await import(process.argv[2]);
const [room, endpoint] = [process.argv[3], { url: process.env.LEDGERPOST_API, token: process.env.LEDGERPOST_TOKEN }];
const client = await (room ? Rooms : Client).connect(endpoint);
console.log("connected");
for (let n = 0; ; n++) {
  await (room ? client.call("send", { room, text: `${n}`, key: `${n}` }) : client.publish("t", `${n}`)).catch((error) => {
    console.log(n + " " + error.code);
    process.exit();
  });
}
"""
web, control = Path.cwd() / "web", "--control" in sys.argv
need((web / "node_modules" / "tsx").exists(), "set-up: run npm ci in web/")
with cluster("--nodes 5 --stores 3 --rtt-ms 200") as net, tempfile.TemporaryDirectory() as scratch:
    a, b = net.relays
    ada, bob = add_user(a, "ada"), add_user(b, "bob")
    room = shared_room(ada, bob)
    token = chat(ada, "add_device", name="phone")["token"]
    (program := Path(scratch) / "send.mjs").write_text(PROGRAM)
    sender = subprocess.Popen(
        [
            "timeout",
            "60",
            "node",
            "--experimental-websocket",
            "--no-warnings",
            "--import",
            "tsx",
            program,
            web / "src/client/index.ts",
            "" if control else room,
        ],
        cwd=web,
        env={**os.environ, "LEDGERPOST_API": a.api, "LEDGERPOST_TOKEN": token},
        stdout=subprocess.PIPE,
        text=True,
    )
    need(sender.stdout.readline(), "set-up: it did not connect")
    time.sleep(2)
    chat(ada, "revoke_device", name="phone")
    text, code = sender.stdout.read().split()
    time.sleep(2)
    shown = text in [it["text"] for it in (walk([b], "t") if control else chat(bob, "messages", room=room)["messages"])]
    print(f"message {text} failed as {code}; others are shown it: {shown}")
    sys.exit(shown and code == "unauthorized")
