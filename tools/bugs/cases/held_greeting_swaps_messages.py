"""After a node's clock has stepped forward, the TypeScript client stamps by the old time until word of it arrives.

The client's line holds what the node sends. Its user publishes over HTTP, waits for the receipt, and publishes through the client.
History then has the second message first. --control: the line holds nothing. It needs `npm ci` in web/.
"""

import subprocess
import time

from ..drivers.clocks import Clock
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.proxies import Proxy
from ..drivers.steps import CONTROL, finish, need
from ..drivers.typescript import WEB, client_env, typescript_program

PROGRAM = """
const { Client } = await import(process.argv[2]);
const client = await Client.connect({ url: process.env.LEDGERPOST_API, token: process.env.LEDGERPOST_TOKEN });
await client.publish("other", "connected");
console.log("ok");
await new Promise((go) => process.stdin.once("data", go));
await client.publish("t", "second");
process.exit();
"""

with Network() as net:
    clock = Clock(net.folder)
    clock.set(-5)
    net.start(3)
    node = net.launch("stepped", env=clock.env)
    ready(node)
    line = Proxy(node.api)
    client = subprocess.Popen(
        typescript_program(net.folder, PROGRAM),
        cwd=WEB,
        env=client_env(line.url, node.token),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    assert client.stdout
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
