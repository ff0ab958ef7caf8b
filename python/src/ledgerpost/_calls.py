"""The calls under `/v1/chat/`."""

import itertools
import secrets
from typing import TypeVar

import msgspec

from ._http import Http, decode
from ._retries import Effect, retry
from .errors import Disconnected, TooLarge

T = TypeVar("T")

MAX_BODY = 1 << 20


class Calls:
    """A field that is `None` is left out."""

    def __init__(self, http: Http, patience: float) -> None:
        self.http, self.patience = http, patience

    def ask(self, answer: type[T], call: str, effect: Effect, /, **fields: object) -> T:
        body = msgspec.json.encode({name: it for name, it in fields.items() if it is not None})
        if len(body) > MAX_BODY:
            raise TooLarge("a call holds at most 1 MiB")
        key = None if fields.get("key") is None else str(fields["key"])
        call_id, numbers = secrets.token_hex(8), itertools.count(1)

        def attempt() -> T:
            return self.http.request(answer, f"chat/{call}", body, {"Ledgerpost-Try": f"{call_id}/{next(numbers)}"})

        return retry(self.http, attempt, self.patience, effect, key)

    def pick(self, field: str, answer: type[T], call: str, effect: Effect, /, **fields: object) -> T:
        """Returns one field of the answer."""
        whole = self.ask(dict[str, msgspec.Raw], call, effect, **fields)
        if field not in whole:
            raise Disconnected(f"the answer is not a node's: it has no `{field}`")
        return decode(whole[field], answer)

    def change(self, call: str, /, **fields: object) -> None:
        """Makes an idempotent call whose answer is empty."""
        self.ask(dict[str, msgspec.Raw], call, Effect.IDEMPOTENT, **fields)
