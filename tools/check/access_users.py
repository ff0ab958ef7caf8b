"""What users and their admin change, and the model of what has been acknowledged."""

import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import count
from typing import Any

from .access_operator import NOT_NOW, Operator, ask
from .access_rules import REFUSED, AccessRecord, Secret, Sight, Try
from .cases.stage import until
from .network import PATIENCE
from .people import Person
from .record import Node

LEVELS = ["all", "none", "mentions"]


@dataclass(eq=False)
class User:
    name: str
    tokens: dict[str, Secret]
    """By the names of their devices. The first is the one that she uses."""
    settings: dict[str, list[object]] = field(default_factory=dict)
    """The values that each may have."""

    @property
    def token(self) -> Secret:
        return next(iter(self.tokens.values()))


class Failed(Exception):
    """A change was refused for now, so it may or may not hold."""


class Users:
    def __init__(self, operator: Operator, host: Person) -> None:
        self.operator, self.record, self.numbers = operator, AccessRecord(), count()
        self.room = host("create", name="Square", kind="public")["room"]
        self.way_in, self.pest = host("link", room=self.room)["link"], host("me")["account"]
        self.users: list[User] = []
        self.secrets: list[Secret] = []
        self.admins: dict[str, Secret] = {}
        self.patience = PATIENCE

    def given(self, name: str, text: str, is_link: bool = False) -> Secret:
        self.secrets.append(secret := Secret(f"{name} #{next(self.numbers)}", text, is_link))
        self.operator.network.tell(f"  given {secret.name}")
        return secret

    def links(self) -> list[Secret]:
        return [it for it in self.secrets if it.is_link and it.is_live]

    def doubt(self, secrets: Iterable[Secret]) -> None:
        for it in secrets:
            it.doubted = min(it.doubted, time.time())

    def end(self, node: Node, secrets: Iterable[Secret], call: Callable[[], Any]) -> Any:
        self.doubt(ending := list(secrets))
        answer = call()
        for it in ending:
            it.ended, it.ended_on = min((it.ended, it.ended_on), (time.time(), node.name))
        return answer

    def forget(self) -> None:
        """All that the network may have forgotten."""
        self.doubt(self.secrets)
        self.users, self.secrets, self.admins = [], [], {}

    def follow_admin(self, node: Node) -> Secret:
        """A restored node replaces a token that was replaced since, and so closes its links."""
        known, text = self.admins.get(node.name), self.operator.admin(node).token
        if not known or known.text != text:
            self.doubt([known, *self.links()] if known and known.is_live else [])
            self.admins[node.name] = self.given(f"{node.name}'s admin token", text)
        return self.admins[node.name]

    def attempt(self, node: Node, secret: Secret, is_due: bool, patience: float = 0) -> tuple[int, Any]:
        start, started = time.time(), self.operator.started[node.name]
        if secret.is_link:
            fields = {"code": secret.text, "name": f"guest{next(self.numbers)}"}
            status, answer = ask(node, "", "POST", "/v1/chat/sign_up", fields, patience)
        else:
            status, answer = ask(node, secret.text, "POST", "/v1/chat/me", {}, patience)
        self.record.tries.append(Try(secret, node.name, started, start, time.time(), status, is_due))
        return status, answer

    def checked(self, node: Node, what: str, status: int, answer: Any) -> Any:
        """A repeat of an end may find nothing left to end, which acknowledges nothing."""
        if status in (*NOT_NOW, 404):
            raise Failed(f"{status} {answer}")
        if status != 200:
            raise RuntimeError(f"{node.name} answers {what} with {status}: {answer}")
        return answer

    def call(self, node: Node, token: Secret, kind: str, /, **fields: object) -> Any:
        return self.checked(node, kind, *ask(node, token.text, "POST", f"/v1/chat/{kind}", fields, self.patience))

    def manage(self, node: Node, method: str, path: str, fields: object = None) -> Any:
        answer = ask(node, self.follow_admin(node).text, method, f"/v1/users{path}", fields)
        return self.checked(node, f"{method} {path}", *answer)

    def choose(self, node: Node, user: User, setting: str, value: object, kind: str, /, **fields: object) -> None:
        user.settings.setdefault(setting, []).append(value)
        try:
            self.call(node, user.token, kind, **fields)
            user.settings[setting] = [value]
        finally:
            self.operator.network.tell(f"  {user.name}'s {setting} is one of {user.settings[setting]}")

    def admit(self, node: Node, name: str, token: str) -> None:
        user = User(name, {"": self.given(f"{name}'s token", token)})
        if self.patience:
            self.call(node, user.token, "join", link=self.way_in)
            user.settings = {what: [it] for what, it in self.shown(self.call(node, user.token, "me")).items()}
            self.users.append(user)

    def redeem(self, node: Node, link: Secret) -> Any:
        answer = self.checked(node, link.name, *self.attempt(node, link, True, self.patience))
        self.end(node, [link], lambda: None)
        return answer

    # The changes. Each goes through a node, and may be about a user.

    def add_user(self, node: Node, _: User | None = None) -> None:
        name = f"user{next(self.numbers)}"
        self.admit(node, name, self.manage(node, "POST", "", {"name": name})["token"])

    def add_device(self, node: Node, user: User) -> None:
        name = f"device{next(self.numbers)}"
        user.tokens[name] = self.given(
            f"{user.name}'s device", self.call(node, user.token, "add_device", name=name)["token"]
        )

    def add_link(self, node: Node, _: User) -> None:
        self.given("a link", self.call(node, self.follow_admin(node), "sign_up_link")["code"], is_link=True)

    def sign_up(self, node: Node, user: User) -> None:
        if not self.links():
            self.add_link(node, user)
        link = self.links()[0]
        try:
            answer = self.redeem(node, link)
        finally:
            self.doubt([link])
        self.admit(node, answer["user"], answer["token"])

    def rename(self, node: Node, user: User) -> None:
        name = f"Name {next(self.numbers)}"
        self.choose(node, user, "name", name, "rename", name=name)

    def set_level(self, node: Node, user: User) -> None:
        level = LEVELS[LEVELS.index(str(user.settings["level"][-1])) - 1]
        self.choose(node, user, "level", level, "notify", room=self.room, level=level)

    def ignore(self, node: Node, user: User) -> None:
        ignores = not user.settings["ignoring"][-1]
        self.choose(node, user, "ignoring", ignores, "ignore" if ignores else "unignore", who=self.pest)

    def revoke_device(self, node: Node, user: User) -> None:
        if len(user.tokens) == 1:
            self.add_device(node, user)
        name = list(user.tokens)[1]
        self.end(node, [user.tokens.pop(name)], lambda: self.call(node, user.token, "revoke_device", name=name))

    def revoke_user(self, node: Node, user: User) -> None:
        self.users.remove(user)
        self.end(node, user.tokens.values(), lambda: self.manage(node, "DELETE", f"/{user.name}"))

    def reset(self, node: Node, user: User) -> None:
        self.users.remove(user)
        code = self.end(node, user.tokens.values(), lambda: self.manage(node, "POST", f"/{user.name}/reset", {}))
        link = self.given(f"{user.name}'s reset", code["code"], is_link=True)
        try:
            user.tokens = {"": self.given(f"{user.name}'s token", self.redeem(node, link)["token"])}
        finally:
            self.doubt([link])
        self.users.append(user)

    def close_links(self, node: Node, _: User) -> None:
        self.end(node, self.links(), lambda: self.call(node, self.follow_admin(node), "close_sign_ups"))

    def replace_admin_token(self, node: Node, _: User) -> None:
        def replace() -> None:
            done = self.operator.attempt(node, "admin-token")
            if done.returncode or "warning" in done.stderr:
                raise Failed(done.stderr.strip())

        self.end(node, [self.follow_admin(node), *self.links()], replace)

    # What must hold once the nodes are healthy.

    def shown(self, me: Any) -> dict[str, object]:
        level = next((it["notify"] for it in me["rooms"] if it["id"] == self.room), "not in the room")
        return {"account": me["account"], "name": me["name"], "level": level, "ignoring": self.pest in me["ignored"]}

    def check_secret(self, node: Node, secret: Secret) -> None:
        """An ended one is tried until it is refused, and the rules say how long that may take."""
        settled = (200, *REFUSED) if secret.is_live else REFUSED
        is_due = secret.is_live and (secret not in self.admins.values() or secret is self.admins[node.name])

        def is_settled() -> bool:
            status = self.attempt(node, secret, is_due)[0]
            return status in settled or status == 200 and self.operator.started[node.name] > secret.ended

        if not until(PATIENCE, is_settled):
            raise RuntimeError(f"{node.name} does not settle on {secret.name}")

    def check_user(self, node: Node, user: User) -> None:
        sights: list[Sight] = []

        def is_right() -> bool:
            status, me = ask(node, user.token.text, "POST", "/v1/chat/me", {}, PATIENCE)
            shown = self.shown(me) if status == 200 else {}
            sights[:] = [Sight(node.name, f"{user.name}'s {it}", shown.get(it), [*all]) for it, all in settings]
            return status in REFUSED or all(it.value in it.allowed for it in sights)

        settings = user.settings.items()
        until(PATIENCE, is_right)
        self.record.sights += sights

    def audit(self, nodes: list[Node]) -> None:
        for node in nodes:
            self.follow_admin(node)
        # To try a live link would spend it.
        tokens = [it for it in self.secrets if not it.is_link and (it.is_live or it.ended_on)]
        links = [it for it in self.secrets if it.is_link and it.ended_on]

        def check_links(node: Node) -> None:
            for link in links:
                self.check_secret(node, link)

        with ThreadPoolExecutor(16) as pool:
            jobs = [pool.submit(check_links, node) for node in nodes]
            jobs += [pool.submit(self.check_secret, node, it) for it in tokens for node in nodes]
            jobs += [pool.submit(self.check_user, node, it) for it in self.users for node in nodes]
        for job in jobs:
            job.result()
