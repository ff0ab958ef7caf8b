"""Power cuts that take what was not synced."""

import os
import random
import shutil
from pathlib import Path

from .network import Network
from .node import Node
from .programs import library
from .steps import need_own_namespaces

OURS = ("log.txt", "blocked")


class Mains:
    """From its next start the node runs under volatile.c, which notes what it syncs in `folder`.

    If it `tears`, some files lose only some of their new sectors.
    """

    def __init__(self, net: Network, node: Node, folder: Path, tears: bool = False) -> None:
        self.node, self.folder, self.tears, self.image = node, folder, tears, net.folder / f"{node.name}.durable"
        shim = library(net.folder, "volatile.c")
        node.env = {"LD_PRELOAD": shim, "VOLATILE": str(folder), "DURABLE": str(self.image)}

    def settle(self) -> None:
        """All that is in the folder now counts as synced. Call it before each start."""
        shutil.rmtree(self.image, ignore_errors=True)
        self.image.mkdir()
        self.folder.mkdir(mode=0o700, exist_ok=True)
        for path in [self.folder, *self.folder.rglob("*")]:
            inode = path.stat().st_ino
            if path.is_dir():
                listing = "".join(f"{it.stat().st_ino} {it.name}\n" for it in path.iterdir())
                (self.image / f"d{inode}").write_text(listing)
            else:
                os.link(path, self.image / f"f{inode}")
                shutil.copyfile(path, self.image / f"c{inode}")

    def start(self) -> None:
        self.settle()
        self.node.start()

    def cut(self) -> None:
        """Of the notes in shared memory, it takes those about tokens."""
        need_own_namespaces()
        self.node.kill()
        for note in Path("/dev/shm").glob("ledgerpost-tokens-*"):
            note.unlink()
        self.lose(self.folder)

    def lose(self, folder: Path) -> None:
        listing = self.image / f"d{folder.stat().st_ino}"
        lines = listing.read_text().splitlines() if listing.exists() else []
        kept = {name: int(inode) for inode, name in (line.split(" ", 1) for line in lines) if name not in OURS}
        for path in list(folder.iterdir()):
            if path.name not in OURS and kept.get(path.name) != path.stat().st_ino:
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        for name, inode in kept.items():
            path, synced = folder / name, self.image / f"c{inode}"
            if path.is_dir():
                self.lose(path)
                continue
            if not path.exists():
                os.link(self.image / f"f{inode}", path)
            was, new = synced.read_bytes() if synced.exists() else b"", path.read_bytes()
            if was != new:
                path.write_bytes(torn(was, new) if self.tears and random.random() < 0.4 else was)


def torn(was: bytes, new: bytes) -> bytes:
    """Each sector as it was, or as it has been written."""
    was = was.ljust(len(new), b"\0")
    sectors = [(was[at : at + 512], new[at : at + 512]) for at in range(0, len(was), 512)]
    return b"".join(random.choice([old, written or old]).ljust(len(old), b"\0") for old, written in sectors)
