"""BLAKE3, which Python lacks."""

import struct
from collections.abc import Sequence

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


def compress(chain: Sequence[int], block: bytes, counter: int, flags: int) -> Sequence[int]:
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
        m = tuple(m[n] for n in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8))
    return [v[n] ^ v[n + 8] for n in range(8)]


def blake3(data: bytes, key: bytes | None = None, flags: int = 0) -> bytes:
    words, flags = struct.unpack("<8I", key) if key else IV, flags or (16 if key else 0)

    def tree(data: bytes, counter: int, root: int) -> Sequence[int]:
        if len(data) > 1024:
            left = 1024 << ((len(data) - 1) // 1024).bit_length() - 1
            both = [*tree(data[:left], counter, 0), *tree(data[left:], counter + left // 1024, 0)]
            return compress(words, struct.pack("<16I", *both), 0, flags | 4 | root)
        chain: Sequence[int] = words
        for at in range(0, max(len(data), 1), 64):
            chain = compress(
                chain, data[at : at + 64], counter, flags | (at == 0) | (2 | root) * (at + 64 >= len(data))
            )
        return chain

    return struct.pack("<8I", *tree(data, 0, 8))


def derive_key(context: str, material: bytes) -> bytes:
    return blake3(material, blake3(context.encode(), flags=32), 64)
