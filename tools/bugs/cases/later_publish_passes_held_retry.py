"""Live readers "can see two messages swapped only if both were in flight when the first failed" (clients.md, Order and retries).

Three stores, and no loss. One's disk hangs. A TypeScript client publishes 1. After 7 s its relay is cut off, and it publishes 2.
They fail some seconds apart, and both faults end.
Once 1 is acknowledged, the client publishes 3, 4 and 5. A reader on another node must get those after 2.
With --control there is no fault. It needs `npm ci` in web/.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from ..drivers.cluster import cluster
from ..drivers.programs import BINARY
from ..drivers.steps import CONTROL, need, within
from ..drivers.typescript import WEB, client_env, typescript_program

PROGRAM = """
const { Client } = await import(process.argv[2]);
const client = await Client.connect({ url: process.env.LEDGERPOST_API, token: process.env.LEDGERPOST_TOKEN });
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const [{ rmSync, existsSync }, { execFileSync }] = [await import("node:fs"), await import("node:child_process")];
const [hang, binary, folder, relay] = process.argv.slice(3);
const control = (verb, ...nodes) => existsSync(hang) && execFileSync(binary, ["cluster", verb, "--dir", folder, ...nodes]);
const began = Date.now();
const log = (text) => console.log(`${Date.now() - began} ms: ${text}`);
const publish = (text) => {
  const onRetry = (error) => (log(`${text} failed: ${error.message}`), control("heal"), rmSync(hang, { force: true }));
  return client.publish("t", text, { onRetry }).then(() => log(`${text} acknowledged`));
};
const all = [publish("1")];
await sleep(7000);
control("partition", relay);
await sleep(300);
all.push(publish("2"));
await all[0];
for (const text of "345") (await sleep(100), all.push(publish(text)));
await Promise.all(all);
process.exit();
"""
DISK = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int synced(long call, int file) { while (!access(getenv("HANG"), F_OK)) usleep(10000); return syscall(call, file); }
int fsync(int file) { return synced(SYS_fsync, file); }
int fdatasync(int file) { return synced(SYS_fdatasync, file); }
"""
with cluster("--nodes 5 --stores 3") as net, tempfile.TemporaryDirectory() as scratch:
    a, b = net.relays
    library, hang, store = Path(scratch) / "disk.so", Path(scratch) / "hang", net.stores[2]
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"], input=DISK, text=True, check=True)
    store.kill()
    os.environ.update(LD_PRELOAD=str(library), HANG=str(hang))
    store.start()
    del os.environ["LD_PRELOAD"]
    need(within(40, lambda: a.publish("t", "0")[0] == 201), "set-up: the store did not come back")
    time.sleep(3)
    heard = b.listen("t")
    time.sleep(6)
    if not CONTROL:
        hang.touch()
    done = subprocess.run(
        typescript_program(scratch, PROGRAM, hang, BINARY, net.folder, a.name),
        cwd=WEB,
        env=client_env(a.api, a.token),
        timeout=90,
    )
    need(done.returncode == 0 and within(20, lambda: len(heard) >= 5), "set-up: a publish failed for good")
    order = [it["text"] for it in heard if "text" in it]
    print(f"the stream gave {order}")
    sys.exit(order[2:] != ["3", "4", "5"])
