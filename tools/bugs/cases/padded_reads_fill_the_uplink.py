"""A stranger's malformed reads may not take a node's uplink from its own users (P15, and the brief's fifth promise).

One of five stores has the manual's 10 Mbit/s, and a user of it publishes or reads four times a second. A stranger with
a new key asks it twice a second to relay a read. The read says that it has 48,000 messages, where 64 is the most, so it
is 384 kB long. The store passes it on to each keeper, and counts it as 160 bytes and one unit.
With --control the stranger sends as many bytes and reads, but the padding is in a frame of its own, which is skipped.
"""

import itertools
import sys
import time

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.peer import CAPPED, Peer, cap_uplink, chat_during, frame
from ..drivers.postcard import blob, num, opt, seq
from ..drivers.steps import CONTROL, need, within

PRINTS = 48_000

with Network(options=CAPPED) as net:
    stores = net.grow(*["10GB"] * 5)
    store, keepers = stores[1], [bytes.fromhex(it.status()["id"])[:8] for it in stores]
    cap_uplink(store, "10Mbit/s")
    ready(*stores)
    time.sleep(2)
    stranger, numbers = Peer(store), itertools.count()
    need(stranger.greet() and within(20, lambda: store.page("general")[0] == 200), "set-up: no welcome, or no page")
    padding = num(PRINTS) + bytes(8 * PRINTS)
    have, beside = (num(0), blob(num(127) + padding)) if CONTROL else (padding, b"")
    # Its origin, a topic, the question `Load`, no bytes wanted, no sender named, and what it has.
    read = stranger.id + bytes(16) + blob(num(4)) + num(0) + opt(None) + have

    def ask() -> None:
        # Any view, nonce and locks will do. It pays for one relay, and needs all five keepers.
        targets = seq([opt(keeper) + bytes(16) for keeper in keepers])
        stranger.send(
            frame("Request", num(next(numbers)), bytes(12), b"\x11\5", targets, b"\1" + blob(read), opt(None)), beside
        )
        stranger.wait(lambda: False, 0.5)

    before = [store.metric(f"wire_bytes_{way}_total") for way in ("received", "sent")]
    answers = chat_during(store, 20, ask, pages=True)
    got, sent = [
        (store.metric(f"wire_bytes_{way}_total") - old) / 1e6 for way, old in zip(("received", "sent"), before)
    ]
    refused, slow = (
        sum(code // 100 != 2 for code, _ in answers),
        sum(code // 100 == 2 and took > 1 for code, took in answers),
    )
    print(
        f"the store got {got:.1f} MB and sent {sent:.1f} MB, and calls the stranger {store.peers()[stranger.id.hex()]['standing']}; of its own user's {len(answers)} publishes and pages, {refused} were refused and {slow} more took over 1 s"
    )
    sys.exit(refused + slow > len(answers) // 10)
