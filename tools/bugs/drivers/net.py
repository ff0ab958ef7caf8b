"""A network of real processes on loopback, set up with the operator's own commands; its faults; and raw API calls.
It signals only processes that it started. The binary is $LEDGERPOST. Needs aiohttp and orjson, and `cc` for wrong clocks."""

import asyncio
import json
import os
import random
import re
import resource
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
from contextlib import asynccontextmanager
from pathlib import Path

import aiohttp
import orjson

from admin_pass import with_pass

BIN = str(Path(os.environ.get("LEDGERPOST", "target/release/ledgerpost")).resolve())
HERE = Path(__file__).resolve().parent
now, sleep, DAY = time.time, asyncio.sleep, 86400
each = lambda xs: asyncio.gather(*xs)


def main(coro):
    sys.exit(asyncio.run(coro))


async def sh(*a, cwd=None):
    p = await asyncio.create_subprocess_exec(*map(str, a), stdout=subprocess.PIPE, stderr=subprocess.PIPE, cwd=cwd)
    o, e = await p.communicate()
    return p.returncode, o.decode(), e.decode()


class Node:
    def __init__(s, net, name, role, address):
        s.net, s.name, s.role, s.address, s.api, s.home = net, name, role, address, "http://" + address, net.dir / name
        s.config, s.data, s.store, s.child, s.frozen, s.gone, s.offset, s.bin = (
            s.home / "node.toml",
            s.home / "data",
            role == "store",
            None,
            False,
            False,
            0,
            net.bin,
        )

    up = property(lambda s: s.child is not None)

    async def call(s, method, path, data=None, headers=None, timeout=20, params=None):
        """(status, json, retry_after). 0: the connection failed; -1: no answer in `timeout`."""
        try:
            async with s.net.http.request(
                method,
                s.api + path,
                data=data,
                params=params,
                headers={"Authorization": with_pass(s.auth["Authorization"], s.data), **(headers or {})},
                timeout=aiohttp.ClientTimeout(total=timeout),
            ) as r:
                b = await r.read()
                return r.status, orjson.loads(b) if b else {}, r.headers.get("Retry-After")
        except TimeoutError:
            return -1, {}, None
        except (aiohttp.ClientError, OSError) as e:
            return 0, {"message": type(e).__name__}, None

    async def pub(s, topic, text, key=None):
        return await s.call(
            "POST", f"/v1/topics/{topic}/messages", text.encode(), {"Idempotency-Key": key} if key else None
        )

    async def page(s, topic, **q):
        return await s.call(
            "GET",
            f"/v1/topics/{topic}/messages",
            params={k: str(v).lower() if isinstance(v, bool) else v for k, v in q.items()},
        )

    async def health(s):
        return await s.call("GET", "/v1/health", timeout=3)

    async def status(s):
        return (await s.call("GET", "/v1/status"))[1]

    async def peers(s):
        return {p["id"]: p for p in (await s.call("GET", "/v1/peers"))[1].get("peers", [])}

    def notes(s):
        """The files in shared memory that this process has open. A power cut takes them."""
        out = []
        for f in Path(f"/proc/{s.child.pid}/fd").glob("*"):
            try:
                out += [t] if (t := os.readlink(f)).startswith("/dev/shm/ledgerpost-") else []
            except OSError:
                pass
        s.net.shm.update(out)
        return out

    async def kill(s, sig=signal.SIGKILL, power=False):
        if not s.up:
            return
        notes, child, t = s.notes(), s.child, now()
        s.net.note("down", s, how="power" if power else int(sig))
        s.child = None
        s.frozen = False
        s.net.dying.add(child)
        child.send_signal(sig)
        while child.poll() is None:
            await sleep(0.01)
            if now() - t > 30:
                s.net.note("would not stop", s)
                child.kill()
                t = now()
        s.net.dying.discard(child)
        for f in notes if power else []:
            Path(f).unlink(missing_ok=True)
        if power and s.net.volatile:
            s.net.note("unsynced", s, lost=await asyncio.to_thread(s.lose, s.data))
            shutil.rmtree(s.home / "durable")

    def lose(s, folder):
        """Takes from a folder what was not synced: all of it, or for some files only some sectors. Returns what changed."""
        image, lost = s.home / "durable", []
        listing = image / f"d{folder.stat().st_ino}"
        kept = (
            {name: int(i) for i, name in (l.split(" ", 1) for l in listing.read_text().splitlines())}
            if listing.exists()
            else {}
        )
        for p in list(folder.iterdir()):
            if kept.get(p.name) != p.stat().st_ino:
                lost.append("-" + p.name)
                shutil.rmtree(p) if p.is_dir() else p.unlink()
        for name, i in kept.items():
            p, c = folder / name, image / f"c{i}"
            if p.is_dir():
                lost += s.lose(p)
                continue
            if not p.exists():
                os.link(image / f"f{i}", p)
                lost.append("+" + name)
            was, new = c.read_bytes() if c.exists() else b"", p.read_bytes()
            if was == new:
                continue
            if random.random() < 0.4:
                was = was.ljust(len(new), b"\0")
                was = b"".join(
                    random.choice([was, new if k < len(new) else was])[k : k + 512].ljust(len(was[k : k + 512]), b"\0")
                    for k in range(0, len(was), 512)
                )
            lost.append(name)
            p.write_bytes(was)
        return lost

    def settle(s):
        """All that is in the data folder now counts as synced."""
        image = s.home / "durable"
        image.mkdir()
        s.data.mkdir(mode=0o700, exist_ok=True)
        for p in [s.data, *s.data.rglob("*")]:
            i = p.stat().st_ino
            if p.is_dir():
                (image / f"d{i}").write_text("".join(f"{q.stat().st_ino} {q.name}\n" for q in p.iterdir()))
            else:
                os.link(p, image / f"f{i}")
                shutil.copyfile(p, image / f"c{i}")

    def start(s):
        assert not s.up
        shims = ["skew"] * s.net.clocks + ["volatile"] * s.net.volatile
        env = (
            {
                **os.environ,
                "LD_PRELOAD": " ".join(str(s.net.dir / f"{x}.so") for x in shims),
                "SKEW_FILE": str(s.home / "skew"),
                "VOLATILE": str(s.data),
                "DURABLE": str(s.home / "durable"),
            }
            if shims
            else None
        )
        if s.net.volatile and not (s.home / "durable").exists():
            s.settle()
        with open(s.home / "node.log", "a") as f:
            s.child = subprocess.Popen(
                [s.bin, "node", "--config", s.config], stdout=f, stderr=f, env=env, restore_signals=False
            )
        s.net.note("up", s)

    async def restart(s, sig=signal.SIGTERM):
        await s.kill(sig)
        s.start()

    def freeze(s):
        s.net.note("stop", s)
        s.frozen = True
        s.child.send_signal(signal.SIGSTOP)

    def thaw(s):
        s.child.send_signal(signal.SIGCONT)
        s.frozen = False
        s.net.note("cont", s)

    def wipe(s):
        assert not s.up
        shutil.rmtree(s.data)
        shutil.rmtree(s.home / "durable", ignore_errors=True)
        s.net.note("disk", s)

    async def backup(s):
        s.freeze()
        await sleep(0.1)
        await sh("cp", "-a", s.data, s.home / "old")
        s.thaw()

    def restore(s):
        s.wipe()
        os.rename(s.home / "old", s.data)

    def full(s, is_full):
        s.net.note("full" if is_full else "freed", s)
        resource.prlimit(s.child.pid, resource.RLIMIT_FSIZE, (0 if is_full else -1, -1))

    def set(s, table, line):
        t, key = s.config.read_text(), line.split("=")[0].strip()
        if not table:
            return s.config.write_text(line + "\n" + t)
        if f"\n[{table}]\n" not in t:
            t += f"\n[{table}]\n"
        a, b = t.split(f"\n[{table}]\n", 1)
        m = re.search(r"^\[", b, re.MULTILINE)
        i = m.start() if m else len(b)
        s.config.write_text(
            a + f"\n[{table}]\n{line}\n" + re.sub(rf"^{key} *=.*\n", "", b[:i], flags=re.MULTILINE) + b[i:]
        )

    def skew(s, seconds):
        with (s.home / "skew").open("r+b") as h:
            h.write(struct.pack("q", seconds))
        s.net.note("clock", s, was=s.offset, to=seconds)
        s.offset = seconds

    async def ready(s, within=60):
        t = now()
        while now() - t < within:
            if (await s.health())[0] == 200:
                return round(now() - t, 1)
            await sleep(0.1)

    async def held(s):
        return (await sh(BIN, "inspect", "messages", s.data))[1].split()


