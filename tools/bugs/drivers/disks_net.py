"""Failing disks, power cuts and a receiver of webhooks, on a network of leads_net.py."""

import errno
import json
import os
import shutil
import struct
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

HERE = Path(__file__).resolve().parent
READS, WRITES, SYNCS = 1, 2, 4


def library(net, source):
    built = net.folder / f"{source.stem}.so"
    if not built.exists():
        subprocess.run(["cc", "-O2", "-w", "-U_FORTIFY_SOURCE", "-shared", "-fPIC", "-o", built, source], check=True)
    return str(built)


class Disk:
    """A node that starts with `env` runs under disks_fault.c."""

    def __init__(self, net, name="disk"):
        self.file = net.folder / f"{name}.fault"
        self.file.write_bytes(bytes(256))
        self.env = {**os.environ, "LD_PRELOAD": library(net, HERE / "disks_fault.c"), "FAULT": str(self.file)}

    def fail(self, calls, part, error=errno.EIO, share=1.0):
        self.mend()
        with open(self.file, "r+b") as file:
            os.pwrite(file.fileno(), struct.pack("ii244s", error, int(share * 1000), str(part).encode()), 4)
            os.pwrite(file.fileno(), struct.pack("i", calls), 0)

    def mend(self):
        with open(self.file, "r+b") as file:
            os.pwrite(file.fileno(), bytes(4), 0)


def uncache(folder):
    """Only what is not in memory is read from a disk."""
    for path in folder.iterdir():
        with open(path, "rb") as file:
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class Mains:
    """Runs a stopped node under volatile.c, with all of its folder, so that `cut` can take what it has not synced."""

    OURS = ("log.txt", "blocked")

    def __init__(self, net, node):
        self.node, self.image = node, net.folder / f"{node.name}.durable"
        node.env = {
            **os.environ,
            "LD_PRELOAD": library(net, HERE / "volatile.c"),
            "VOLATILE": str(node.home),
            "DURABLE": str(self.image),
        }

    def start(self):
        shutil.rmtree(self.image, ignore_errors=True)
        self.image.mkdir()
        for path in [self.node.home, *self.node.home.rglob("*")]:
            inode = path.stat().st_ino
            if path.is_dir():
                (self.image / f"d{inode}").write_text(
                    "".join(f"{it.stat().st_ino} {it.name}\n" for it in path.iterdir())
                )
            else:
                os.link(path, self.image / f"f{inode}")
                shutil.copyfile(path, self.image / f"c{inode}")
        self.node.start()

    def cut(self):
        """Returns the names of the files that have changed. It needs room.enter(), since it empties shared memory."""
        assert os.environ.get("IN_OWN_NAMESPACES")
        self.node.kill()
        for note in Path("/dev/shm").glob("ledgerpost-tokens-*"):
            note.unlink()
        return self.lose(self.node.home)

    def lose(self, folder):
        listing, changed = self.image / f"d{folder.stat().st_ino}", []
        lines = listing.read_text().splitlines() if listing.exists() else []
        kept = {name: int(inode) for inode, name in (line.split(" ", 1) for line in lines) if name not in self.OURS}
        for path in list(folder.iterdir()):
            if path.name not in self.OURS and kept.get(path.name) != path.stat().st_ino:
                changed.append(path.name)
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        for name, inode in kept.items():
            path, synced = folder / name, self.image / f"c{inode}"
            if path.is_dir():
                changed += self.lose(path)
                continue
            if not path.exists():
                os.link(self.image / f"f{inode}", path)
            was = synced.read_bytes() if synced.exists() else b""
            if was != path.read_bytes():
                changed.append(name)
                path.write_bytes(was)
        return changed


def allow_webhooks(config):
    return config.replace("\n[api]\n", '\n[api]\nnotifications = { allowed_networks = ["127.0.0.0/8"] }\n')


class Receiver:
    """Takes webhooks on loopback. `got` fills with (path, data)."""

    def __init__(self):
        got = self.got = []

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                if len(body) == int(self.headers["Content-Length"]):
                    got.append((self.path, json.loads(body)["data"]))
                self.send_response(200)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, *_):
                pass

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        server.handle_error = lambda *_: None
        self.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def texts(self, path=None):
        return [data.get("text") for at, data in self.got if path in (None, at)]
