"""Users who do all that accounts and rooms offer under one release, and demand it back from the next."""

import base64
import hashlib
import hmac
import json
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from .cases.stage import call, until
from .record import Node

Json = dict[str, Any]
PATIENCE = 90
# A point on P-256, as a browser's key must be: the curve's generator.
BROWSER_KEY = "BGsX0fLhLEJH-Lzm5WOkQPJ3A32BLeszoPShOUXYmMKWT-NC4v4af5uO5-tKfA-eFivOM1drMV7Oy7ZAaDe_UfU"


class Receiver(ThreadingHTTPServer):
    """Takes webhooks and pushes."""

    def __init__(self, host: str, port: int = 0) -> None:
        self.requests: list[tuple[str, dict[str, str], bytes]] = []
        requests = self.requests

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                requests.append((self.path, dict(self.headers), self.rfile.read(int(self.headers["content-length"]))))
                self.send_response_only(204)
                self.end_headers()

        super().__init__((host, port), Handler)
        self.url = f"http://{host}:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_close(self) -> None:
        if hasattr(self, "url"):
            self.shutdown()
        super().server_close()

    def texts_signed_with(self, secret: str) -> Iterator[str]:
        key = base64.b64decode(secret.removeprefix("whsec_"))
        for path, headers, body in list(self.requests):
            if path == "/hook":
                signed = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.".encode() + body
                if base64.b64encode(hmac.digest(key, signed, "sha256")).decode() in headers["webhook-signature"]:
                    yield json.loads(body)["data"].get("text")

    def pushes(self) -> int:
        return sum(path == "/push" for path, _, _ in list(self.requests))


@dataclass
class Person:
    node: Node

    @staticmethod
    def new(node: Node, name: str) -> "Person":
        return Person.at(node, call(node, "/v1/users", json.dumps({"name": name}).encode())[1]["token"])

    @staticmethod
    def at(node: Node, token: str) -> "Person":
        return Person(replace(node, token=token))

    def attempt(self, kind: str, /, **fields: object) -> tuple[int, Any]:
        """The status, and the answer or the reason. It retries what is refused for now."""
        deadline = time.time() + PATIENCE
        while True:
            answer, body = call(self.node, f"/v1/chat/{kind}", json.dumps(fields).encode())
            if answer.status not in (429, 503) or time.time() > deadline:
                return answer.status, answer.reason if body is None else body
            time.sleep(0.1)

    def __call__(self, kind: str, /, **fields: object) -> Any:
        status, body = self.attempt(kind, **fields)
        if status // 100 != 2:
            raise RuntimeError(f"{self.node.name} answered `{kind}` with {status}: {body}")
        return body

    def view(self) -> Json:
        """All that the node shows this user."""
        until(PATIENCE, lambda: not self("me")["catching_up"])
        rooms = {it["id"]: self.room(it["id"]) for it in self("me")["rooms"]}
        me = self("me")
        for it in me["rooms"]:
            rooms[it["id"]]["summary"] = without(it, "held_up")
        return {
            **without(me, "rooms", "cursor", "catching_up"),
            "rooms": rooms,
            "devices": self("devices")["devices"],
            "subscriptions": [without(it, "problem") for it in self("subscriptions")["subscriptions"]],
            "push_key": self("push_key")["key"],
            "found": sorted(it["id"] for it in self("search", text="seed")["messages"]),
        }

    def room(self, room: str) -> Json:
        messages, files = self("messages", room=room)["messages"], {}
        for it in filter(lambda it: it["file"], messages):
            pieces = [self("download", room=room, message=it["id"], piece=n) for n in range(it["file"]["pieces"])]
            pieces.append(self("preview", room=room, message=it["id"]))
            files[it["id"]] = hashlib.sha256("".join(piece["data"] for piece in pieces).encode()).hexdigest()
        return {"messages": messages, "files": files, "members": self("members", room=room)}

    def updates(self, cursor: str) -> tuple[list[str], bool]:
        """The ids of the messages after the cursor, and whether an answer said `rebuilt`."""
        answers = [self("updates", after=cursor)]
        while answers[-1]["more"]:
            answers.append(self("updates", after=answers[-1]["cursor"]))
        return sorted(it["id"] for each in answers for it in each["messages"]), any(it["rebuilt"] for it in answers)


def without(value: Json, *names: str) -> Json:
    return {name: it for name, it in value.items() if name not in names}


