"""Rooms, backups and restores, for a network of ops.py."""

import json
import shutil
import sys
import time

from ops import within


def need(holds, figure):
    if not holds:
        print(f"set-up: {figure}")
        sys.exit(2)


def verdict(is_bug, figure):
    print(figure)
    sys.exit(1 if is_bug else 0)


class User:
    def __init__(self, node, name=None, token=None):
        self.node, self.name, self.token = node, name, token
        if token is None:
            status, made = node.call(
                "POST", "/v1/users", json.dumps({"name": name}), {"Content-Type": "application/json"}
            )
            need(status == 201, f"no user {name}: {status} {made}")
            self.token = made["token"]

    def ask(self, call, **fields):
        return self.node.call(
            "POST", f"/v1/chat/{call}", json.dumps(fields), {"Content-Type": "application/json"}, token=self.token
        )

    def do(self, call, patience=30, **fields):
        """The answer, after retries of what is temporary."""
        deadline = time.monotonic() + patience
        while True:
            status, answer = self.ask(call, **fields)
            if status == 200:
                return answer
            need(status in (0, 429, 503) and time.monotonic() < deadline, f"{self.name}: {call}: {status} {answer}")
            time.sleep(0.2)

    def caught_up(self):
        need(within(30, lambda: not self.do("me")["catching_up"]), f"{self.name} never caught up")
        return self.do("me")

    def texts(self, room):
        return [it["text"] for it in self.do("messages", room=room, limit=100)["messages"]]


def stores(net, count=3, settings="", everywhere=""):
    """Stores of as many operators, with `settings` in [store] and `everywhere` at the config's end."""
    nodes = [node(net, name, "20GB", settings, everywhere) for name in "abcdefgh"[:count]]
    need(net.all_ready(60), "the stores did not become ready")
    return nodes


def node(net, name, store=None, settings="", more=""):
    operator = "founder" if name == "a" else name
    if operator != "founder":
        net.invite(operator)
    it = net.join(name, operator, store)
    if store:
        it.edit("\n[store]\n", f"\n[store]\n{settings}\n")
    it.config.write_text(it.config.read_text() + "\n" + more + "\n")
    return it.start()


def back_up(it, name, data=False):
    """Copies the files beside the config of a stopped node, and with `data` its data folder."""
    copy = it.net.folder / name
    shutil.copytree(
        it.home, copy, ignore=None if data else lambda folder, _: ["data"] if folder == str(it.home) else []
    )
    return copy


def restore(it, copy, empty_data=False):
    """Puts a backup's files over those of a stopped node, and leaves its marks in place."""
    if empty_data or (copy / "data").exists():
        shutil.rmtree(it.data, ignore_errors=True)
    shutil.copytree(copy, it.home, dirs_exist_ok=True)


def confirm(it):
    need(within(30, lambda: it.cli("user", "confirm").returncode == 0), "user confirm failed")


USERS = ("users.db", "users.key")


def readmit(it):
    """Starts a stopped node, and confirms its users once it has read the network."""
    need(within(60, it.start().ready), "the node did not come back")
    confirm(it)
    need(within(30, lambda: it.call("GET", "/v1/users", token=it.token)[0] == 200), "it admits no token")


def mislay_users(it):
    """Restarts a node without any of its users' files, which go to the network's folder. Only so can it lack a user."""
    it.stop()
    for name in USERS:
        shutil.move(it.home / name, it.net.folder)
    readmit(it)


def put_users_back(it, *others):
    it.stop()
    for name in USERS + others:
        shutil.copy(it.net.folder / name, it.home)
    readmit(it)
