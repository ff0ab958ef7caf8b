"""A small peer that speaks the link protocol to a node on loopback, and the parts of a cursor's text.

Importing it makes every node start under a cap on memory, and keep its log beside its configuration.
"""

import base64
import hashlib
import hmac
import json
import os
import resource
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from harness import Node, binary

MAX = (1 << 64) - 1
MEMORY_CAP = 3 << 30


def start_capped(node):
    node.log = Path(node.config).with_name("log")
    with node.log.open("ab") as log:
        node.child = subprocess.Popen(
            [binary(), "node", "--config", node.config],
            stdout=log,
            stderr=log,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_DATA, (MEMORY_CAP,) * 2),
        )
    node.pid = node.child.pid


Node.start = start_capped


def last_words(node):
    """Where and why it panicked."""
    lines = node.log.read_text(errors="replace").splitlines()
    at = [n for n, line in enumerate(lines) if "panicked" in line or "memory allocation" in line]
    return " ".join(lines[at[-1] : at[-1] + 2]).split("panicked at ")[-1] if at else ""


def network_id(node):
    return bytes.fromhex((Path(node.data) / "network").read_text().strip())


# BLAKE3, which Python lacks.
IV = (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19)
MIXES = (
    (0, 4, 8, 12),
    (1, 5, 9, 13),
    (2, 6, 10, 14),
    (3, 7, 11, 15),
    (0, 5, 10, 15),
    (1, 6, 11, 12),
    (2, 7, 8, 13),
    (3, 4, 9, 14),
)


