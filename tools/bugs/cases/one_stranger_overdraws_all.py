"""One key may use only a part of what all strangers share, so one burst of it must not shut an honest stranger out.

A stranger with one key sends each of five stores one burst of 14 long reads that no keeper takes. Each needs one keeper and names three
spares. The budget is checked only as a read is let in, and the spares' copies overdraw it. An unchanged stranger at another address
then tries to open a stream every two seconds.

--control names no spares.
"""

import sys
import time

from ..drivers.network import Network
from ..drivers.node import Node, ready
from ..drivers.peer import CAPPED, Peer, frame
from ..drivers.postcard import blob, num, opt, seq
from ..drivers.steps import CONTROL, each, need, slept

with Network(options=CAPPED) as net:
    stores = net.grow(*["10GB"] * 5)
    ids = {it: bytes.fromhex(it.status()["id"])[:8] for it in stores}
    honest = net.join("stranger", None, None).start()
    ready(honest)
    for node in [honest, *stores]:
        node.child.terminate()
        node.child.wait()
        text = node.config.read_text()
        if node is honest:
            text, node.api = (it.replace(f"127.0.0.1:{node.port}", f"127.9.9.9:{node.port}") for it in (text, node.api))
        node.config.write_text(text + '\n[impairment]\nrtt = "100ms"\n')
        node.start()
        ready(node)
    time.sleep(10)

    def subscribe(number: int) -> int:
        with honest.open("GET", f"/v1/topics/t{number}/events") as reply:
            return reply.status

    need(all(subscribe(-n) == 200 for n in range(1, 6)), "set-up: streams are refused before the burst")

    def burst(store: Node) -> None:
        peer = Peer(store, seed=b"\7" * 32)
        need(peer.greet(), "set-up: no welcome")
        others = [opt(id) + bytes(16) for it, id in ids.items() if it is not store]
        targets = seq(others[:1] if CONTROL else others)
        # A question of a later release, which is within the limits.
        read = peer.id + bytes(16) + blob(num(99) + bytes(60_000)) + num(0) + opt(None) + num(0)
        for number in range(14):
            request = frame("Request", num(number), bytes(12), b"\x11\1", targets, b"\1" + blob(read), opt(None))
            peer.send(request)
        peer.wait(lambda: False, 4)
        peer.close()

    each(burst, stores)
    answers = each(lambda number: slept(2 * number) and subscribe(number), range(20))
    print(answers)
    refused = sum(it != 200 for it in answers)
    print(f"in the 40 s after one key's burst, {refused} of 20 streams of an honest stranger were refused")
    sys.exit(refused > 0)