def changes(now: Any, then: Any, path: str) -> Iterator[str]:
    """Further fields are no change."""
    if isinstance(now, dict) and isinstance(then, dict):
        for name in then:
            yield from changes(now.get(name), then[name], f"{path}.{name}")
    elif isinstance(now, list) and isinstance(then, list) and len(now) == len(then):
        for index in range(len(then)):
            yield from changes(now[index], then[index], f"{path}[{index}]")
    elif now != then:
        yield f"{path} was {then!r}, and is {now!r}"


def portable(view: Json) -> Json:
    """What is the same on any node."""
    rooms = {
        id: {
            **room,
            "summary": without(room["summary"], "read", "notify"),
            "messages": sorted((without(it, "position", "late") for it in room["messages"]), key=lambda it: it["id"]),
        }
        for id, room in view["rooms"].items()
    }
    return {"rooms": rooms, "ids": sorted(rooms), **{name: view[name] for name in ("account", "name", "ignored")}}


def settle(here: Node, there: Node, receiver: Receiver) -> Json:
    """Gives the two nodes a past, and returns what `demand` needs."""
    code = Person(here)("sign_up_link", uses=2, expires_in="30d")["code"]
    cat = Person.at(here, Person(here)("sign_up", code=code, name="cat")["token"])
    dan, eve, rat = (Person.new(there, name) for name in ("dan", "eve", "rat"))
    dan_id, eve_id, rat_id = (it("me")["account"] for it in (dan, eve, rat))
    cat("rename", name="Cät 猫")
    kinds = ["private", "public", "announcements"]
    rooms = {kind: cat("create", name=kind.title(), kind=kind, description="Of old")["room"] for kind in kinds}
    private, public = rooms["private"], rooms["public"]
    for room in rooms.values():
        link = cat("link", room=room)["link"]
        dan("join", link=link)
        rat("join", link=link)
    rat("leave", room=rooms["announcements"])
    rooms["direct"] = cat("direct", who=dan_id)["room"]
    until(PATIENCE, lambda: dan("me")["invitations"])
    dan("accept", invitation=dan("me")["invitations"][0]["id"])

    first = {kind: cat("send", room=room, text=f"@dan {kind} seeds", key="1") for kind, room in rooms.items()}
    for room in (private, public):
        rat("send", room=room, text="weeds")
        until(PATIENCE, lambda: "weeds" in str(cat("messages", room=room)))  # noqa: B023
    cat("remove", room=private, who=rat_id)
    cat("remove", room=public, who=rat_id, ban=True, purge=True)
    cat("set_role", room=private, who=dan_id, role="moderator")
    cat("describe", room=public, name="Square", description="For all", open=True)
    dan("ignore", who=rat_id)
    reply = dan("send", room=private, text="which?", reply_to=first["private"]["id"])["id"]
    dan("edit", room=private, message=reply, text="which seeds?")
    for action, emoji in [("react", "🌱"), ("react", "heart"), ("unreact", "heart")]:
        cat(action, room=private, message=reply, emoji=emoji)
    cat("delete", room=public, message=dan("send", room=public, text="wrong room")["id"])
    dan("delete", room=private, message=dan("send", room=private, text="never mind")["id"])
    parts = [(64_100, b"p" * 64_000), (64_100, b"q" * 100), (20, b"\xff\xd8" * 10)]
    *pieces, preview = (cat("upload", room=private, size=n, data=base64.b64encode(it).decode()) for n, it in parts)
    receipts = [it["piece"] for it in pieces]
    file = cat("send_file", room=private, name="plan.jpg", pieces=receipts, preview=preview["piece"], text="the plan")
    dan("mark_read", room=private, message=file["id"])

    tokens = {
        "reader": dan("add_device", name="reader", read_only=True)["token"],
        "bot": dan("add_device", name="bot", rooms=[public], expires_in="30d")["token"],
        "lost": dan("add_device", name="lost")["token"],
    }
    dan("revoke_device", name="lost")
    dan("notify", room=private, level="all")
    dan("notify", room=public, level="none")
    secret = dan("add_webhook", url=f"{receiver.url}/hook")["secret"]
    dan("add_push", endpoint=f"{receiver.url}/push", p256dh=BROWSER_KEY, auth="A" * 22)
    # A page has all that is 5 s old.
    time.sleep(6)
    cursor, export = dan("me")["cursor"], dan("export")["account"]
    # The export lacks this room and this name, so an import needs the account's backup.
    rooms["later"] = dan("create", name="Later")["room"]
    dan("rename", name="Daniel")
    later = [cat("send", room=rooms[kind], text=f"more {kind}")["id"] for kind in first]
    cat("invite", room=private, who=eve_id)
    link = cat("link", room=private)["link"]
    until(PATIENCE, lambda: eve("me")["invitations"] and "more direct" in receiver.texts_signed_with(secret))
    time.sleep(6)
    people = {"cat": cat, "dan": dan, "eve": eve}
    return {
        "tokens": tokens | {name: it.node.token for name, it in (people | {"rat": rat}).items()},
        "views": {name: it.view() for name, it in people.items()},
        "rooms": rooms,
        "keyed": first["public"],
        "cursor": cursor,
        "later": later,
        "last_cursor": dan("me")["cursor"],
        "export": export,
        "secret": secret,
        "code": code,
        "link": link,
    }


