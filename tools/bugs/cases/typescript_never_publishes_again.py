"""After an outage, the TypeScript client must publish again (clients.md, Order and retries).

A program publishes twice a second with the default patience of 30 s, and loses its connection for 35 s. Another user
writes to the topic with stamps 0.3 s ahead (api.md allows 2 s), and stops 10 s after the outage. From then on every publish fails
with `disconnected`, "the node cannot be reached", though the client is connected, and its `history` works.

The oldest waiting message goes as a first try, and is told the topic's time. The node then refuses all of that connection's first
tries until one is sent again as a plain one (`behind` in sessions/src/publishing.rs). But `recover` in
web/src/client/outbox.ts still has the outage as its `trouble`, and rejects that message for its age. It pauses up to 4 s, by when
the next one is as old, and that goes as a first try. With --control the other user's stamps are not ahead.
It needs `npm ci` in web/.
"""

import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from clients_net import Proxy, background
from harness import cluster, need, within
from talk import Socket, add_user

AHEAD = 0 if "--control" in sys.argv else 300_000
OUTAGE, CALM, WATCHED = 35, 20, 60
PROGRAM = """
const { Client } = await import(process.argv[2]);
const client = await Client.connect({ url: process.env.LEDGERPOST_API, token: process.env.LEDGERPOST_TOKEN });
const tell = (call, promise) => promise.then(() => "ok", (error) => `${error.code}: ${error.message}`)
  .then((result) => console.log(JSON.stringify({ call, result })));
setInterval(() => tell("publish", client.publish("weather", "a reading")), 500);
setInterval(() => tell("history", client.history("weather", { limit: 1 })), 5000);
"""

web = Path.cwd() / "web"
need((web / "node_modules" / "tsx").exists(), "set-up: run npm ci in web/")
with cluster("--nodes 4 --stores 3") as net, tempfile.TemporaryDirectory() as scratch:
    relay = net.relays[0]
    sensor, other, line = add_user(relay, "sensor"), add_user(relay, "other"), Proxy(relay.api)
    (program := Path(scratch) / "sensor.mjs").write_text(PROGRAM)
    child = subprocess.Popen(
        ["node", "--experimental-websocket", "--no-warnings", "--import", "tsx", program, web / "src/client/index.ts"],
        cwd=web,
        env={**os.environ, "LEDGERPOST_API": line.url, "LEDGERPOST_TOKEN": sensor.token},
        stdout=subprocess.PIPE,
    )
    try:
        results = []
        background(lambda: [results.append(tuple(json.loads(it).values())) for it in child.stdout])
        need(within(30, lambda: results.count(("publish", "ok")) >= 4), "set-up: the program does not publish")

        def write_for(seconds):
            link, end = Socket(other), time.monotonic() + seconds
            while time.monotonic() < end:
                stamp = {"sent_at": int(time.time() * 1e6) + AHEAD, "salt": random.getrandbits(32)}
                link.send(type="publish", tag=1, topic="weather", text="hello", stamp=stamp)
                need(link.answer()["type"] == "published", "set-up: the other user was refused")
                time.sleep(0.1)

        line.refuses = True
        line.cut()
        write_for(OUTAGE)
        line.refuses = False
        write_for(10)
        time.sleep(CALM - 10)
        start = len(results)
        time.sleep(WATCHED)
        seen = Counter(results[start:])
    finally:
        child.kill()
        child.wait()
    print(*(f"{count} x {call}: {result}" for (call, result), count in seen.items()), sep="\n")
    need(seen["history", "ok"] > 0, "set-up: the client has not reconnected")
    total = sum(count for (call, _), count in seen.items() if call == "publish")
    print(f"from {CALM} to {CALM + WATCHED} s after the outage, {seen['publish', 'ok']} of {total} publishes succeeded")
    sys.exit(total == 0 or seen["publish", "ok"] < total)
