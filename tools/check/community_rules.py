"""What a community's members sent and got, and the promises by which that is judged."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field

CHANNELS, MODERATORS, MOST_CALLS = 12, 3, 19
# In seconds, from the acknowledgement of the one action against a wave.
STOPS_WITHIN = 5.0


@dataclass(frozen=True)
class Post:
    """As its sender meant it, or as a page shows it. A node of 0.4.0 shows only the account and the text."""

    account: str
    text: str
    channel: str | None = None
    thread: str | None = None
    via: str | None = None


@dataclass
class View:
    """What one member is shown once all is calm. Messages go by their ids."""

    is_upgraded: bool
    roles: dict[str, str | None] = field(default_factory=dict)
    """`None` for the banned."""
    posts: dict[str, Post] = field(default_factory=dict)
    folded: dict[str, str] = field(default_factory=dict)
    channels: dict[str, str] = field(default_factory=dict)
    """Their names, by their ids."""
    by_channel: list[tuple[str, str]] = field(default_factory=list)
    """Each channel's id, with each message in its pages."""
    timed_out: set[str] = field(default_factory=set)
    followed: set[str] = field(default_factory=set)
    """What `updates` gave, and did not take back."""


@dataclass
class Wave:
    spammers: set[str]
    accepted: list[float] = field(default_factory=list)
    """When each send began that an upgraded node acknowledged, in seconds after the action."""
    unfolded: dict[str, set[str]] = field(default_factory=dict)
    """By upgraded reader, the authors of what was not folded in pages that were asked for once the time was up."""


@dataclass
class CommunityRecord:
    """What was acknowledged, and what members were then shown."""

    setup_calls: int = 0
    channels: dict[str, str] = field(default_factory=dict)
    roles: dict[str, str | None] = field(default_factory=dict)
    """The banned were purged too."""
    timed_out: set[str] = field(default_factory=set)
    posts: dict[str, Post] = field(default_factory=dict)
    deleted: set[str] = field(default_factory=set)
    refused: set[str] = field(default_factory=set)
    """The texts of spam that was refused. A send that raced the action may have been stored."""
    lawful: set[str] = field(default_factory=set)
    """The accounts that broke no rule."""
    unlawful: set[str] = field(default_factory=set)
    """The posts that broke one."""
    wave: Wave | None = None
    views: dict[str, View] = field(default_factory=dict)


def differing(a: Mapping[str, object], b: Mapping[str, object]) -> set[str]:
    return {key for key, _ in set(a.items()) ^ set(b.items())}


def rules_for(record: CommunityRecord, view: View) -> dict[str, set[str]]:
    banned = {account for account, role in record.roles.items() if role is None}
    valid = {id: it for id, it in record.posts.items() if id not in record.deleted and it.account not in banned}
    shown = {id: (view.posts[id], valid[id]) for id in view.posts.keys() & valid}
    raced = {id for id, it in view.posts.items() if it.text in record.refused and it.account not in banned}
    everybody = next(iter(record.views.values()))
    both_releases = {
        "members differ": differing(view.roles, record.roles),
        "pages lack a valid post": valid.keys() - view.posts,
        "pages have a post that is not valid": view.posts.keys() - valid.keys() - raced,
        "nodes show different posts": view.posts.keys() ^ everybody.posts.keys(),
        "a post has changed": {id for id, (a, b) in shown.items() if (a.account, a.text) != (b.account, b.text)},
    }
    if not view.is_upgraded:
        return both_releases
    first = next(it for it in record.views.values() if it.is_upgraded)
    filed = {(it.channel or "", id) for id, it in view.posts.items()}
    return both_releases | {
        "a post has another channel, thread or via": {id for id, (a, b) in shown.items() if a != b},
        "channels differ": differing(view.channels, record.channels),
        "channels' pages differ from the room's": {id for _, id in filed ^ set(view.by_channel)},
        "timeouts differ": view.timed_out ^ (record.timed_out - banned),
        "nodes fold different posts": differing(view.folded, first.folded),
        "an unlawful post is not folded": (record.unlawful & shown.keys()) - view.folded.keys(),
        "a lawful post is folded": {id for id in view.folded.keys() & shown if valid[id].account in record.lawful},
        "updates differs from the pages": view.followed ^ view.posts.keys(),
    }


def breaches(record: CommunityRecord) -> Iterator[str]:
    if record.setup_calls > MOST_CALLS:
        yield f"setting up takes too many calls: {record.setup_calls}"
    for name, view in record.views.items():
        for rule, found in rules_for(record, view).items():
            if found:
                yield f"{rule}: {len(found)} for {name}, such as {min(found)}"
    if wave := record.wave:
        if late := [it for it in wave.accepted if it >= STOPS_WITHIN]:
            yield f"spam is still accepted: {len(late)} times, until {max(late):.1f} s after the action"
        for name, authors in wave.unfolded.items():
            if authors & wave.spammers:
                yield f"spam is still shown: to {name}"