class Net:
    note, offset = staticmethod(lambda *a, **k: None), 0
    stores = property(lambda s: [n for n in s.nodes if n.store and n.up and n.role != "twin"])
    relays = property(lambda s: [n for n in s.nodes if not n.store and n.up])
    live = property(lambda s: [n for n in s.nodes if n.up and not n.frozen])

    def address(s):
        """On a loopback address of this network's own, so that nothing is ever sent to another program."""
        while True:
            s.port += 1
            try:
                for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    with socket.socket(type=kind) as k:
                        k.bind((s.host, s.port))
                return f"{s.host}:{s.port}"
            except OSError:
                pass

    async def run(s, *a):
        r = await sh(s.bin, *a, cwd=s.dir)
        assert r[0] == 0, r
        return r[1]

    async def add(s, role, size="20GB", address=None):
        """A role is store, relay, taker (a stock relay) or one of the lab's adversaries. The node is not started."""
        i = len(s.all)
        n = Node(s, f"n{i}", role, address or s.address())
        s.all.append(n)
        n.founder = "founder.json" if s.founders == 1 else f"founder-{i % s.founders + 1}.json"
        await s.run("invite", n.name, "--from", n.founder)
        said = await s.run(
            "join",
            f"{n.name}.json",
            f"--config={n.name}/node.toml",
            f"--address={n.address}",
            f"--api={n.address}",
            *(["--store", size] if n.store else []),
        )
        n.id = re.search("[0-9a-f]{64}", said)[0]
        n.auth = {"Authorization": "Bearer " + (n.home / "admin.token").read_text().strip()}
        (n.home / "skew").write_bytes(struct.pack("q", s.offset))
        n.offset = s.offset
        s.by[n.id] = n
        if role not in ("store", "relay", "taker"):
            (n.home / "adversary.json").write_text(json.dumps(role))
        for table, line in s.settings:
            if table != "store" or n.store:
                n.set(table, line)
        (s.nodes if role in ("store", "relay") else s.cheats).append(n)
        s.note("node", n, id=n.id, role=role)
        return n

    async def twin(s, of):
        """A copy of a running store's folder, on another port."""
        n = Node(s, f"n{len(s.all)}", "twin", s.address())
        s.all.append(n)
        n.id, n.auth, n.store = of.id, of.auth, True
        of.freeze()
        await sleep(0.1)
        await sh("cp", "-a", of.home, n.home)
        of.thaw()
        shutil.rmtree(n.home / "durable", ignore_errors=True)
        n.config.write_text(
            re.sub(rf'(?m)^(listen|address) = "{of.address}"', rf'\1 = "{n.address}"', n.config.read_text())
        )
        s.nodes.append(n)
        s.note("node", n, id=n.id, role="twin")
        return n

    def cut(s, side, way="", others=None):
        """`way` is "", "to " or "from "."""
        others = others or [n for n in s.all if n not in side]
        s.note("cut", None, side=[n.name for n in side], way=way)
        for n in side:
            with (n.home / "blocked").open("a") as f:
                f.write("".join(f"{way}{o.address}\n" for o in others))

    def heal(s):
        for n in s.all:
            (n.home / "blocked").unlink(missing_ok=True)
        s.note("heal", None)

    async def walk(s, topic, nodes=None, limit=500):
        out, q, i = [], {"limit": limit}, 0
        while True:
            ns = nodes or s.live
            st, p, _ = await ns[i % len(ns)].page(topic, **q)
            i += 1
            if st != 200:
                return None
            out = p["messages"] + out
            if p["older"] is None:
                return out
            q["before"] = p["older"]


