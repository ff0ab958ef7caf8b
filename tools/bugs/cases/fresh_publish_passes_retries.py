"""Live readers "can see two messages swapped only if both were in flight when the first failed" (clients.md, Order and retries).

A TypeScript client publishes about 300 short messages a second for 30 s, at 200 ms and 2% loss. No node fails. That is more than one
bundle a round trip, so the node refuses those that have waited 4 s. Their retries wait no turn, and messages that were first sent
after that refusal pass them. With --control it publishes 100 a second. It needs `npm ci` in web/.
"""

import json
import subprocess
import sys
import tempfile
import time

from ..drivers.cluster import cluster
from ..drivers.steps import CONTROL, need, within
from ..drivers.typescript import WEB, client_env, typescript_program

PROGRAM = """
const { Client } = await import(process.argv[2]);
const client = await Client.connect({ url: process.env.LEDGERPOST_API, token: process.env.LEDGERPOST_TOKEN });
const [all, sent, failed, burst] = [[], [], {}, Number(process.argv[3])];
for (let n = 0; n < 3000 * burst; n++) {
  const onStamp = () => (sent[n] ??= performance.now());
  const onRetry = () => sent[n] && (failed[n] ??= performance.now());
  all.push(client.publish("t", String(n), { onStamp, onRetry }));
  if (n % burst === 0) await new Promise((resolve) => setTimeout(resolve, 10));
}
await Promise.all(all);
process.stdout.write(JSON.stringify([sent, failed]), () => process.exit());
"""
burst = "1" if CONTROL else "3"
with cluster("--nodes 5 --stores 3 --rtt-ms 200 --loss-percent 2") as net, tempfile.TemporaryDirectory() as scratch:
    a, b = net.relays
    heard = b.listen("t")
    time.sleep(5)
    done = subprocess.run(
        typescript_program(scratch, PROGRAM, burst),
        cwd=WEB,
        env=client_env(a.api, a.token),
        capture_output=True,
        text=True,
        timeout=120,
    )
    need(done.returncode == 0, f"set-up: a publish failed: {done.stderr[-99:]}")
    sent, failed = json.loads(done.stdout)
    need(within(20, lambda: len(heard) >= len(sent)), "set-up: not all came")
    highest, passed = 0, 0
    for n in (int(it["text"]) for it in heard if "text" in it):
        passed += n < highest and sent[highest] > failed.get(str(n), 0)
        highest = max(highest, n)
    print(f"{len(failed)} of {len(sent)} were refused once; {passed} were passed by one that was not in flight then")
    sys.exit(passed > 0)
