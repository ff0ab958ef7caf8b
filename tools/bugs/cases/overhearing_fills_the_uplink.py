"""A stranger's free frames may not take a node's uplink from its own users (P15, and the brief's fifth promise).

One of five stores has the manual's 10 Mbit/s, and a user of it publishes or reads four times a second. A stranger with
a new key sends it 1 MB a second of `Overhear` and `Enough`: it asks for word of a topic, and withdraws that at once.
The store passes each on to three or four fellows. Nothing limits or charges that, and its budget calls it upkeep.
With --subscribe the pair is `Subscribe` and `Unsubscribe`. No stream starts, so the budget for starts is never used.
With --control the stranger asks only for what that store keeps itself, which is not passed on.
"""

import os
import sys
import time

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.peer import CAPPED, Peer, cap_uplink, chat_during, frame, overhear_and_withdraw
from ..drivers.postcard import num
from ..drivers.steps import CONTROL, need, within

with Network(options=CAPPED) as net:
    stores = net.grow(*["10GB"] * 5)
    store = stores[1]
    cap_uplink(store, "10Mbit/s")
    ready(*stores)
    time.sleep(2)
    stranger = Peer(store)
    need(stranger.greet() and within(20, lambda: store.page("general")[0] == 200), "set-up: no welcome, or no page")
    topics = [os.urandom(16) for _ in range(1200)]
    frames = overhear_and_withdraw(topics, is_direct=CONTROL)
    if "--subscribe" in sys.argv and not CONTROL:
        frames = [frame("Subscribe", it, num(1, 3, 1, 0, 0, 0)) + frame("Unsubscribe", it, num(1)) for it in topics]

    def ask() -> None:
        stranger.send(*frames)
        time.sleep(0.05)

    names = ("wire_bytes_received_total", "budgets_upkeep_bytes")
    before = [store.metric(name) for name in names]
    answers = chat_during(store, 20, ask, pages=True)
    got, upkeep = [(store.metric(name) - old) / 1e6 for name, old in zip(names, before)]
    refused, slow = (
        sum(code // 100 != 2 for code, _ in answers),
        sum(code // 100 == 2 and took > 1 for code, took in answers),
    )
    print(
        f"the store got {got:.1f} MB and sent {upkeep:.1f} MB as upkeep, and calls the stranger {store.peers()[stranger.id.hex()]['standing']}; of its own user's {len(answers)} publishes and pages, {refused} were refused and {slow} more took over 1 s"
    )
    sys.exit(refused + slow > len(answers) // 10)