def unchanged(here: Node, there: Node, past: Json) -> Iterator[str]:
    """Only reads."""
    for name, then in past["views"].items():
        now = Person.at(here if name == "cat" else there, past["tokens"][name]).view()
        yield from changes(now, then, name)
        yield from changes(sorted(now["rooms"]), sorted(then["rooms"]), f"the list of {name}'s rooms")
    for cursor, due in [(past["cursor"], past["later"]), (past["last_cursor"], list[str]())]:
        ids, rebuilt = Person.at(there, past["tokens"]["dan"]).updates(cursor)
        if rebuilt or ids != sorted(due):
            yield f"a cursor of `updates` gives {len(ids)} messages for {len(due)}, and `rebuilt` is {rebuilt}"


def demand(here: Node, there: Node, afar: Node, receiver: Receiver, past: Json) -> Iterator[str]:
    """Uses up what `settle` left open. `afar` has none of these accounts, so it reads their records anew."""
    tokens, private, public = past["tokens"], past["rooms"]["private"], past["rooms"]["public"]
    cat, dan, eve = Person.at(here, tokens["cat"]), Person.at(there, tokens["dan"]), Person.at(there, tokens["eve"])
    moved = Person.new(afar, "dan-" + past["views"]["dan"]["account"][:8])
    moved("import", account=past["export"], keep=True)
    then = portable(past["views"]["dan"])
    until(PATIENCE, lambda: not any(changes(portable(moved.view()), then, "")))
    yield from changes(portable(moved.view()), then, "the imported account")

    for name, room, due in [
        ("reader", public, 403),
        ("bot", private, 404),
        ("lost", public, 401),
        ("rat", public, 403),
    ]:
        if (status := Person.at(there, tokens[name]).attempt("send", room=room, text="no")[0]) != due:
            yield f"a send with the token `{name}` gets {status}, and not {due}"
    for name in ("reader", "bot"):
        Person.at(there, tokens[name])("messages", room=public)
    retry = cat("send", room=public, text=past["keyed"]["text"], key="1")
    yield from changes(retry, {name: past["keyed"][name] for name in ("id", "sent_at")}, "a retry")

    receiver.requests.clear()
    cat("send", room=public, text="@Daniel muted")
    cat("send", room=private, text="upgraded")
    if not until(PATIENCE, lambda: "upgraded" in receiver.texts_signed_with(past["secret"]) and receiver.pushes()):
        yield "the webhook or the browser hears nothing of a room at the level `all`"
    if "@Daniel muted" in receiver.texts_signed_with(past["secret"]):
        yield "the webhook hears of a room at the level `none`"

    eve("accept", invitation=past["views"]["eve"]["invitations"][0]["id"])
    if past["code"]:
        fay = Person.at(here, Person(here)("sign_up", code=past["code"], name="fay")["token"])
        if Person(here).attempt("sign_up", code=past["code"], name="gil")[0] // 100 == 2:
            yield "a sign-up link has forgotten a use"
    else:
        fay = Person.new(here, "fay")
    fay("join", link=past["link"])

    def ids(person: Person) -> set[str]:
        return {it["id"] for it in person("messages", room=private)["messages"]}

    if not until(PATIENCE, lambda: ids(cat) == ids(eve) == ids(fay) and "upgraded" in str(dan.room(private))):
        yield "members differ on a private room's messages"
