"""A user who resumes 60 topics on one WebSocket gets all of them, also where `api.max_in_flight` is 64MiB.

Each topic has had 450 messages of 1 KB since its cursor. The client reads at once, and nobody else uses the node.
The shared reads keep the memory of their first pages while they wait for memory for their next, so none ever ends:
the client hears neither `subscribed` nor a refusal, and the same user can resume nothing on another connection.
With --control `api.max_in_flight` has its default.
"""

import asyncio
import sys
import time

from ..drivers.cluster import cluster
from ..drivers.history import Acked, fill
from ..drivers.node import Node
from ..drivers.people import User
from ..drivers.steps import CONTROL, need
from ..drivers.websocket import Link, allow_many_files

TOPICS, EACH, SIZE, PATIENCE = [f"t{n}" for n in range(60)], 450, 1000, 60
setting = "" if CONTROL else "--set api.max_in_flight=64MiB"


async def resume(user: User, cursors: dict[str, str], answered: set[int], got: set[str]) -> None:
    link = await Link.open(user)
    for tag, (topic, cursor) in enumerate(cursors.items(), 1):
        link.send(type="subscribe", tag=tag, topic=topic, after=cursor)
    while answer := await link.receive():
        if answer["type"] == "event":
            got.add(answer["message"]["id"])
        elif answer["tag"]:
            answered.add(answer["tag"])


async def main(node: Node, ada: User, cursors: dict[str, str], quiet: dict[str, str], acked: Acked) -> bool:
    began = time.monotonic()
    second: set[int] = set()
    got: set[str] = set()
    answered: set[int] = set()
    tasks = [asyncio.create_task(resume(ada, cursors, answered, got))]
    await asyncio.sleep(5)
    tasks.append(asyncio.create_task(resume(ada, quiet, second, set())))
    while time.monotonic() - began < PATIENCE and not (second and got >= set(acked)):
        await asyncio.sleep(0.2)
    need(not any(task.done() for task in tasks), "set-up: a connection broke")
    held = node.call("GET", "/v1/status")[1]["api"]["in_flight_bytes"]
    print(
        f"after {time.monotonic() - began:.0f} s: {len(TOPICS) - len(answered)} of {len(TOPICS)} resumes have had no "
        f"answer and no notice, {len(set(acked) - got)} of {len(acked)} messages have not come, a quiet topic on a second "
        f"connection has {'an' if second else 'no'} answer, and the node holds {held >> 20} MiB for them"
    )
    return not (second and got >= set(acked))


allow_many_files()
with cluster(f"--nodes 6 --stores 5 {setting}") as net:
    node = net.relays[0]
    ada = User(node, "ada")
    cursors = {topic: node.page(topic)[1]["newer"] for topic in TOPICS}
    quiet = {"quiet": node.page("quiet")[1]["newer"]}
    acked = fill(net.stores, TOPICS, len(TOPICS) * EACH, SIZE)
    sys.exit(asyncio.run(main(node, ada, cursors, quiet, acked)))
