"""A write that fails with a lasting error has not taken effect, and one that was on its way at a revocation gets `503`.

A device sends to a room with TypeScript's `Rooms`, at 200 ms round trips, and its token is revoked meanwhile.
The send that is on its way fails as `unauthorized`, and everybody is shown it. With --control the device publishes to a topic, and hears
`unconfirmed`. It needs `npm ci` in web/.
"""

import subprocess
import sys
import tempfile
import time

from ..drivers.cluster import cluster
from ..drivers.history import whole
from ..drivers.people import PATIENT, User, shared_room
from ..drivers.steps import CONTROL, need
from ..drivers.typescript import WEB, client_env, typescript_program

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
with cluster("--nodes 5 --stores 3 --rtt-ms 200") as net, tempfile.TemporaryDirectory() as scratch:
    a, b = net.relays
    ada, bob = User(a, "ada", pace=PATIENT), User(b, "bob", pace=PATIENT)
    room = shared_room(ada, bob)
    token = ada.do("add_device", name="phone")["token"]
    sender = subprocess.Popen(
        ["timeout", "60", *typescript_program(scratch, PROGRAM), "" if CONTROL else room],
        cwd=WEB,
        env=client_env(a.api, token),
        stdout=subprocess.PIPE,
        text=True,
    )
    assert sender.stdout
    need(sender.stdout.readline(), "set-up: it did not connect")
    time.sleep(2)
    ada.do("revoke_device", name="phone")
    text, code = sender.stdout.read().split()
    time.sleep(2)
    shown = text in [it["text"] for it in (whole([b], "t") if CONTROL else bob.do("messages", room=room)["messages"])]
    print(f"message {text} failed as {code}; others are shown it: {shown}")
    sys.exit(shown and code == "unauthorized")
