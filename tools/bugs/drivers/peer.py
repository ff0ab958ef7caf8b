"""A small peer that speaks the link protocol to a node on loopback, as a stranger."""

import hashlib
import hmac
import os
import resource
import socket
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from .blake3 import blake3
from .node import Node
from .postcard import Reader, blob, num, opt, seq

CAPPED = {"preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_DATA, (3 << 30, 3 << 30))}
"""Options for nodes whose memory a peer might use up."""
FRAMES = [
    "Unknown",
    "Request",
    "Done",
    "Refused",
    "Subscribe",
    "Item",
    "Poll",
    "Want",
    "Crowded",
    "Ended",
    "Unsubscribe",
    "Receipts",
    "Silent",
    "Overhear",
    "Tip",
    "Enough",
    "Hello",
    "Place",
    "Overlay",
    "Ledger",
    "Gossip",
    "Replica",
    "Keeper",
    "Twin",
    "Clock",
    "Standstill",
]


def frame(kind: str, *fields: bytes) -> bytes:
    return blob(num(FRAMES.index(kind)) + b"".join(fields))


def network_id(node: Node) -> bytes:
    return bytes.fromhex((node.data / "network").read_text().strip())


class Peer:
    """Dials `node` with a new key, as any stranger can."""

    def __init__(self, node: Node, seed: bytes | None = None) -> None:
        seed, network = seed or os.urandom(32), network_id(node)
        self.key = Ed25519PrivateKey.from_private_bytes(seed)
        self.id, self.number = self.key.public_key().public_bytes_raw(), os.urandom(4)
        self.static, ephemeral = (
            X25519PrivateKey.from_private_bytes(hashlib.sha512(seed).digest()[:32]),
            X25519PrivateKey.generate(),
        )
        self.line = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.line.connect(("127.0.0.1", node.port))
        self.line.settimeout(2)
        self.hash = self.chain = b"Noise_XX_25519_AESGCM_SHA256".ljust(32, b"\0")
        public, cookie = ephemeral.public_key().public_bytes_raw(), None
        for part in (blob(b"ledgerpost") + num(0x4C500004) + network, public, b""):
            self.mix(part)
        while True:
            call = b"\xc0LP\x00\x04\x04" + self.number + b"\0" + network[:8] + b"\0" + opt(cookie) + blob(public)
            self.line.send(call.ljust(1232, b"\0"))
            answer = self.line.recv(65536)
            if answer[5] != 4:
                break
            cookie = answer[6:22]
        if answer[5] != 3:
            raise ConnectionRefusedError("the node is busy")
        noise = Reader(answer[7:]).blob()
        self.mix(noise[:32])
        static = self.crypt(self.exchange(ephemeral, noise[:32]).decrypt, 0, noise[32:80])
        cipher = self.exchange(ephemeral, static)
        self.host = self.crypt(cipher.decrypt, 0, noise[80:])[:32]
        finish = self.crypt(cipher.encrypt, 1, self.static.public_key().public_bytes_raw())
        finish += self.crypt(self.exchange(self.static, noise[:32]).encrypt, 0, self.id + bytes(16) + self.path())
        self.finish: bytes | None = finish
        self.secrets, self.closed = self.split(b""), False
        self.ciphers: dict[tuple[int, int], AESGCM] = {}
        self.stamp = self.sent = self.acked = self.below = self.newest = self.read = self.cost = self.freed = 0
        self.ahead: set[int] = set()
        self.parts: dict[int, dict[int, bytes]] = {}
        self.unacked: dict[int, bytes] = {}
        self.frames: list[tuple[str, bytes]] = []

    def path(self) -> bytes:
        """Its round trip, and the largest packet that came."""
        return num(0, 1_000_000, 1232)

    def mix(self, data: bytes) -> None:
        self.hash = hashlib.sha256(self.hash + data).digest()

    def split(self, material: bytes) -> tuple[bytes, bytes]:
        secret = hmac.digest(self.chain, material, "sha256")
        first = hmac.digest(secret, b"\1", "sha256")
        return first, hmac.digest(secret, first + b"\2", "sha256")

    def exchange(self, private: X25519PrivateKey, public: bytes) -> AESGCM:
        self.chain, key = self.split(private.exchange(X25519PublicKey.from_public_bytes(public)))
        return AESGCM(key)

    def crypt(self, way: Callable[[bytes, bytes, bytes], bytes], nonce: int, data: bytes) -> bytes:
        out = way(nonce.to_bytes(12, "big"), data, self.hash)
        self.mix(max(data, out, key=len))
        return out

    def cipher(self, side: int, stamp: int) -> AESGCM:
        epoch = side, stamp >> 25
        if epoch not in self.ciphers:
            self.ciphers[epoch] = AESGCM(blake3(epoch[1].to_bytes(8, "little"), self.secrets[side])[:16])
        return self.ciphers[epoch]

    def seal(self, contents: bytes) -> None:
        self.stamp += 1
        stamp = self.stamp.to_bytes(6, "little")
        head = b"\1" + self.number + (b"\1" + stamp + blob(self.finish) if self.finish else b"\0" + stamp)
        try:
            self.line.send(head + self.cipher(0, self.stamp).encrypt(self.stamp.to_bytes(12, "big"), contents, head))
        except ConnectionRefusedError:
            self.closed = True

    def ack(self) -> bytes:
        return opt(num(self.below, 0, self.newest, 0, self.read, self.sent, 0))

    def send(self, *frames: bytes, size: int = 1100) -> None:
        """One batch, within the window."""
        batch, name = b"".join(frames), self.sent
        self.cost += len(batch) + 256
        for at in range(0, len(batch), size):
            self.wait(lambda: self.cost - self.freed < 1 << 20 and (self.sent - self.acked) * size < 128 << 10)
            part = num(name, len(batch), at) if len(batch) > size else None
            self.unacked[self.sent] = seq([b"\0" + opt(part) + blob(batch[at : at + size])])
            self.sent += 1
            self.seal(self.ack() + opt(num(self.sent - 1, 0, 0) + self.unacked[self.sent - 1]))

    def wait(self, done: Callable[[], object], seconds: float = 5) -> bool:
        """Takes packets until `done`, and sends again what seems lost."""
        deadline = time.monotonic() + seconds
        while not done() and not self.closed and time.monotonic() < deadline:
            if not self.pump(0.05) and self.acked in self.unacked:
                self.seal(self.ack() + opt(num(self.acked, 3) + self.unacked[self.acked]))
        return bool(done())

    def pump(self, seconds: float = 0) -> int:
        """Takes the packets that have come, and puts their frames in `frames`."""
        count = segments = 0
        while True:
            self.line.settimeout(0 if count else seconds)
            try:
                packet = self.line.recv(65536)
            except OSError as error:
                self.closed |= isinstance(error, ConnectionRefusedError)
                break
            count += 1
            self.closed |= packet[5] == 2
            if packet[5] == 0:
                stamp, self.finish = int.from_bytes(packet[6:12], "little"), None
                self.newest = max(self.newest, stamp)
                segments += self.take(
                    Reader(self.cipher(1, stamp).decrypt(stamp.to_bytes(12, "big"), packet[12:], packet[:12]))
                )
        if segments:
            self.seal(self.ack() + opt(None))
        return count

    def take(self, it: Reader) -> bool:
        if it.num():
            below = it.num()
            for number in range(self.acked, below):
                self.unacked.pop(number, None)
            *_, freed, _, _ = [it.num() for _ in range(2 * it.num() + 5)]
            self.acked, self.freed = max(self.acked, below), max(self.freed, freed)
        if not it.num():
            return False
        number = it.num()
        if number < self.below or number in self.ahead:
            return True
        self.ahead.add(number)
        while self.below in self.ahead:
            self.ahead.remove(self.below)
            self.below += 1
        if it.num() in (0, 1, 4):
            it.num()
        for _ in range(it.num()):
            it.num()
            part, batch = [it.num() for _ in range(3 * it.num())], it.blob()
            if part:
                pieces = self.parts.setdefault(part[0], {})
                pieces[part[2]] = batch
                if sum(map(len, pieces.values())) < part[1]:
                    continue
                batch = b"".join(piece for _, piece in sorted(self.parts.pop(part[0]).items()))
            self.read += len(batch) + 256
            frames = Reader(batch)
            while frames.at < len(batch):
                body = frames.blob()
                self.frames.append((FRAMES[body[0]], body[1:]))
        return True

    def got(self, kind: str) -> list[bytes]:
        return [body for name, body in self.frames if name == kind]

    def greet(self) -> bool:
        """Says hello, with no address, and waits for the node's welcome."""
        clock = time.time_ns() // 1000
        self.send(
            frame(
                "Hello",
                opt(None),
                opt(None),
                num(0),
                opt(None),
                num(1, clock),
                opt(None),
                opt(None),
                num(0, 5, 0, 0),
            )
        )
        self.send(frame("Place", num(1, 0, 0, 0), seq([])))
        return self.wait(lambda: self.got("Place"))

    def close(self) -> None:
        if not self.closed:
            self.line.send(b"\1" + self.number + b"\2" + bytes(16))
        self.line.close()


def cap_uplink(node: Node, rate: str) -> None:
    """Starts it again with that setting."""
    node.stop()
    node.config.write_text(f'uplink = "{rate}"\n' + node.config.read_text())
    node.start()


def chat_during(node: Node, seconds: int, work: Callable[[], object], pages: bool = False) -> list[tuple[int, float]]:
    """Calls `work` again and again, while a user of `node` publishes four times a second. With `pages`, every second
    request is for a page. Returns each status and its time."""

    def request(number: int) -> tuple[int, float]:
        time.sleep(max(0, start + number / 4 - time.monotonic()))
        began = time.monotonic()
        topic = f"topic{number % 7}"
        code, _ = node.page(topic) if pages and number % 2 else node.publish(topic, "hello")
        return code, time.monotonic() - began

    start = time.monotonic()
    with ThreadPoolExecutor(4 * seconds) as pool:
        answers = pool.map(request, range(4 * seconds))
        while time.monotonic() < start + seconds:
            work()
        return list(answers)


def overhear_and_withdraw(topics: Sequence[bytes], is_direct: bool = False) -> list[bytes]:
    return [
        it
        for topic in topics
        for it in (frame("Overhear", topic, num(1), opt(None), num(is_direct, 0, 0)), frame("Enough", topic, num(1)))
    ]
