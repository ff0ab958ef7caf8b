"""After a node's clock has stepped forward, the TypeScript client stamps by the old time until word of it arrives.

The client's line holds what the node sends. Its user publishes over HTTP, waits for the receipt, and publishes through the client.
History then has the second message first. --control: the line holds nothing. It needs `npm ci` in web/.
"""

import os
import subprocess
import time
from pathlib import Path

from clients_net import Proxy
from founded import network, ready
from harness import need
from leads_net import CONTROL, add, finish, start
from suspects_drivers import Clock

PROGRAM = """
const { Client } = await import(process.argv[2]);
const client = await Client.connect({ url: process.env.LEDGERPOST_API, token: process.env.LEDGERPOST_TOKEN });
await client.publish("other", "connected");
console.log("ok");
await new Promise((go) => process.stdin.once("data", go));
await client.publish("t", "second");
process.exit();
"""

web = Path.cwd() / "web"
with network() as net:
    clock = Clock(net.folder)
    clock.set(-5)
    start(net, 3)
    node = add(net, "stepped", env=clock.env)
    ready(node)
    line = Proxy(node.api)
    (program := net.folder / "ada.mjs").write_text(PROGRAM)
    client = subprocess.Popen(
        ["node", "--experimental-websocket", "--no-warnings", "--import", "tsx", program, web / "src/client/index.ts"],
        cwd=web,
        env={**os.environ, "LEDGERPOST_API": line.url, "LEDGERPOST_TOKEN": node.token},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    need(client.stdout.readline() == "ok\n", "set-up: the program does not publish")
    if not CONTROL:
        line.down.clear()
    clock.set(0)
    need(node.publish("t", "first")[0] == 201, "set-up: the first publish was refused")
    time.sleep(0.2)
    print("go", file=client.stdin, flush=True)
    time.sleep(1)
    line.down.set()
    need(client.wait(30) == 0, "set-up: the second publish was refused")
    texts = [it["text"] for it in node.page("t")[1]["messages"]]
    finish(texts == ["first", "second"], f"history has {texts}")
