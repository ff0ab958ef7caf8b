"""A node that gets its accounts back from custodians calls no honest neighbour throttled.

Five stores and a relay, which publishes until it has signed debts. It is stopped, and a store that it owes comes back
on an empty disk. The store adopts its checkpoint from a custodian, and `/v1/peers` shows the relay as `throttled`, "past its
soft limit of 0", until the two meet. No request is refused.

--control keeps the disk.
"""

import sys

from harness import need
from net import each, main, network, sleep


async def run():
    async with network(["store"] * 5 + ["relay"]) as net:
        *stores, relay = net.nodes
        for turn in range(12):
            await each(relay.pub(f"t{turn}-{n}", "x" * 60_000) for n in range(8))
        await sleep(5)
        debts = {store: (await store.peers()).get(relay.id, {}).get("balance", 0) for store in stores}
        store = max(debts, key=debts.get)
        need(debts[store] > 0, "set-up: the relay has signed no debt")
        await relay.kill()
        await store.kill()
        if "--control" not in sys.argv:
            store.wipe()
        store.start()
        await store.ready()
        await sleep(8)
        account = (await store.peers()).get(relay.id)
        need(account and account["balance"] > 0, "set-up: the account did not come back")
    print(f"the relay is shown as {account['standing']}, with a soft limit of {account['soft_limit']}")
    return account["standing"] == "throttled"


main(run())
