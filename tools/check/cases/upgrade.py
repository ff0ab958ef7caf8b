"""What a running network of an earlier release holds must all work after the changelog's steps."""

import json
import signal
import subprocess
from collections.abc import Iterator
from dataclasses import replace

from .. import api, ledgers
from ..network import Network
from ..record import Node
from .listeners import Listener
from .stage import Stage, call, fill, holes, launch, page, publish, too_few_copies, until, walk


def checkpoints(network: Network) -> dict[tuple[str, str], ledgers.Totals]:
    accounts = ((node, it) for node in network.nodes for it in call(node, "/v1/peers")[1]["peers"])
    return {(node.name, it["id"]): ledgers.totals(it["checkpoint"]) for node, it in accounts if it["checkpoint"]}


def add_user(node: Node, name: str) -> Node:
    return replace(node, token=call(node, "/v1/users", json.dumps({"name": name}).encode())[1]["token"])


def keyed(node: Node) -> str:
    path = api.topic_path("keyed", "messages")
    return str((api.Connection(node).call(path, b"once", {"Idempotency-Key": "1"})[1] or {}).get("id"))


def an_upgrade_keeps_everything(stage: Stage) -> Iterator[str]:
    successor, stage.binary = stage.binary, stage.old or stage.binary
    network = stage.found(6, "relay", cells=2)
    network.configure(network.nodes, "ledger", 'checkpoint_interval = "1s"')
    launch(network)
    relay, config = network.nodes[-1], f"--config={network.config(network.nodes[-1])}"
    ada, bob = add_user(relay, "ada"), add_user(relay, "bob")
    subprocess.run([network.binary, "user", "revoke", "bob", config], check=True, capture_output=True)
    first = fill(relay, 1, 30)
    latest = page(relay, "topic0", limit="1")
    with Listener(relay, "topic0", "events") as stream:
        until(5, lambda: stream.heard)
        event = json.loads(stream.heard[0][2])["id"]
    second, once = fill(relay, 20, 10), keyed(ada)
    network.wait(5, 5)
    signed = checkpoints(network)

    old, network.binary = network.binary, successor
    for node in network.nodes:
        network.kill([node], signal.SIGTERM)
        network.start([node])
        network.wait(1, 1)
    network.await_health(network.nodes)
    until(20, lambda: publish(relay, "topic1")[1])

    third = fill(relay, 20, 5)
    later = {id for id, topic in (second | third).items() if topic == "topic0"}
    yield from holes(network.nodes, first | second | third)
    if walk(network.nodes[0], "topic0", "before", latest["older"]) != first.keys() - {latest["messages"][0]["id"]}:
        yield "a saved cursor does not give the messages before it"
    if not later <= walk(network.nodes[0], "topic0", "after", latest["newer"]):
        yield "a saved cursor does not give the messages after it"
    with Listener(network.nodes[1], "topic0", "events", event) as stream:
        if not until(20, lambda: all(any(id in text for _, _, text in stream.heard) for id in later)):
            yield "a stream does not resume from a saved event"
    if keyed(ada) != once:
        yield "a user's retry across the upgrade is refused, or is a second message"
    if publish(bob, "topic0")[0].status != 401:
        yield "a revoked user is back"
    now = checkpoints(network)
    if fallen := [link for link, then in signed.items() if not ledgers.covers(now.get(link, ledgers.NOTHING), then)]:
        yield f"{len(fallen)} of {len(signed)} checkpoints fell"
    for command in (["publish", "topic1", "hello"], ["history", "topic0"], ["status"], ["peers"], ["user", "list"]):
        if (done := subprocess.run([old, *command, config], capture_output=True, text=True, check=False)).returncode:
            yield f"the old program's `{command[0]}` fails: {done.stderr.strip()}"
    yield from too_few_copies(network.stop(), first | second | third)


def what_expired_before_an_upgrade_is_told(stage: Stage) -> Iterator[str]:
    successor, stage.binary = stage.binary, stage.old or stage.binary
    network = stage.found(5, "relay")
    network.configure(network.nodes[:-1], "store", 'retention = "10s"')
    launch(network)
    relay = network.nodes[-1]
    behind = page(relay, "topic0")["newer"]
    fill(relay, 1, 5)
    network.wait(20, 20)
    at_end = page(relay, "topic1")["newer"]

    network.kill(network.nodes, signal.SIGTERM)
    network.binary = successor
    launch(network)
    until(20, lambda: publish(relay, "topic1")[1])
    quiet = page(relay, "quiet")["newer"]
    network.wait(20, 20)
    if not page(relay, "topic0", after=behind)["expired"]:
        yield "a cursor is not told of what expired before the upgrade"
    if not page(relay, "topic1", after=at_end)["expired"]:
        yield "a cursor is not told of what expired after the upgrade"
    if page(relay, "quiet", after=quiet)["expired"]:
        yield "a cursor of a topic without messages is told of expiry"


CASES = [an_upgrade_keeps_everything, what_expired_before_an_upgrade_is_told]
