"""The admin token as the operator's commands show it, which also works while the node has yet to read its users."""

from contextlib import suppress
from pathlib import Path


def with_pass(token: str, data: Path | str | None) -> str:
    with suppress(OSError):
        return token + (Path(data, "admin.pass").read_text() if data else "")
    return token
