"""History must have the TypeScript client's messages in the order of the calls, also across a lost connection (clients.md).

Another user's last message is 1.5 s ahead (api.md allows 2 s). Two publishes are in flight. The first is told the topic's time,
and the connection breaks before the second is answered. `onFailure` in web/src/client/outbox.ts has dropped the first one's stamp
at once, and the second may be stored, so it keeps its own. The first then gets a later one, and stands after the second for good.
With --control the connection is only slow. It needs `npm ci` in web/.
"""

import subprocess
import sys
import tempfile
import time

from ..drivers.cluster import cluster
from ..drivers.history import whole
from ..drivers.people import User
from ..drivers.proxies import Proxy
from ..drivers.steps import CONTROL, need
from ..drivers.typescript import WEB, client_env, typescript_program
from ..drivers.websocket import Socket

PROGRAM = """
import { createInterface } from "node:readline";
const { Client } = await import(process.argv[2]);
const client = await Client.connect({ url: process.env.LEDGERPOST_API, token: process.env.LEDGERPOST_TOKEN });
for await (const text of createInterface({ input: process.stdin })) {
  client.publish("orders", text).then(() => console.log("ok"), (error) => console.log(error.code));
}
"""

with cluster("--nodes 4 --stores 3") as net, tempfile.TemporaryDirectory() as scratch:
    relay = net.relays[0]
    ada, other, line = User(relay, "ada"), Socket(User(relay, "other")), Proxy(relay.api)
    child = subprocess.Popen(
        typescript_program(scratch, PROGRAM),
        cwd=WEB,
        env=client_env(line.url, ada.token),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        bufsize=1,
    )

    def publish(text: str) -> None:
        print(text, file=child.stdin)
        time.sleep(0.15)

    try:
        publish("0")
        assert child.stdout
        need(child.stdout.readline() == "ok\n", "set-up: the program does not publish")
        other.send(
            type="publish",
            tag=1,
            topic="orders",
            text="hello",
            stamp={"sent_at": int(time.time() * 1e6) + 1_500_000, "salt": 1},
        )
        need(other.answer()["type"] == "published", "set-up: the other user was refused")
        line.down.clear()
        publish("1")
        line.up.clear()
        publish("2")
        line.down.set()
        time.sleep(0.15)
        line.up.set() if CONTROL else line.cut()
        results = [child.stdout.readline() for _ in range(2)]
    finally:
        child.kill()
        child.wait()
    need(results == ["ok\n"] * 2, f"set-up: the publishes gave {results}")
    order = [it["text"] for it in whole([relay], "orders") if it["sender"] == "ada"]
    print(f"0, 1 and 2 were published in turn and acknowledged, and history has {', '.join(order)}")
    sys.exit(order != ["0", "1", "2"])
