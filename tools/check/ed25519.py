"""Ed25519 verification as RFC 8032 defines it, so that the check relies on none of the nodes' libraries."""

import hashlib
from functools import cache

P = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
BASE = (4 * pow(5, -1, P) % P).to_bytes(32, "little")

Point = tuple[int, int, int, int]
"""Extended coordinates: x/z, y/z, and t/z for their product."""


def add(p: Point, q: Point) -> Point:
    a, b = (p[1] - p[0]) * (q[1] - q[0]) % P, (p[1] + p[0]) * (q[1] + q[0]) % P
    c, d = 2 * D * p[3] * q[3] % P, 2 * p[2] * q[2] % P
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % P, g * h % P, f * g % P, e * h % P


def decode(data: bytes) -> Point:
    sign, y = divmod(int.from_bytes(data, "little"), 2**255)
    square = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    x = pow(square, (P + 3) // 8, P)
    if x * x % P != square:
        x = x * pow(2, (P - 1) // 4, P) % P
    if y >= P or x * x % P != square or (sign and not x):
        raise ValueError("not a point of the curve")
    x = x if x % 2 == sign else P - x
    return x, y, 1, x * y % P


@cache
def doublings(point: bytes) -> list[Point]:
    table = [decode(point)]
    while len(table) < ORDER.bit_length():
        table.append(add(table[-1], table[-1]))
    return table


def multiply(scalar: int, point: bytes) -> Point:
    total = (0, 1, 1, 0)
    for bit, doubling in enumerate(doublings(point)):
        if scalar >> bit & 1:
            total = add(total, doubling)
    return total


@cache
def verify(key: bytes, data: bytes, signature: bytes) -> bool:
    s = int.from_bytes(signature[32:], "little")
    if len(key) != 32 or len(signature) != 64 or s >= ORDER:
        return False
    challenge = int.from_bytes(hashlib.sha512(signature[:32] + key + data).digest(), "little") % ORDER
    try:
        left, right = multiply(s, BASE), add(decode(signature[:32]), multiply(challenge, key))
    except ValueError:
        return False
    return all((left[axis] * right[2] - right[axis] * left[2]) % P == 0 for axis in (0, 1))
