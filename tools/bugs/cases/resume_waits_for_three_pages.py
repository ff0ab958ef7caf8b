"""Five stores declare an `uplink` of 1.5 Mbit/s. One reader, alone on the network, resumes a stream over HTTP from a
cursor that is 600 messages of 4 kB behind, and retries after 5 s. The stream must start within four tries.
Afterwards the same node reads the same messages in pages, for comparison.

--many has the manual's 10 Mbit/s, and 48 such topics that are resumed together. Each must start.
--control sets no uplink."""

import sys
import time

from ..drivers.history import fill
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.steps import CONTROL, each

MANY = "--many" in sys.argv
TOPICS = [f"t{n}" for n in range(48 if MANY else 1)]


def resume(topic: str) -> bool:
    for _ in range(4):
        with reader.open(
            "GET", f"/v1/topics/{topic}/events", headers={"Last-Event-ID": cursors[topic]}, timeout=60
        ) as stream:
            if stream.status == 200:
                return True
            refusals.append(stream.read().decode())
            time.sleep(5)
    return False


with Network(bootstraps=3) as net:
    *stores, writer, reader = net.grow(*["20GB"] * 5, None, None)
    time.sleep(3)
    cursors = {topic: reader.page(topic)[1]["newer"] for topic in TOPICS}
    refusals: list[str] = []
    fill([writer], TOPICS, 600 * len(TOPICS), 4000)
    for store in stores:
        store.stop()
        if not CONTROL:
            store.config.write_text(f'uplink = "{10_000 if MANY else 1500}kbit/s"\n' + store.config.read_text())
        store.start()
        ready(store)
    time.sleep(21)
    started = sum(each(resume, TOPICS, threads=len(TOPICS)))
    time.sleep(5)
    cursor, read = cursors["t0"], 0
    for _ in range(3):
        page = reader.page("t0", after=cursor, limit=200)[1]
        cursor, read = page.get("newer", cursor), read + len(page.get("messages", []))
    print(*set(refusals), sep="\n")
    print(
        f"{started} of {len(TOPICS)} streams resumed, after {len(refusals)} refusals; three pages read {read} of 600 messages"
    )
    sys.exit(started < len(TOPICS))
