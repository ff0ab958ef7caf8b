"""A write that raises `Unconfirmed` may have taken effect. One that raises any other of these has not."""

from typing import ClassVar


class LedgerpostError(Exception):
    """Its text gives the cause and the remedy."""

    code: ClassVar[str]


class Invalid(LedgerpostError):
    code = "invalid"


class Unauthorized(LedgerpostError):
    code = "unauthorized"


class Forbidden(LedgerpostError):
    code = "forbidden"


class NotFound(LedgerpostError):
    code = "not_found"


class TooLarge(LedgerpostError):
    code = "too_large"


class TemporaryError(LedgerpostError):
    """The same call may succeed later, though not within `retry_after` seconds."""

    retry_after: float = 0
    #: The run of the node that has refused a publish.
    run: str | None = None


class Throttled(TemporaryError):
    code = "throttled"


class OverQuota(TemporaryError):
    code = "over_quota"


class Overloaded(TemporaryError):
    code = "overloaded"


class Unavailable(TemporaryError):
    code = "unavailable"


class Disconnected(TemporaryError):
    """The node gave no answer, or something else answered in its place."""

    code = "disconnected"


class Unreachable(Disconnected):
    """No connection was made, so the request never left."""


class Unconfirmed(LedgerpostError):
    """A write was not acknowledged, and may yet take effect. `__cause__` is the last failure.

    A message has a `key`. Sent with that through the same node, within 10 minutes of its first try, it is the same
    message.
    """

    code = "unconfirmed"
    key: str | None = None


REFUSALS: dict[str, type[LedgerpostError]] = {
    kind.code: kind
    for kind in (Invalid, Unauthorized, Forbidden, NotFound, TooLarge, Throttled, OverQuota, Overloaded, Unavailable)
}
