"""Users and rooms on a network of founded.py, and partitions by the documented `impairment.blocked`."""

import json
import signal
import subprocess
import time

from founded import free_port, ready, run, status, user
from harness import Node, binary, need, within


def add(net, operator, *flags, rtt=None):
    """As Network.add, with a file of blocked peers."""
    port, home = free_port() if net.nodes else net.first, net.folder / f"n{len(net.nodes)}"
    invitation, address = net.folder / f"{operator}.json", f"127.0.0.1:{port}"
    run("invite", operator, "--from", net.folder / "founder.json", "--out", invitation)
    run(
        "join",
        invitation,
        "--config",
        home / "node.toml",
        "--address",
        address,
        "--listen",
        address,
        "--api",
        address,
        *flags,
    )
    with open(home / "node.toml", "a") as config:
        config.write('\n[impairment]\nblocked = "blocked"\n' + (f'rtt = "{rtt}"\n' if rtt else ""))
    node = Node(
        {
            "name": operator,
            "api": f"http://{address}",
            "address": address,
            "home": home,
            "config": str(home / "node.toml"),
            "data": str(home / "data"),
            "token": (home / "admin.token").read_text().strip(),
        }
    )
    net.nodes.append(node)
    node.start()
    return node


def start(net, stores, relays=0, rtt=None):
    nodes = []
    for number in range(stores):
        nodes.append(add(net, f"store{number}", "--store", "1GB", rtt=rtt))
        time.sleep(0.5)
    nodes += [add(net, f"relay{number}", rtt=rtt) for number in range(relays)]
    ready(*nodes)
    time.sleep(2)
    return nodes


def busiest_source(stores, work):
    """The store that feeds most streams while `work` runs."""
    sent = lambda store: status(store)["counters"]["deliveries_sent"]
    before = {store.name: sent(store) for store in stores}
    work()
    time.sleep(2)
    return max(stores, key=lambda store: sent(store) - before[store.name])


def cut(net, side, way=""):
    for node in side:
        (node.home / "blocked").write_text("".join(f"{way}{it.address}\n" for it in net.nodes if it not in side))


def heal(net):
    for node in net.nodes:
        (node.home / "blocked").unlink(missing_ok=True)


def stop(node):
    node.child.send_signal(signal.SIGTERM)
    node.child.wait()


def start_with_clock(node, offset):
    """Starts a stopped node whose wall clock is off, as by "-40d". Needs `faketime`."""
    shim = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    clock = {"LD_PRELOAD": shim, "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    node.child = subprocess.Popen(
        [binary(), "node", "--config", node.config], env=clock, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    node.pid = node.child.pid


class Person:
    def __init__(self, node, name):
        self.node, self.name, self.api = node, name, user(node, name)
        self.id = self.do("me")["account"]

    def call(self, call, **fields):
        return self.api.call("POST", f"/v1/chat/{call}", json.dumps(fields), {"Content-Type": "application/json"})

    def do(self, call, **fields):
        """Retries as a client would, and must succeed."""
        for _ in range(40):
            status, answer = self.call(call, **fields)
            if status not in (0, 429, 503):
                break
            time.sleep(0.5)
        need(status == 200, f"set-up: {self.name}'s {call} got {status} {answer}")
        return answer

    def room(self, name, *others, kind="private"):
        """A new room, to which the others are invited and come."""
        room = self.do("create", name=name, kind=kind)["room"]
        for other in others:
            self.do("invite", room=room, who=other.id)
            waiting = lambda: [it["id"] for it in other.do("me")["invitations"] if it["room"] == room]
            need(within(20, waiting), "set-up: an invitation did not come")
            other.do("accept", invitation=waiting()[0])
        return room

    def messages(self, room):
        """All of the room, by whole pages."""
        found, query = [], {}
        while True:
            page = self.do("messages", room=room, limit=500, **query)
            found = page["messages"] + found
            if page["older"] is None:
                return found
            query = {"before": page["older"]}

    def ids(self, room):
        return {it["id"] for it in self.messages(room)}

    def counts(self, room):
        return next(it for it in self.do("me")["rooms"] if it["id"] == room)
