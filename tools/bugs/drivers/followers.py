"""Readers of live messages, for the networks of `net.py`."""

import asyncio
import json

import aiohttp

from net import Node


class Follower:
    """One user's place in a topic. It keeps its texts and its cursor from one stream to the next."""

    def __init__(self, topic: str) -> None:
        self.topic = topic
        self.texts: list[str] = []
        self.cursor: str | None = None

    async def follow(self, node: Node) -> None:
        """Returns once it has a cursor."""
        self.stream = await node.net.http.get(
            f"{node.api}/v1/topics/{self.topic}/events",
            params={"after": self.cursor} if self.cursor else {},
            headers=node.auth,
            timeout=aiohttp.ClientTimeout(),
        )
        self.stream.raise_for_status()
        while not self.cursor:
            self.take(await self.stream.content.readline())
        self.reading = asyncio.create_task(self.read())

    async def read(self) -> None:
        try:
            async for line in self.stream.content:
                self.take(line)
        except aiohttp.ClientError:
            pass

    def take(self, line: bytes) -> None:
        field, _, value = line.decode().strip().partition(": ")
        if field == "id":
            self.cursor = value
        elif field == "data":
            self.texts.append(json.loads(value)["text"])

    def leave(self) -> None:
        self.reading.cancel()
        self.stream.close()
