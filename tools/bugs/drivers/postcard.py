"""Postcard, the encoding of frames and exports."""

from collections.abc import Sequence


def num(*numbers: int) -> bytes:
    out = bytearray()
    for number in numbers:
        while number > 127:
            out.append(number & 127 | 128)
            number >>= 7
        out.append(number)
    return bytes(out)


def blob(data: bytes) -> bytes:
    return num(len(data)) + data


def seq(items: Sequence[bytes]) -> bytes:
    return num(len(items)) + b"".join(items)


def opt(item: bytes | None) -> bytes:
    return b"\0" if item is None else b"\1" + item


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    def take(self, count: int) -> bytes:
        self.at += count
        return self.data[self.at - count : self.at]

    def num(self) -> int:
        number = shift = 0
        while True:
            byte = self.take(1)[0]
            number, shift = number | (byte & 127) << shift, shift + 7
            if byte < 128:
                return number

    def blob(self) -> bytes:
        return self.take(self.num())
