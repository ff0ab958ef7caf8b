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
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter

from ..drivers.cluster import cluster
from ..drivers.people import User
from ..drivers.proxies import Proxy
from ..drivers.steps import CONTROL, background, collect, need, within
from ..drivers.typescript import WEB, client_env, typescript_program
from ..drivers.websocket import Socket

AHEAD = 0 if CONTROL else 300_000
OUTAGE, CALM, WATCHED = 35, 20, 60
PROGRAM = """
const { Client } = await import(process.argv[2]);
const client = await Client.connect({ url: process.env.LEDGERPOST_API, token: process.env.LEDGERPOST_TOKEN });
const tell = (call, promise) => promise.then(() => "ok", (error) => `${error.code}: ${error.message}`)
  .then((result) => console.log(JSON.stringify({ call, result })));
setInterval(() => tell("publish", client.publish("weather", "a reading")), 500);
setInterval(() => tell("history", client.history("weather", { limit: 1 })), 5000);
"""

with cluster("--nodes 4 --stores 3") as net, tempfile.TemporaryDirectory() as scratch:
    relay = net.relays[0]
    sensor, other, line = User(relay, "sensor"), User(relay, "other"), Proxy(relay.api)
    child = subprocess.Popen(
        typescript_program(scratch, PROGRAM), cwd=WEB, env=client_env(line.url, sensor.token), stdout=subprocess.PIPE
    )
    try:
        results: list[tuple[str, ...]] = []
        assert child.stdout
        background(collect, results, (tuple(json.loads(it).values()) for it in child.stdout))
        need(within(30, lambda: results.count(("publish", "ok")) >= 4), "set-up: the program does not publish")

        def write_for(seconds: float) -> None:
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
