"""Accounts and rooms."""

import logging
import secrets
from collections.abc import Iterable, Iterator
from typing import Literal, Self

from ._calls import Calls
from ._http import TIMEOUT
from ._retries import PATIENCE, Effect
from ._route import Route
from ._updates import follow
from .types import (
    Device,
    Found,
    Me,
    Members,
    NewCommunity,
    NewUser,
    NewWebhook,
    NotificationSubscription,
    Report,
    RoomMessage,
    RoomPage,
    SignUpLink,
    Unread,
    Updates,
)


def sign_up(url: str, code: str, name: str, *, join: str | None = None, timeout: float = TIMEOUT) -> NewUser:
    """Makes a user by an operator's code, who can `join` by a room's link. Their token is never shown again."""
    route = Route(url, None, timeout)
    try:
        return Calls(route, PATIENCE).ask(NewUser, "sign_up", Effect.IDEMPOTENT, code=code, name=name, join=join)
    finally:
        route.close()


class Rooms:
    """A user's account and rooms, through the node at `url`. Threads may share it.

    `room`, `message`, `invitation` and `who` are ids, and `channel` is an id or a name. A call is retried for
    `patience` seconds, if that is safe. A try is given up once the node has been silent for `timeout` seconds.
    """

    def __init__(
        self,
        url: str,
        token: str,
        *,
        patience: float = PATIENCE,
        timeout: float = TIMEOUT,
        siblings: Iterable[str] = (),
    ) -> None:
        self._calls = Calls(Route(url, token, timeout, siblings), patience)

    @property
    def siblings(self) -> list[str]:
        """The other nodes that serve this user. Pass them to a later client, to start while `url` is down."""
        return self._calls.route.siblings

    def close(self) -> None:
        self._calls.route.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    # The account

    def me(self) -> Me:
        return self._calls.ask(Me, "me", Effect.NONE)

    def rename(self, name: str) -> None:
        self._calls.change("rename", name=name)

    def devices(self) -> list[Device]:
        return self._calls.pick("devices", list[Device], "devices", Effect.NONE)

    def add_device(
        self, name: str, *, read_only: bool = False, rooms: list[str] | None = None, expires_in: str | None = None
    ) -> str:
        """Returns its token. `expires_in` is such as `12h` or `7d`."""
        limits = {"read_only": read_only, "rooms": rooms, "expires_in": expires_in}
        return self._calls.pick("token", str, "add_device", Effect.NOT_IDEMPOTENT, name=name, **limits)

    def revoke_device(self, name: str) -> None:
        self._calls.change("revoke_device", name=name)

    def export_account(self) -> str:
        """Returns a secret text, with which anybody is this account."""
        return self._calls.pick("account", str, "export", Effect.NONE)

    def import_account(self, exported: str, *, keep: bool = False) -> None:
        """The node that exported it erases it, unless it is to `keep` it.

        Logs a warning with what an export of 0.3.0 or before had, since the network's backup may overrule that.
        """
        answer = self._calls.ask(dict[str, object], "import", Effect.IDEMPOTENT, account=exported, keep=keep or None)
        if "warning" in answer:
            logging.getLogger("ledgerpost").warning("%s", answer["warning"])

    def ignore(self, who: str) -> None:
        self._calls.change("ignore", who=who)

    def unignore(self, who: str) -> None:
        self._calls.change("unignore", who=who)

    # Entering and leaving. Each way in returns the room's id.

    def create(
        self, name: str, *, kind: Literal["private", "public", "announcements"] = "private", description: str = ""
    ) -> str:
        fields = {"name": name, "kind": kind, "description": description}
        return self._calls.pick("room", str, "create", Effect.NOT_IDEMPOTENT, **fields)

    def join(self, link: str) -> str:
        return self._calls.pick("room", str, "join", Effect.IDEMPOTENT, link=link)

    def accept(self, invitation: str) -> str:
        return self._calls.pick("room", str, "accept", Effect.IDEMPOTENT, invitation=invitation)

    def direct(self, who: str) -> str:
        """The other gets no message until they accept."""
        return self._calls.pick("room", str, "direct", Effect.NOT_IDEMPOTENT, who=who)

    def decline(self, invitation: str) -> None:
        self._calls.change("decline", invitation=invitation)

    def leave(self, room: str) -> None:
        self._calls.change("leave", room=room)

    # Writing

    def send(
        self,
        room: str,
        text: str,
        *,
        reply_to: str | None = None,
        key: str | None = None,
        channel: str | None = None,
        thread: str | None = None,
        via: str | None = None,
    ) -> RoomMessage:
        """Returns once three stores hold the message.

        Sends with one `key` and text are one message, unless the account is renamed between them.
        The client's own retries need none. `thread` is a message, and `via` a name to show beside the account's.
        """
        key = secrets.token_hex(16) if key is None else key
        label = {"reply_to": reply_to, "channel": channel, "thread": thread, "via": via}
        return self._calls.ask(RoomMessage, "send", Effect.PORTABLE, room=room, text=text, key=key, **label)

    def typing(self, room: str) -> None:
        """Starts the read that a send to a quiet private room would wait for."""
        self._calls.ask(object, "typing", Effect.NONE, room=room)

    def edit(self, room: str, message: str, text: str) -> RoomMessage:
        return self._calls.ask(RoomMessage, "edit", Effect.IDEMPOTENT, room=room, message=message, text=text)

    def react(self, room: str, message: str, emoji: str) -> RoomMessage:
        return self._calls.ask(RoomMessage, "react", Effect.IDEMPOTENT, room=room, message=message, emoji=emoji)

    def unreact(self, room: str, message: str, emoji: str) -> RoomMessage:
        return self._calls.ask(RoomMessage, "unreact", Effect.IDEMPOTENT, room=room, message=message, emoji=emoji)

    # Reading

    def messages(
        self,
        room: str,
        *,
        limit: int = 50,
        before: int | None = None,
        after: int | None = None,
        around: str | None = None,
        unread: bool = False,
        partial: bool = False,
        channel: str | None = None,
        thread: str | None = None,
    ) -> RoomPage:
        """With none of `before`, `after`, `around` and `unread`, the latest. `partial` accepts what the node has."""
        start = {
            "before": before,
            "after": after,
            "around": around,
            "unread": unread,
            "channel": channel,
            "thread": thread,
        }
        return self._calls.ask(RoomPage, "messages", Effect.NONE, room=room, limit=limit, partial=partial, **start)

    def mark_read(self, room: str, message: str | None = None, *, channel: str | None = None) -> Unread:
        """Moves the read mark on, to a message or to the room's end."""
        # A try that was given up may arrive late, and the room's end would then be further on.
        effect = Effect.IDEMPOTENT if message is None else Effect.PORTABLE
        return self._calls.ask(Unread, "mark_read", effect, room=room, message=message, channel=channel)

    def search(
        self,
        text: str | None = None,
        *,
        room: str | None = None,
        channel: str | None = None,
        from_account: str | None = None,
        mentions: bool = False,
        before: int | None = None,
        limit: int = 50,
    ) -> Found:
        filters = {"text": text, "room": room, "channel": channel, "from": from_account, "mentions": mentions}
        return self._calls.ask(Found, "search", Effect.NONE, before=before, limit=limit, **filters)

    def updates(self, after: int | None = None) -> Updates:
        """What is new in all the account's rooms after a `cursor` of this node. Without one, only a cursor."""
        return self._calls.ask(Updates, "updates", Effect.NONE, after=after)

    def follow(self, after: int | None = None) -> Iterator[Updates]:
        """Each update after a cursor, or from this call on. It outlasts any outage, and ends within 8 s of `close`."""
        first = self.updates(after)
        return follow(self._calls.route, self._calls.route.http, first)

    # Moderation

    def members(
        self,
        room: str,
        *,
        after: str | None = None,
        text: str | None = None,
        waiting: bool = False,
        moderators: bool = False,
        limit: int | None = None,
    ) -> Members:
        """`text` is part of a name, or the start of an id. `waiting` gives only those who await approval.

        `moderators` gives only those and the owners.
        """
        filters = {"text": text, "waiting": waiting or None, "moderators": moderators or None, "limit": limit}
        return self._calls.ask(Members, "members", Effect.NONE, room=room, after=after, **filters)

    def describe(
        self, room: str, *, name: str | None = None, description: str | None = None, open: bool | None = None
    ) -> None:
        """An `open` room also shows what comes from uninvited nodes."""
        self._calls.change("describe", room=room, name=name, description=description, open=open)

    def invite(self, room: str, who: str) -> None:
        self._calls.change("invite", room=room, who=who)

    def link(self, room: str) -> str:
        return self._calls.pick("link", str, "link", Effect.NOT_IDEMPOTENT, room=room)

    def close_links(self, room: str, *, undo: bool = False) -> None:
        """`undo` puts out all whom they admitted."""
        self._calls.change("close_links", room=room, undo=undo)

    def set_role(self, room: str, who: str, role: Literal["owner", "moderator", "member"]) -> None:
        self._calls.change("set_role", room=room, who=who, role=role)

    def remove(self, room: str, who: str, *, ban: bool = False, purge: bool = False, undo: bool = False) -> None:
        """`purge` deletes their messages, and `undo` voids all that they did as a moderator."""
        self._calls.change("remove", room=room, who=who, ban=ban, purge=purge, undo=undo)

    def unban(self, room: str, who: str) -> None:
        self._calls.change("unban", room=room, who=who)

    def delete(self, room: str, message: str) -> None:
        self._calls.change("delete", room=room, message=message)

    def purge(self, room: str, who: str) -> None:
        """Deletes all of a person's messages."""
        self._calls.change("purge", room=room, who=who)

    def ban(self, room: str, who: list[str]) -> None:
        """Bans up to 500, and deletes all their messages."""
        self._calls.change("ban", room=room, who=who)

    # Communities. A duration is such as `30s` or `1h`.

    def create_community(self, name: str, *, description: str = "", channels: list[str] | None = None) -> NewCommunity:
        """Keep its `founder_key`, which is never shown again. `channels` are those besides `general`."""
        fields = {"name": name, "description": description, "channels": channels}
        return self._calls.ask(NewCommunity, "create_community", Effect.NOT_IDEMPOTENT, **fields)

    def add_channel(self, room: str, name: str, *, announcements: bool = False) -> str:
        """Returns its id. Only moderators write in one for `announcements`."""
        fields = {"room": room, "name": name, "announcements": announcements}
        return self._calls.pick("channel", str, "add_channel", Effect.IDEMPOTENT, **fields)

    def set_channel(
        self,
        room: str,
        channel: str,
        *,
        name: str | None = None,
        announcements: bool | None = None,
        closed: bool | None = None,
    ) -> None:
        """To rename it, give its id: a retry would no longer find its name."""
        self._calls.change(
            "set_channel", room=room, channel=channel, name=name, announcements=announcements, closed=closed
        )

    def set_rules(
        self,
        room: str,
        *,
        entry: Literal["open", "approval", "closed"] | None = None,
        recent: str | None = None,
        slow_mode: str | None = None,
        max_mentions: int | None = None,
    ) -> None:
        """When `entry` stops being open, all members are approved, except those who joined within `recent`."""
        rules = {"entry": entry, "recent": recent, "slow_mode": slow_mode, "max_mentions": max_mentions}
        self._calls.change("set_rules", room=room, **rules)

    def approve(self, room: str, who: list[str]) -> None:
        self._calls.change("approve", room=room, who=who)

    def time_out(self, room: str, who: str, duration: str) -> None:
        """`0s` ends it."""
        self._calls.change("time_out", room=room, who=who, duration=duration)

    def report(self, room: str, message: str) -> None:
        self._calls.change("report", room=room, message=message)

    def reports(self, room: str) -> list[Report]:
        return self._calls.pick("reports", list[Report], "reports", Effect.NONE, room=room)

    def dismiss(self, room: str, message: str) -> None:
        """Ends the reports of a message, and keeps it."""
        self._calls.change("dismiss", room=room, message=message)

    def add_hook(self, room: str, name: str, *, channel: str | None = None) -> str:
        """Returns a secret path on the node, which takes Slack's JSON. `revoke_device` with its name ends it."""
        return self._calls.pick("path", str, "add_hook", Effect.NOT_IDEMPOTENT, room=room, name=name, channel=channel)

    # Notifications

    def notify(self, room: str, level: Literal["all", "mentions", "none"], *, channel: str | None = None) -> None:
        """Sets which of a room's messages notify."""
        self._calls.change("notify", room=room, level=level, channel=channel)

    def add_webhook(self, url: str) -> NewWebhook:
        """Has the user's notifications posted to `url`. Keep the `secret` for `verify_webhook`."""
        return self._calls.ask(NewWebhook, "add_webhook", Effect.NOT_IDEMPOTENT, url=url)

    def push_key(self) -> str:
        """A browser's `applicationServerKey`, in base64url."""
        return self._calls.pick("key", str, "push_key", Effect.NONE)

    def add_push(self, endpoint: str, *, p256dh: str, auth: str, site: str | None = None) -> str:
        """Takes a browser's Web Push subscription, with its keys in base64url, and returns its id."""
        fields = {"endpoint": endpoint, "p256dh": p256dh, "auth": auth, "site": site}
        return self._calls.pick("id", str, "add_push", Effect.NOT_IDEMPOTENT, **fields)

    def subscriptions(self) -> list[NotificationSubscription]:
        return self._calls.pick("subscriptions", list[NotificationSubscription], "subscriptions", Effect.NONE)

    def remove_subscription(self, id: str) -> None:
        self._calls.change("remove_subscription", id=id)

    # The admin's calls

    def sign_up_link(self, *, uses: int = 1, expires_in: str | None = None, join: str | None = None) -> SignUpLink:
        """With a room's link to `join`, its `link` also leads there."""
        fields = {"uses": uses, "expires_in": expires_in, "join": join}
        return self._calls.ask(SignUpLink, "sign_up_link", Effect.NOT_IDEMPOTENT, **fields)

    def close_sign_ups(self) -> None:
        self._calls.change("close_sign_ups")

    def recover(self, user: str) -> list[str]:
        """Exports the accounts that a revoked user had."""
        return self._calls.pick("accounts", list[str], "recover", Effect.NONE, user=user)
