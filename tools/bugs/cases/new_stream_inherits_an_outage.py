"""Ada follows a topic through a relay, which is cut off. 100 messages are acknowledged elsewhere. 30 s after the last,
Grace opens a new stream through that relay, and the cut heals. No store fails. Her stream must give no message from
before it began.

--control has no Ada, so Grace's stream is the relay's first. She retries if she is refused."""

import json
import sys
import time

from ..drivers.network import Network
from ..drivers.steps import CONTROL, need

with Network(("impairment", 'blocked = "blocked"'), bootstraps=3) as net:
    *stores, relay, writer = net.grow(*["20GB"] * 5, None, None)
    time.sleep(3)
    if not CONTROL:
        relay.listen("t")
    (relay.home / "blocked").write_text("".join(f"{it.address}\n" for it in [*stores, writer]))
    time.sleep(0.5)
    need(all(writer.publish("t", "old")[0] == 201 for _ in range(100)), "set-up: a publish was refused")
    time.sleep(30)
    for _ in range(5):
        stream = relay.open("GET", "/v1/topics/t/events", timeout=40)
        (relay.home / "blocked").unlink(missing_ok=True)
        if stream.status == 200:
            break
        time.sleep(2)
    need(stream.status == 200 and writer.publish("t", "new")[0] == 201, "set-up: the stream did not start")
    texts = (json.loads(line[5:])["text"] for line in stream if line.startswith(b"data:"))
    old = len(list(iter(texts.__next__, "new")))
    print(f"a new stream gave {old} messages that were acknowledged 30 s before it was asked for")
    sys.exit(old > 0)
