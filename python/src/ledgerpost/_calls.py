"""The calls under `/v1/chat/`."""

import itertools
import secrets
from typing import TypeVar

import msgspec

from ._http import Http, decode
from ._retries import Effect, retry
from ._route import Route, Try
from .errors import Disconnected, Invalid, TooLarge

T = TypeVar("T")

MAX_BODY, MAX_IMPORT = 1 << 20, 4 << 20
PAGED = ("messages", "search")


class Calls:
    """A field that is `None` is left out."""

    def __init__(self, route: Route, patience: float) -> None:
        self.route, self.patience = route, patience
        # The node that gave the last page. Positions are that node's own.
        self._pager = route.http

    def ask(self, answer: type[T], call: str, effect: Effect, /, **fields: object) -> T:
        fields = {name: it for name, it in fields.items() if it is not None}
        if len(msgspec.json.encode(fields)) > (MAX_IMPORT if call == "import" else MAX_BODY):
            raise TooLarge("a call holds at most 1 MiB, and an import 4")
        key = str(fields["key"]) if "key" in fields else None
        call_id, numbers = secrets.token_hex(8), itertools.count(1)

        def attempt(http: Http, this: Try) -> T:
            if call in PAGED and fields.keys() & {"before", "after"} and http is not self._pager:
                raise Invalid("a sibling has taken over, and has other positions; start again, or use `around`")
            body = msgspec.json.encode({**fields, "failovers": this.failovers} if this.failovers and key else fields)
            found = http.request(answer, f"chat/{call}", body, {"Ledgerpost-Try": f"{call_id}/{next(numbers)}"})
            if call in PAGED:
                self._pager = http
            return found

        return retry(self.route, attempt, self.patience, effect, key, fields.get("room"))

    def pick(self, field: str, answer: type[T], call: str, effect: Effect, /, **fields: object) -> T:
        """Returns one field of the answer."""
        whole = self.ask(dict[str, msgspec.Raw], call, effect, **fields)
        if field not in whole:
            raise Disconnected(f"the answer is not a node's: it has no `{field}`")
        return decode(whole[field], answer)

    def change(self, call: str, /, **fields: object) -> None:
        """Makes an idempotent call whose answer is empty."""
        self.ask(dict[str, msgspec.Raw], call, Effect.IDEMPOTENT, **fields)
