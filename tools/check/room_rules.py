"""What users of rooms sent and got, and the promises by which that is judged."""

from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field


@dataclass
class Post:
    """A message whose send, edit and deletion were each retried until they were acknowledged."""

    text: str
    is_deleted: bool = False
    file: str | None = None
    """The hash of its bytes."""


@dataclass
class Reader:
    """One member of every room. Messages go by their ids."""

    pages: list[tuple[str, str]] = field(default_factory=list)
    """The ids and texts in whole pages, once all is calm."""
    files: dict[str, str] = field(default_factory=dict)
    followed: dict[str, str] = field(default_factory=dict)
    """The texts that `updates` comes to."""
    news: list[str] = field(default_factory=list)
    """What it gave as new, without `rebuilt`."""
    lines: list[list[str]] = field(default_factory=list)
    """The live ones of each IRC connection."""
    history: list[str] = field(default_factory=list)
    """IRC's, once all is calm."""


@dataclass
class RoomRecord:
    posts: dict[str, Post] = field(default_factory=dict)
    unanswered: set[str] = field(default_factory=set)
    """Texts that were said once in IRC, and got no echo."""
    readers: dict[str, Reader] = field(default_factory=dict)


def repeated(values: Iterable[str]) -> set[str]:
    return {it for it, count in Counter(values).items() if count > 1}


def breaches(record: RoomRecord) -> Iterator[str]:
    kept = {id: it for id, it in record.posts.items() if not it.is_deleted}
    for name, reader in record.readers.items():
        shown = dict(reader.pages)
        rules = {
            "pages lack an acknowledged message": kept.keys() - shown,
            "pages have a deleted message": (record.posts.keys() - kept) & shown.keys(),
            "pages have what nobody sent": {shown[id] for id in shown.keys() - record.posts} - record.unanswered,
            "pages have a message twice": repeated(text for _, text in reader.pages),
            "pages lack an edit": {id for id in kept.keys() & shown if shown[id] != kept[id].text},
            "a file has changed": {id for id in kept.keys() & shown if reader.files.get(id) != kept[id].file},
            "updates differs from the pages": {id for id, _ in reader.followed.items() ^ shown.items()},
            "updates repeats a message": repeated(reader.news),
            "IRC repeats a line": {id for lines in reader.lines for id in repeated(lines)},
            "IRC's history differs from the pages": shown.keys() ^ reader.history,
        }
        for rule, found in rules.items():
            if found:
                yield f"{rule}: {len(found)} for {name}, such as {min(found)}"
