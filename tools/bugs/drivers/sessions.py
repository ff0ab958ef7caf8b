"""For cases that make hundreds of calls at once, and so use asyncio."""

import asyncio
import json
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import TypeVar

import aiohttp

from .api import Answer, Json, topic_path
from .network import Network, Setting, free_address
from .node import Node
from .programs import BINARY
from .steps import assume

T = TypeVar("T")


def together(calls: Iterable[Awaitable[T]]) -> asyncio.Future[list[T]]:
    return asyncio.gather(*calls)


def authorization(token: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {token}"}


class Session:
    """Calls of the nodes' admins, on connections that are kept."""

    def __init__(self, http: aiohttp.ClientSession) -> None:
        self.http = http

    async def call(
        self,
        node: Node,
        method: str,
        path: str,
        body: str | bytes | None = None,
        headers: Mapping[str, str] | None = None,
        timeout: float = 20,
        query: Json | None = None,
    ) -> Answer:
        """Status 0 is a connection that failed, and -1 no answer in time."""
        headers, limit = {**authorization(node.bearer()), **(headers or {})}, aiohttp.ClientTimeout(total=timeout)
        try:
            async with self.http.request(
                method, node.api + path, data=body, params=query, headers=headers, timeout=limit
            ) as reply:
                text = await reply.read()
                return reply.status, json.loads(text) if text else {}
        except TimeoutError:
            return -1, {}
        except (aiohttp.ClientError, OSError) as error:
            return 0, {"message": type(error).__name__}

    async def publish(self, node: Node, topic: str, text: str, key: str | None = None) -> Answer:
        headers = {"Idempotency-Key": key} if key else None
        return await self.call(node, "POST", topic_path(topic, "messages"), text.encode(), headers)

    async def page(self, node: Node, topic: str, **query: object) -> Answer:
        return await self.call(node, "GET", topic_path(topic, "messages"), query=query)

    async def peers(self, node: Node) -> dict[str, Json]:
        return {it["id"]: it for it in (await self.call(node, "GET", "/v1/peers"))[1].get("peers", [])}

    async def ready(self, node: Node, seconds: float = 60) -> bool:
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            if (await self.call(node, "GET", "/v1/health", timeout=3))[0] == 200:
                return True
            await asyncio.sleep(0.1)
        return False


@asynccontextmanager
async def session(
    stores: int,
    relays: int,
    settings: Sequence[Setting] = (),
    program: Path = BINARY,
    prepare: Callable[[Network], object] = lambda _: None,
) -> AsyncIterator[tuple[Network, Session]]:
    """A ready network, the stores first. All its nodes are set up, and `prepare`d, before the first starts."""
    addresses = [free_address() for _ in range(stores + relays)]
    seeds = addresses[:3] + addresses[stores:][:2]
    with Network(*settings, seeds=seeds, program=program, options={"restore_signals": False}) as net:
        for number, address in enumerate(addresses):
            net.add("20GB" if number < stores else None, address=address)
        prepare(net)
        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=4),
            timeout=aiohttp.ClientTimeout(total=None),
            read_bufsize=2**20,
        ) as http:
            for number, node in enumerate(net.nodes):
                node.start()
                await asyncio.sleep(0.4 if number < stores else 0)
            calls = Session(http)
            assume(all(await together(calls.ready(it, 90) for it in net.nodes)), "the network did not start")
            yield net, calls


class Follower:
    """One user's place in a topic. It keeps its texts and its cursor from one stream to the next."""

    def __init__(self, calls: Session, topic: str) -> None:
        self.http, self.topic = calls.http, topic
        self.texts: list[str] = []
        self.cursor = ""

    async def follow(self, node: Node) -> None:
        """Returns once it has a cursor."""
        self.stream = await self.http.get(
            node.api + topic_path(self.topic, "events"),
            params={"after": self.cursor} if self.cursor else {},
            headers=authorization(node.token),
            timeout=aiohttp.ClientTimeout(),
        )
        self.stream.raise_for_status()
        while not self.cursor:
            self.take(await self.stream.content.readline())
        self.reading = asyncio.create_task(self.read())

    async def read(self) -> None:
        with suppress(aiohttp.ClientError):
            async for line in self.stream.content:
                self.take(line)

    def take(self, line: bytes) -> None:
        field, _, value = line.decode().strip().partition(": ")
        if field == "id":
            self.cursor = value
        elif field == "data":
            self.texts.append(json.loads(value)["text"])

    def leave(self) -> None:
        self.reading.cancel()
        self.stream.close()
