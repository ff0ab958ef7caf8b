"""Each client goes on through the second sibling, whatever has become of the first.

Listeners of Python, TypeScript, Rust and the page run before the failure, and must get what comes after it. Then each
client that ran sends in a room, and each that begins only now makes a write that it could not repeat.

--dead, --hung: the first sibling is killed, or paused.
--proxy: it is killed behind a proxy, which then answers `502`.
--full: its disk is full.
--cut: it is cut off from the network together with one store.
--removed: it runs on after `sibling remove`.
--later: the second is added while the clients run, and the first is then killed.

siblings.md, "Writing a client", has the rule.

--control: nothing fails.
"""

import errno
import os
import signal
import subprocess
import sys
from collections.abc import Callable
from contextlib import ExitStack, suppress

from ..drivers.disks import SYNCS, WRITES, Disk
from ..drivers.failover import Shell, make_siblings
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person, User, shared_room
from ..drivers.programs import python_client
from ..drivers.proxies import FrontProxy
from ..drivers.steps import CONTROL, assume, background, collect, each, finish, need, say, within
from ..drivers.typescript import NODE, WEB, client_env

FAILURE = next(it for it in sys.argv[1:] if it != "--control").removeprefix("--")
PATIENCE = 40
# Each command that listens has a cache of its own.
NAMES = "topics", "rooms"
lp = python_client()

with Network() as net, ExitStack() as stack:
    neighbour, store, *_, second = net.start(5 if FAILURE == "cut" else 3, 1)
    disk = Disk(net)
    ready(first := net.launch("first", env=disk.env))
    proxy = FrontProxy(first.api)
    url = proxy.api if FAILURE == "proxy" else first.api
    if FAILURE != "later":
        make_siblings(first, second, urls=[url, second.api])
    ada, bob = Person(first, "ada"), Person(store, "bob")
    room, there = shared_room(bob, ada), User(second, token=ada.token)

    client, rooms = stack.enter_context(lp.Client(url, ada.token)), stack.enter_context(lp.Rooms(url, ada.token))
    shells = [Shell(ada, net.folder / name, url) for name in NAMES]
    command, env = [*NODE, "test/cases/every_client_moves_by_one_rule.ts", room], client_env(url, ada.token)
    web = subprocess.Popen(command, cwd=WEB, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    stack.enter_context(web)
    stack.callback(web.terminate)
    from_web: list[str] = []
    heard = {
        "tail": stack.enter_context(shells[0].running("tail", "news")),
        "room tail": stack.enter_context(shells[1].running("room", "tail")),
        "Python's subscribe": [],
        "Python's follow": [],
    }
    background(collect, from_web, web.stdout)
    background(collect, heard["Python's subscribe"], (it.text for it in client.subscribe("news")))
    background(collect, heard["Python's follow"], (it.text for news in rooms.follow() for it in news.messages))

    def lacking(text: str) -> list[str]:
        names = "TypeScript's subscribe", "TypeScript's follow", "the page"
        every = heard | {name: [it for it in from_web if it.startswith(name)] for name in names}
        return [name for name, lines in every.items() if not any(text in it for it in lines)]

    def announce(text: str) -> bool:
        return store.publish("news", text)[0] == 201 and bob.insist("send", room=room, text=text)[0] == 200

    def know_the_second() -> bool:
        cached = [any(second.api in it.read_text() for it in net.folder.glob(f"{name}/**/*.json")) for name in NAMES]
        told = [f"{name} knows {second.api}\n" in from_web for name in ("TypeScript", "the page")]
        return all([client.siblings, rooms.siblings, *cached, *told])

    def probe() -> int:
        try:
            return ada.call("GET", "/v1/siblings")[0]
        except OSError:
            return 0

    assume(within(90, lambda: announce("early") and not lacking("early"), step=1), f"{lacking('early')} did not begin")
    if FAILURE == "later":
        make_siblings(first, second)
    need(within(PATIENCE + 20, know_the_second), "1 or more clients have not moved: they never learnt of the second")
    assume(within(PATIENCE, lambda: there.insist("messages", room=room)[0] == 200), "the sibling lacks the room")

    if CONTROL:
        pass
    elif FAILURE == "hung":
        os.kill(first.pid, signal.SIGSTOP)
    elif FAILURE == "full":
        disk.fail(WRITES | SYNCS, first.home / "data", errno.ENOSPC)
        assume(ada.publish("news", "refused", key="k")[0] == 503, "the disk is not full")
    elif FAILURE == "cut":
        net.cut([first, neighbour])
    elif FAILURE == "removed":
        assume(second.cli("sibling", "remove", first.id).returncode == 0, "the removal failed")
    else:
        first.crash()
        proxy.cut(502)
    if not CONTROL and FAILURE != "hung":
        need(within(PATIENCE, lambda: probe() != 200), "1 or more clients have not moved: the first passes their probe")

    assume(within(PATIENCE, lambda: announce("afterwards"), step=1), "the network does not work")
    within(PATIENCE, lambda: not lacking("afterwards"))
    stuck = lacking("afterwards")

    def from_shell(*words: str) -> None:
        done = shells[0].run(*words)
        if done.returncode:
            raise RuntimeError(done.stderr.strip())

    def from_typescript() -> None:
        assert web.stdin
        print("write", file=web.stdin, flush=True)
        expected = {"from TypeScript", "from the page"}
        if not within(PATIENCE, lambda: "published\n" in from_web and expected <= set(bob.all_texts(room)), step=1):
            raise RuntimeError(from_web[-3:])

    writes: dict[str, Callable[[], object]] = {
        "Python's send": lambda: rooms.send(room, "from Python"),
        "Python's idle publisher": lambda: client.publish("other", "from Python"),
        "Python's first publish": lambda: lp.Client(url, ada.token, siblings=[second.api]).publish("other", "new"),
        "Python's first create": lambda: lp.Rooms(url, ada.token, siblings=[second.api]).create("Shed"),
        "publish": lambda: from_shell("publish", "other", "from Rust"),
        "room send": lambda: from_shell("room", "send", room, "from Rust"),
        "room create": lambda: from_shell("room", "create", "Barn"),
        "TypeScript's and the page's writes": from_typescript,
    }

    def fails(name: str) -> bool:
        try:
            writes[name]()
        except (lp.LedgerpostError, RuntimeError) as error:
            say(f"{name}: {error}")
            return True
        return False

    stuck += [name for name, failed in zip(writes, each(fails, writes), strict=True) if failed]
    for name in "room tail", "Python's follow":
        given = sum("early" in it for it in heard[name])
        stuck += [f"{name}, which repeats"] * (given > bob.all_texts(room).count("early"))
    if FAILURE == "dead":
        # The second's refusal is final too. The listeners would only add their complaints to the output.
        client.close()
        rooms.close()
        web.terminate()
        assume(second.cli("user", "revoke", "ada").returncode == 0, "the revocation failed")
        stuck += ["a revoked command"] * ("unauthorized" not in shells[0].run("room", "me").stderr)
        with suppress(lp.Unauthorized):
            lp.Rooms(url, ada.token, siblings=[second.api]).me()
            stuck += ["revoked Python"]
    finish(not stuck, f"{len(stuck)} or more clients have not moved: {', '.join(stuck)}")
