"""A client for the topics and rooms of a Ledgerpost node. The answers' types are in `ledgerpost.types`."""

from .client import Client
from .errors import (
    Disconnected,
    Forbidden,
    Invalid,
    LedgerpostError,
    NotFound,
    Overloaded,
    OverQuota,
    TemporaryError,
    Throttled,
    TooLarge,
    Unauthorized,
    Unavailable,
    Unconfirmed,
)
from .files import fetch_file, fetch_preview, send_file
from .rooms import Rooms, sign_up
from .subscription import Subscription
from .webhooks import verify_webhook

__all__ = [
    "Client",
    "Disconnected",
    "Forbidden",
    "Invalid",
    "LedgerpostError",
    "NotFound",
    "OverQuota",
    "Overloaded",
    "Rooms",
    "Subscription",
    "TemporaryError",
    "Throttled",
    "TooLarge",
    "Unauthorized",
    "Unavailable",
    "Unconfirmed",
    "fetch_file",
    "fetch_preview",
    "send_file",
    "sign_up",
    "verify_webhook",
]
