"""Of publishes that do not wait for each other, "live readers can see two messages swapped only if both were in flight when the first
failed" (clients.md, Order and retries).

A TypeScript client publishes 1500 messages, 10 ms apart, at 40 ms and 2% loss. None fails, and none is retried. A reader on another node gets
some of them swapped. With --control no packet is lost. It needs `npm ci` in web/.
"""

import itertools
import subprocess
import sys
import tempfile
import time

from ..drivers.cluster import cluster
from ..drivers.steps import need, within
from ..drivers.typescript import WEB, client_env, typescript_program

PROGRAM = """
const { Client } = await import(process.argv[2]);
const client = await Client.connect({ url: process.env.LEDGERPOST_API, token: process.env.LEDGERPOST_TOKEN });
let [all, retries] = [[], 0];
for (let n = 0; n < 1500; n++) {
  all.push(client.publish("t", String(n), { onRetry: () => retries++ }));
  await new Promise((resolve) => setTimeout(resolve, 10));
}
await Promise.all(all);
console.log(retries);
process.exit();
"""
with (
    cluster(f"--nodes 7 --stores 5 --rtt-ms 40 --loss-percent {0 if '--control' in sys.argv else 2}") as net,
    tempfile.TemporaryDirectory() as scratch,
):
    a, b = net.relays
    heard = b.listen("t")
    time.sleep(5)
    done = subprocess.run(
        typescript_program(scratch, PROGRAM),
        cwd=WEB,
        env=client_env(a.api, a.token),
        capture_output=True,
        text=True,
        timeout=90,
    )
    need(
        done.stdout.strip() == "0" and within(20, lambda: len(heard) == 1500),
        f"set-up: a publish failed: {done.stdout} {done.stderr[-99:]}",
    )
    order = [int(it["text"]) for it in heard]
    swaps = sum(later < earlier for earlier, later in itertools.pairwise(order))
    print(f"no publish failed; the stream went back {swaps} times in 1500 messages")
    sys.exit(swaps > 0)
