"""Users, rooms, IRC and partitions on a network of founded.py."""

import json
import os
import signal
import subprocess
import sys
import time

from founded import free_port, ready, run, status
from harness import Node, binary, need, within

CONTROL = "--control" in sys.argv


class Logged(Node):
    env = program = None

    def start(self):
        with open(self.home / "log.txt", "a") as log:
            self.child = subprocess.Popen(
                [self.program or binary(), "node", "--config", self.config], stdout=log, stderr=log, env=self.env
            )
        self.pid = self.child.pid

    def stop(self):
        self.child.send_signal(signal.SIGTERM)
        self.child.wait()

    def log(self):
        return (self.home / "log.txt").read_text()


def add(net, operator, *flags, rtt=None, edit=lambda text: text, env=None, program=None):
    """As Network.add, with IRC, a log and a file of blocked peers."""
    port, home = free_port() if net.nodes else net.first, net.folder / f"n{len(net.nodes)}"
    invitation, address, irc = net.folder / f"{operator}.json", f"127.0.0.1:{port}", f"127.0.0.1:{free_port()}"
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
    config = home / "node.toml"
    config.write_text(
        edit(config.read_text())
        + f'\n[irc]\nlisten = "{irc}"\n[impairment]\nblocked = "blocked"\n'
        + (f'rtt = "{rtt}"\n' if rtt else "")
    )
    node = Logged(
        {
            "name": operator,
            "api": f"http://{address}",
            "address": address,
            "port": port,
            "irc": irc,
            "home": home,
            "env": env,
            "program": program,
            "config": str(config),
            "data": home / "data",
            "token": (home / "admin.token").read_text().strip(),
        }
    )
    net.nodes.append(node)
    node.start()
    return node


def start(net, stores, relays=0, size="1GB", **options):
    nodes = []
    for number in range(stores):
        nodes.append(add(net, f"store{number}", "--store", size, **options))
        time.sleep(0.5)
    nodes += [add(net, f"relay{number}", **options) for number in range(relays)]
    ready(*nodes)
    time.sleep(2)
    return nodes


def old_relay(net, **options):
    """A relay that runs the case's earlier release."""
    relay = add(net, "old", program=os.environ["LEDGERPOST_OLD"], **options)
    ready(relay)
    return relay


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


class Person(Node):
    def __init__(self, node, name=None, token=None, **profile):
        if token is None:
            code, made = node.call("POST", "/v1/users", json.dumps({"name": name, **profile}))
            need(code == 201, f"set-up: no user: {code} {made}")
            token = made["token"]
        super().__init__({"api": node.api, "irc": getattr(node, "irc", None), "token": token, "name": name})
        self.id = self.do("me")["account"]

    def ask(self, call, **fields):
        """(status, JSON) of one try."""
        return self.call(
            "POST", f"/v1/chat/{call}", json.dumps(fields), {"Content-Type": "application/json"}, timeout=20
        )

    def insist(self, call, **fields):
        """The same, repeated for 30 s while the node is busy or starting."""
        deadline = time.monotonic() + 30
        while (answer := self.ask(call, **fields))[0] in (0, 429, 503) and time.monotonic() < deadline:
            time.sleep(0.3)
        return answer

    def do(self, call, **fields):
        code, answer = self.insist(call, **fields)
        need(code == 200, f"set-up: {self.name}'s {call} got {code} {answer}")
        return answer

    def invitation(self, room):
        waiting = lambda: [it["id"] for it in self.do("me")["invitations"] if it["room"] == room]
        need(within(20, waiting), "set-up: an invitation did not come")
        return waiting()[0]

    def room(self, name, *others, kind="private"):
        """A new room, to which the others are invited and come."""
        room = self.do("create", name=name, kind=kind)["room"]
        for other in others:
            self.do("invite", room=room, who=other.id)
            other.do("accept", invitation=other.invitation(room))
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

    def roles(self, room):
        return {it["account"]: it["role"] for it in self.do("members", room=room)["members"]}


def finish(is_right, figure):
    print(figure)
    sys.exit(not is_right)
