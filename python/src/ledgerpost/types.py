"""The node's answers, with the names and meanings that its OpenAPI description gives them."""

from datetime import datetime

from msgspec import Struct, field


class Message(Struct):
    """Has `text` if its payload is UTF-8. Trust `sender` only if it is `verified` and you know its `origin`."""

    id: str
    topic: str
    sender: str
    origin: str
    verified: bool
    sent_at: datetime
    text: str | None = None
    _binary: bytes = field(default=b"", name="base64")

    @property
    def payload(self) -> bytes:
        return self._binary if self.text is None else self.text.encode()


class Receipt(Struct):
    """Says that a message is on the disks of `copies`, which are at least three stores."""

    id: str
    sent_at: datetime
    copies: list[str]


class Page(Struct):
    """Oldest message first. `expired` says that messages after the cursor may have expired unread."""

    messages: list[Message]
    older: str | None
    newer: str
    more: bool
    complete: bool
    expired: bool


class Notice(Struct):
    """A stream is `interrupted`, for the reason given, or is `live` again, or may have missed what has `expired`."""

    notice: str
    error: str | None = None
    message: str | None = None


class Unread(Struct):
    read: int
    unread: int
    mentions: int


class ChannelUnread(Unread):
    id: str


class RoomUnread(Unread):
    room: str
    channels: list[ChannelUnread] = field(default_factory=list)


class Channel(ChannelUnread):
    name: str
    announcements: bool
    closed: bool
    notify: str


class Community(Struct):
    """`slow_mode` is in seconds. `waiting` and `timed_out_until` are about you, and only moderators have `reports`."""

    founder: str
    entry: str
    slow_mode: int
    max_mentions: int
    waiting: bool
    timed_out_until: datetime | None
    reports: int
    #: It changes whenever a message's `folded` may have.
    rules_version: str
    channels: list[Channel]


class NewCommunity(Struct):
    """`founder_key` is an account's export, which outranks all owners."""

    room: str
    founder_key: str


class Room(Unread):
    """`role` is `None` for one who was removed or has `left`, and `notify` on a node that has no notifications."""

    id: str
    kind: str
    name: str
    description: str
    open: bool
    peer: str | None
    role: str | None
    banned: bool
    held_up: str | None
    notify: str | None = None
    left: bool = False
    peer_absent: bool = False
    community: Community | None = None


class Invitation(Struct, rename={"from_account": "from"}):
    id: str
    from_account: str
    from_name: str
    kind: str
    room: str
    room_name: str


class Device(Struct):
    name: str
    read_only: bool
    rooms: list[str] | None
    expires_at: datetime | None


class Me(Struct):
    account: str
    name: str
    rooms: list[Room]
    invitations: list[Invitation]
    ignored: list[str]
    device: Device | None
    is_admin: bool
    catching_up: bool
    cursor: int
    #: While the account is in no room, any earlier ones that an import elsewhere has ended here.
    moved: list[str] = []


class File(Struct):
    name: str
    size: int
    pieces: int
    preview: bool


class Quote(Struct):
    """The start of a message. It has only its id if that message is not shown."""

    id: str
    name: str | None
    text: str | None


class Reaction(Struct):
    emoji: str
    count: int
    mine: bool
    names: list[str]


class RoomMessage(Struct):
    """Anybody can take any `name`, so go by `account`. `text` is `None` for a kind that the node does not know."""

    id: str
    room: str
    account: str
    name: str
    origin: str
    sent_at: datetime
    position: int
    late: bool
    text: str | None
    file: File | None
    edited: bool
    mentions_me: bool
    reply_to: Quote | None
    reactions: list[Reaction]
    channel: str = "00000000"
    #: The root of the thread that it is in, and how many messages its own thread has.
    thread: Quote | None = None
    replies: int = 0
    #: A name that the sender gave. Show it beside `name`, and never in its place.
    via: str | None = None
    #: The rule of its community that it breaks. Show it collapsed.
    folded: str | None = None
    #: Among the `edited`: the id that it had until now. Both name it.
    replaces: str | None = None


class Report(Struct):
    message: RoomMessage
    by: list[str]


class RoomPage(Struct):
    """Oldest message first. Pass `older` as `before`, and `newer` as `after`."""

    messages: list[RoomMessage]
    older: int | None
    newer: int | None


class Found(Struct):
    """Newest message first. Pass `older` as `before`."""

    messages: list[RoomMessage]
    older: int | None
    complete: bool


class Reacted(Struct):
    room: str
    message: Quote
    account: str
    name: str
    emoji: str
    on: bool
    reactions: list[Reaction]


class Deleted(Struct):
    room: str
    id: str


class Updates(Struct):
    """What is new in an account's rooms. After `rebuilt`, old messages come again, with new positions."""

    messages: list[RoomMessage]
    edited: list[RoomMessage]
    reactions: list[Reacted]
    deleted: list[Deleted]
    unread: list[RoomUnread]
    rooms: list[str]
    me: bool
    rebuilt: bool
    cursor: int
    more: bool
    #: Stands for `cursor` on a sibling.
    resume: int | None = None


class Member(Struct):
    """`name` is `None` until they have joined, and `role` if they are banned."""

    account: str
    name: str | None
    mention: str | None
    role: str | None
    waiting: bool = False
    timed_out_until: datetime | None = None


class Members(Struct):
    """Pass `next` as `after`."""

    members: list[Member]
    links: int
    next: str | None


class SignUpLink(Struct):
    code: str
    expires_at: datetime
    #: To put after `http://NODE/`.
    link: str | None = None


class NewUser(Struct):
    user: str
    token: str
    #: The room that they have joined, if that was asked for and worked.
    room: str | None = None
    #: If not, why.
    warning: str | None = None


class NewWebhook(Struct):
    id: str
    secret: str


class NotificationSubscription(Struct):
    """Its `kind` is `webhook` or `push`. `problem` says why its last try failed."""

    id: str
    kind: str
    url: str
    device: str | None
    problem: str | None


class NotificationData(Invitation):
    """`id` is the message's or the invitation's, and `file` is a file's name."""

    text: str | None
    file: str | None
    mentions_me: bool


class Notification(Struct):
    """Its `type` is `message` or `invitation`."""

    type: str
    timestamp: datetime
    data: NotificationData
