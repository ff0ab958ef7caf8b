"""The receiving side of a webhook."""

from collections.abc import Iterable
from typing import Protocol

from standardwebhooks import Webhook, WebhookVerificationError

from ._http import decode
from .errors import Unauthorized
from .types import Notification


class Headers(Protocol):
    """A request's headers, as a dict or as a web framework has them."""

    def items(self) -> Iterable[tuple[str, str]]: ...


def verify_webhook(secret: str, headers: Headers, body: bytes) -> Notification:
    """Raises `Unauthorized` unless these exact bytes were signed with `secret`, within 5 minutes of now.

    The same notification can come twice, so drop repeats by the header `webhook-id`.
    """
    try:
        Webhook(secret).verify(body, dict(headers.items()), json_parse=False)
    except WebhookVerificationError as error:
        raise Unauthorized(f"the webhook's signature does not hold: {error}") from error
    return decode(body, Notification)
