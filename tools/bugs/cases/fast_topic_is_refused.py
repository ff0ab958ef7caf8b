"""One topic writes 120 MB into thirty stores of 40 MB, with no fault. The network has room for it, yet over 0.1% of publishes are refused.

The refusals are brief. Each publish gets three tries, with the pause that `Retry-After` asks for, up to 5 s.
--control: the same load goes to 600 topics.
"""

import json
import sys
import time
from collections import Counter

from ..drivers.cluster import cluster
from ..drivers.steps import CONTROL, each

TOPICS = 600 if CONTROL else 1
refusals: Counter[tuple[int, str]] = Counter()

with cluster("--nodes 30 --stores 30 --set store.max_bytes=40MB") as net:

    def send(n: int) -> bool:
        for _ in range(3):
            with net.nodes[n % 30].open(
                "POST", f"/v1/topics/busy{n % TOPICS}/messages", f"{n} ".ljust(20_000, "x").encode()
            ) as reply:
                answer = json.load(reply)
                if reply.status == 201:
                    return True
                refusals[reply.status, str(answer)[:200]] += 1
                time.sleep(min(5, int(reply.getheader("Retry-After", "1"))))
        return False

    acknowledged = sum(each(send, range(6000), threads=8))
print(*refusals.most_common(4), sep="\n")
print(f"{refusals.total()} tries were refused, and {acknowledged} of 6000 messages acknowledged")
sys.exit(refusals.total() > 6 or acknowledged < 6000)