CUTS = [("impairment", 'blocked = "blocked"')]
WAN = CUTS + [("impairment", l) for l in ('rtt = "40ms"', 'jitter = "5ms"', "loss_percent = 2.0")]


def chapters(size):
    return [("impairment", f'largest_chapter = "{size}"')]


@asynccontextmanager
async def network(
    roles,
    settings=(),
    sizes=(),
    clocks=False,
    founders=1,
    binary=BIN,
    keep=None,
    prepare=None,
    note=None,
    volatile=False,
):
    """With no settings, each node has the config that `ledgerpost join` writes. `keep` is a folder that is left behind.
    With `volatile`, a power cut takes what was not synced."""
    net = Net()
    net.dir = Path(keep or tempfile.mkdtemp(prefix="promise-")).resolve()
    net.dir.mkdir(parents=True, exist_ok=True)
    draw = random.SystemRandom()
    net.host, net.port = (
        f"127.{draw.randint(64, 250)}.{draw.randint(0, 255)}.{draw.randint(1, 250)}",
        draw.randint(3000, 6000),
    )
    net.all, net.nodes, net.cheats, net.by, net.shm, net.dying, net.settings, net.clocks, net.founders, net.bin = (
        [],
        [],
        [],
        {},
        set(),
        set(),
        list(settings),
        clocks,
        founders,
        binary,
    )
    net.volatile, net.note = volatile, note or net.note
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    try:
        for x in ["skew"] * clocks + ["volatile"] * volatile:
            subprocess.run(
                ["cc", "-O2", "-w", "-shared", "-fPIC", "-o", net.dir / f"{x}.so", HERE / f"{x}.c", "-ldl"], check=True
            )
        addresses = [net.address() for _ in roles]
        await net.run(
            "found",
            "check",
            "--founders",
            founders,
            *(
                f"--bootstrap={a}"
                for a in dict.fromkeys(addresses[:3] + [a for r, a in zip(roles, addresses) if r == "relay"][:2])
            ),
        )
        for i, (role, a) in enumerate(zip(roles, addresses)):
            await net.add(role, sizes[i] if i < len(sizes) else "20GB", a)
        if prepare:
            prepare(net)
        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=4),
            timeout=aiohttp.ClientTimeout(total=None),
            read_bufsize=2**20,
        ) as net.http:
            for n in net.all:
                n.start()
                await sleep(0.4 if n.store else 0)
            assert None not in await each(n.ready(90) for n in net.nodes), "the network did not start"
            yield net
    finally:
        for n in net.all:
            if n.child:
                n.notes()
                net.dying.add(n.child)
        for c in net.dying:
            c.kill()
            c.wait()
        for f in net.shm:
            Path(f).unlink(missing_ok=True)
        if not keep:
            shutil.rmtree(net.dir, ignore_errors=True)