def compress(chain, block, counter, flags):
    v, m = [*chain, *IV[:4], counter, 0, len(block), flags], struct.unpack("<16I", block.ljust(64, b"\0"))
    for _ in range(7):
        for n, (a, b, c, d) in enumerate(MIXES):
            for word, first, second in ((m[2 * n], 16, 12), (m[2 * n + 1], 8, 7)):
                v[a] = v[a] + v[b] + word & 0xFFFFFFFF
                x = v[d] ^ v[a]
                v[d] = (x >> first | x << 32 - first) & 0xFFFFFFFF
                v[c] = v[c] + v[d] & 0xFFFFFFFF
                x = v[b] ^ v[c]
                v[b] = (x >> second | x << 32 - second) & 0xFFFFFFFF
        m = [m[n] for n in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
    return [v[n] ^ v[n + 8] for n in range(8)]


def blake3(data, key=None, flags=None):
    words, flags = struct.unpack("<8I", key) if key else IV, flags or (16 if key else 0)

    def tree(data, counter, root):
        if len(data) > 1024:
            left = 1024 << ((len(data) - 1) // 1024).bit_length() - 1
            both = tree(data[:left], counter, 0) + tree(data[left:], counter + left // 1024, 0)
            return compress(words, struct.pack("<16I", *both), 0, flags | 4 | root)
        chain = words
        for at in range(0, max(len(data), 1), 64):
            chain = compress(
                chain, data[at : at + 64], counter, flags | (at == 0) | (2 | root) * (at + 64 >= len(data))
            )
        return chain

    return struct.pack("<8I", *tree(data, 0, 8))


def derive_key(context, material):
    return blake3(material, blake3(context.encode(), flags=32), 64)


def short_hash(data):
    return hashlib.sha256(data).digest()[:16]


def topic_id(network, name):
    return short_hash(derive_key("ledgerpost 2 topic key", network + name.encode()))


# Postcard.
def num(*numbers):
    out = bytearray()
    for number in numbers:
        while number > 127:
            out.append(number & 127 | 128)
            number >>= 7
        out.append(number)
    return bytes(out)


def blob(data):
    return num(len(data)) + data


def seq(items):
    return num(len(items)) + b"".join(items)


def opt(item):
    return b"\0" if item is None else b"\1" + item


def frame(kind, *fields):
    return blob(num(FRAMES.index(kind)) + b"".join(fields))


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


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def take(self, count):
        self.at += count
        return self.data[self.at - count : self.at]

    def num(self):
        number = shift = 0
        while True:
            byte = self.take(1)[0]
            number, shift = number | (byte & 127) << shift, shift + 7
            if byte < 128:
                return number

    def blob(self):
        return self.take(self.num())


def checked(topic, body):
    """A part of a cursor's text. Its sum has no secret."""
    return base64.urlsafe_b64encode(body + blake3(topic + body)[:6]).decode().rstrip("=")


class Peer:
    """Dials `node` with a new key, as any stranger can."""

    def __init__(self, node, seed=None):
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
        self.finish = self.crypt(cipher.encrypt, 1, self.static.public_key().public_bytes_raw())
        self.finish += self.crypt(self.exchange(self.static, noise[:32]).encrypt, 0, self.id + bytes(16) + self.path())
        self.secrets, self.ciphers = self.split(b""), {}
        self.stamp = self.sent = self.acked = self.below = self.newest = self.read = self.cost = self.freed = 0
        self.ahead, self.parts, self.unacked, self.frames, self.closed = set(), {}, {}, [], False

    def path(self):
        """Its round trip, and the largest packet that came."""
        return num(0, 1_000_000, 1232)

    def mix(self, data):
        self.hash = hashlib.sha256(self.hash + data).digest()

    def split(self, material):
        secret = hmac.digest(self.chain, material, "sha256")
        first = hmac.digest(secret, b"\1", "sha256")
        return first, hmac.digest(secret, first + b"\2", "sha256")

    def exchange(self, private, public):
        self.chain, key = self.split(private.exchange(X25519PublicKey.from_public_bytes(public)))
        return AESGCM(key)

    def crypt(self, way, nonce, data):
        out = way(nonce.to_bytes(12, "big"), data, self.hash)
        self.mix(max(data, out, key=len))
        return out

    def cipher(self, side, stamp):
        epoch = side, stamp >> 25
        if epoch not in self.ciphers:
            self.ciphers[epoch] = AESGCM(blake3(epoch[1].to_bytes(8, "little"), self.secrets[side])[:16])
        return self.ciphers[epoch]

    def seal(self, contents):
        self.stamp += 1
        stamp = self.stamp.to_bytes(6, "little")
        head = b"\1" + self.number + (b"\1" + stamp + blob(self.finish) if self.finish else b"\0" + stamp)
        try:
            self.line.send(head + self.cipher(0, self.stamp).encrypt(self.stamp.to_bytes(12, "big"), contents, head))
        except ConnectionRefusedError:
            self.closed = True

    def ack(self):
        return opt(num(self.below, 0, self.newest, 0, self.read, self.sent, 0))

    def send(self, *frames, size=1100):
        """One batch, within the window."""
        batch, name = b"".join(frames), self.sent
        self.cost += len(batch) + 256
        for at in range(0, len(batch), size):
            self.wait(lambda: self.cost - self.freed < 1 << 20 and (self.sent - self.acked) * size < 128 << 10)
            part = num(name, len(batch), at) if len(batch) > size else None
            self.unacked[self.sent] = seq([b"\0" + opt(part) + blob(batch[at : at + size])])
            self.sent += 1
            self.seal(self.ack() + opt(num(self.sent - 1, 0, 0) + self.unacked[self.sent - 1]))

    def wait(self, done, seconds=5):
        """Takes packets until `done`, and sends again what seems lost."""
        deadline = time.monotonic() + seconds
        while not done() and not self.closed and time.monotonic() < deadline:
            if not self.pump(0.05) and self.acked in self.unacked:
                self.seal(self.ack() + opt(num(self.acked, 3) + self.unacked[self.acked]))
        return done()

    def pump(self, seconds=0):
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

    def take(self, it):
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

    def got(self, kind):
        return [body for name, body in self.frames if name == kind]

    def greet(self, credential=None, directory=1, clock=None, checkpoint=None):
        """Says hello, with no address, and waits for the node's welcome."""
        clock = time.time_ns() // 1000 if clock is None else clock
        self.send(
            frame(
                "Hello",
                opt(credential),
                opt(None),
                num(0),
                opt(None),
                num(directory, clock),
                opt(checkpoint),
                opt(None),
                num(0, 3, 0, 0),
            )
        )
        self.send(frame("Place", num(1, 0, 0, 0), seq([])))
        return bool(self.wait(lambda: self.got("Place")))

    def close(self):
        if not self.closed:
            self.line.send(b"\1" + self.number + b"\2" + bytes(16))
        self.line.close()


def member(net, operator):
    """The seed and the credential of a relay that `operator` has set up, and stopped."""
    node = net.add(operator)
    node.kill()
    home = Path(node.config).parent
    shown = json.loads((home / "credential.json").read_text())

    def link(it):
        ends = [it["grant"][serials][end] for serials in ("operators", "nodes") for end in ("start", "end")]
        return bytes.fromhex(it["grant"]["operator"]) + num(*ends) + bytes.fromhex(it["signature"])

    chain = bytes.fromhex(shown["chain"]["founder"]) + seq([link(it) for it in shown["chain"]["links"]])
    return bytes.fromhex((home / "node.key").read_text().strip()), num(shown["serial"]) + bytes.fromhex(
        shown["signature"]
    ) + chain


def shared_key(peer, other):
    y, prime = int.from_bytes(other, "little") & (1 << 255) - 1, (1 << 255) - 19
    point = ((1 + y) * pow(1 - y, -1, prime) % prime).to_bytes(32, "little")
    return derive_key("ledgerpost 1 shared key", peer.static.exchange(X25519PublicKey.from_public_bytes(point)))


def cap_uplink(node, rate):
    """Starts it again with that setting."""
    node.child.terminate()
    node.child.wait()
    config = Path(node.config)
    config.write_text(f'uplink = "{rate}"\n' + config.read_text())
    node.start()


def metric(node, name):
    with node.open("GET", "/metrics") as reply:
        return next(
            int(line.split()[1])
            for line in reply.read().decode().splitlines()
            if line.startswith(f"ledgerpost_{name} ")
        )


def chat_during(node, seconds, work, pages=False):
    """Calls `work` again and again, while a user of `node` publishes four times a second. With `pages`, every second
    request is for a page. Returns each status and its time."""

    def request(number):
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


def overhear_and_withdraw(topics, is_direct=False):
    return [
        it
        for topic in topics
        for it in (frame("Overhear", topic, num(1), opt(None), num(is_direct, 0, 0)), frame("Enough", topic, num(1)))
    ]
