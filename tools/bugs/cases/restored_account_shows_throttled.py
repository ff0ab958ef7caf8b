"""A node that gets its accounts back from custodians calls no honest neighbour throttled.

Five stores and a relay, which publishes until it has signed debts. It is stopped, and a store that it owes comes back
on an empty disk. The store adopts its checkpoint from a custodian, and `/v1/peers` shows the relay as `throttled`, "past its
soft limit of 0", until the two meet. No request is refused.

--control keeps the disk.
"""

import asyncio
import shutil
import sys
from typing import Any

from ..drivers.sessions import session, together
from ..drivers.steps import CONTROL, need


async def run() -> Any:
    async with session(5, 1) as (net, calls):
        *stores, relay = net.nodes
        for turn in range(12):
            await together(calls.publish(relay, f"t{turn}-{n}", "x" * 60_000) for n in range(8))
        await asyncio.sleep(5)
        debts = {store: (await calls.peers(store)).get(relay.id, {}).get("balance", 0) for store in stores}
        store = max(debts, key=debts.__getitem__)
        need(debts[store] > 0, "set-up: the relay has signed no debt")
        await asyncio.to_thread(relay.crash)
        await asyncio.to_thread(store.crash)
        if not CONTROL:
            shutil.rmtree(store.data)
        store.start()
        await calls.ready(store)
        await asyncio.sleep(8)
        account = (await calls.peers(store)).get(relay.id, {})
        need(account and account["balance"] > 0, "set-up: the account did not come back")
    print(f"the relay is shown as {account['standing']}, with a soft limit of {account['soft_limit']}")
    return account["standing"] == "throttled"


sys.exit(asyncio.run(run()))
