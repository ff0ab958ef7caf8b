"""Runs nodes behind home routers: `python3 -m tools.check.homes BINARY [CASE...]`. It needs `unshare`, `ip`, `tc` and `nft`."""

import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from .cases.stage import call, fill, holes, until
from .routers import PORT, Host, Internet, Router

STORE = "--store=1GB"
INSIDE = "LEDGERPOST_OWN_NAMESPACES"
UPLOAD = """import socket, sys
link = socket.create_connection((sys.argv[1], int(sys.argv[2])))
link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
link.sendall(bytes(50 << 20))"""


def status(host: Host) -> Any:
    return call(host.as_operator(), "/v1/status")[1] or {"not_ready": "down", "warning": None, "links": 0}


def within(seconds: float, what: str, holds: Callable[[], object]) -> None:
    began = time.time()
    if not until(seconds, holds):
        raise AssertionError(f"not within {seconds} s: {what}")
    print(f"{time.time() - began:5.1f} s  {what}")


def all_ready(net: Internet) -> None:
    within(45, "all are ready", lambda: not any(status(it)["not_ready"] for it in net.hosts))


def says(text: str | None, words: str) -> None:
    if words not in (text or ""):
        raise AssertionError(f"{text!r} lacks {words!r}")


def serves(writer: Host, reader: Host) -> None:
    for fault in holes([reader.node], fill(writer.node, 32, 1)):
        raise AssertionError(fault)


def add_server(net: Internet) -> None:
    site = net.site()
    net.host(site, STORE, f"--address={site.ip}:{PORT}").start()


def a_visitor_links_to_all(net: Internet) -> None:
    visitor = net.host(net.site()).start()
    within(15, "a new relay links to all stores", lambda: status(visitor)["links"] == 3)
    serves(visitor, net.first)


def a_store_finds_its_address_and_follows_it(net: Internet) -> None:
    add_server(net)
    router = net.router(random_ports=True)
    home = net.host(net.site(router), STORE).start()
    within(20, "it names its closed port", lambda: f"{router.ip}:{PORT}; forward" in status(home)["not_ready"])
    says(home.doctor("address"), "fail: others cannot reach")
    router.forward(home)
    says(home.doctor("address"), f"ok: {router.ip}:{PORT} is open")
    all_ready(net)
    serves(home, net.first)
    router.reconnect()
    within(60, "it follows", lambda: status(home)["address"]["given_out"] == [f"{router.ip}:{PORT}"])
    a_visitor_links_to_all(net)


def forwarded_store(net: Internet) -> tuple[Router, Host]:
    """The third store is at home, behind a router that forwards its port."""
    add_server(net)
    router = net.router()
    home = net.host(net.site(router), STORE, f"--address={router.ip}:{PORT}")
    router.forward(home)
    home.start()
    all_ready(net)
    return router, home


def doctor_sees_a_closed_port_that_open_links_still_pass(net: Internet) -> None:
    router, home = forwarded_store(net)
    a_visitor_links_to_all(net)
    says(home.doctor("address"), "ok:")
    router.forward_nothing()
    says(home.doctor("address"), "open or forward that UDP port")
    says(status(home)["warning"], "open or forward that UDP port")


def a_changed_address_is_named_until_its_name_follows(net: Internet) -> None:
    add_server(net)
    router = net.router()
    net.point("home.test", router.ip)
    home = net.host(net.site(router), STORE, f"--address=home.test:{PORT}")
    router.forward(home)
    home.start()
    all_ready(net)
    router.reconnect()
    within(60, "health names the new one", lambda: f"they see it at {router.ip}" in (status(home)["warning"] or ""))
    net.point("home.test", router.ip)
    within(60, "it follows", lambda: status(home)["address"]["reachable"])
    a_visitor_links_to_all(net)


def a_bootstrap_name_is_looked_up_again(net: Internet) -> None:
    add_server(net)
    net.host(net.site(), STORE).start()
    all_ready(net)
    net.point("way-in.test", net.site().ip)
    relay = net.host(net.site(), f"--bootstrap=way-in.test:{PORT}").start()
    within(10, "it finds nobody", lambda: "check the bootstrap address" in status(relay)["not_ready"])
    net.point("way-in.test", net.first.site.ip)
    all_ready(net)


def a_relay_in_the_home_of_one_of_three_stores_is_ready(net: Internet) -> None:
    router, _ = forwarded_store(net)
    laptop = net.host(net.site(router)).start()
    all_ready(net)
    serves(laptop, laptop)


def two_stores_behind_one_router_come_back_from_a_power_cut(net: Internet) -> None:
    add_server(net)
    router = net.router()
    homes = []
    for port, flags in ((PORT, []), (PORT + 1, [f"--address={router.ip}:{PORT + 1}"])):
        homes.append(net.host(net.site(router), STORE, *flags, operator="home", port=port))
        router.forward(homes[-1])
        homes[-1].start()
        all_ready(net)
    within(20, "the two link", lambda: all(status(it)["links"] == 3 for it in homes))
    sent = fill(net.first.node, 32, 2)
    for step in (Host.cut_power, Host.start):
        for home in homes:
            step(home)
    all_ready(net)
    for fault in holes([net.first.node], sent):
        raise AssertionError(fault)
    serves(net.first, homes[0])


def two_of_three_stores_follow_their_one_router(net: Internet) -> None:
    router = net.router()
    homes = [net.host(net.site(router), STORE, port=port) for port in (PORT, PORT + 1)]
    for home in homes:
        router.forward(home)
        home.start()
    all_ready(net)
    router.reconnect()
    within(
        60,
        "both follow",
        lambda: all(status(it)["address"]["given_out"][0] == f"{router.ip}:{it.port}" for it in homes),
    )
    a_visitor_links_to_all(net)


def a_store_is_reached_over_ipv6_where_ipv4_is_cut(net: Internet) -> None:
    add_server(net)
    site, other = net.site(), net.site()
    net.host(site, STORE, f"--address={site.ip}:{PORT}", f"--address=[{site.add_ipv6()}]:{PORT}").start()
    all_ready(net)
    other.add_ipv6()
    other.nft(f"table ip cut {{ chain out {{ type filter hook output priority 0; ip daddr {site.ip} drop; }}; }}")
    relay = net.host(other, f"--listen=[::]:{PORT}").start()
    within(15, "a relay links to all stores", lambda: status(relay)["links"] == 3)
    serves(relay, net.first)


def two_stores_that_cannot_reach_each_other_catch_up_through_the_third(net: Internet) -> None:
    add_server(net)
    site = net.site()
    rule = f"ip saddr {net.first.site.ip} drop"
    site.nft(f"table ip cut {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}")
    way_in = f"--bootstrap={net.hosts[1].site.ip}:{PORT}"
    apart = [net.first, net.host(site, STORE, f"--address={site.ip}:{PORT}", way_in).start()]
    all_ready(net)
    sent = fill(net.hosts[1].node, 32, 8, bytes(8000))
    for host in apart:
        host.cut_power()
    shutil.rmtree(apart[1].home / "data")
    for host in apart:
        host.start()
    all_ready(net)
    for fault in holes([it.node for it in net.hosts], sent):
        raise AssertionError(fault)

    def logged(words: str) -> int:
        return sum((it.home / "node.log").read_text().count(words) for it in apart)

    tunnels = logged("through another")
    net.hosts[1].cut_power()
    net.hosts[1].start()
    within(30, "a new tunnel follows its carrier's restart", lambda: logged("through another") > tunnels)
    all_ready(net)
    serves(*apart)
    # A dial from before the tunnel would find the direct way by itself.
    time.sleep(4)
    site.nft("delete table ip cut")
    within(20, "they go direct", lambda: logged("directly again"))
    serves(*apart)


def two_stores_that_move_together_follow_though_a_tunnel_joins_them(net: Internet) -> None:
    routers = [net.router(), net.router()]
    homes = [net.host(net.site(it), STORE) for it in routers]
    for router, home in zip(routers, homes, strict=True):
        router.forward(home)
        home.start()
    all_ready(net)
    # Until they have their tunnel, one home is closed to all but the server.
    rule = f"iifname eth0 ip saddr != {net.first.site.ip} drop"
    routers[0].nft(f"table ip cut {{ chain on {{ type filter hook forward priority 0; {rule}; }}; }}")
    for router in routers:
        router.reconnect()
    logs = [it.home / "node.log" for it in homes]
    within(45, "they have a tunnel", lambda: any("through another" in it.read_text() for it in logs))
    routers[0].nft("delete table ip cut")
    wanted = [[f"{it.ip}:{PORT}"] for it in routers]
    within(60, "both follow", lambda: [status(it)["address"]["given_out"] for it in homes] == wanted)


def drain(server: socket.socket) -> None:
    with server.accept()[0] as link:
        while link.recv(1 << 16):
            pass


def a_little_chat_is_served_while_another_device_fills_the_uplink(net: Internet) -> None:
    add_server(net)
    add_server(net)
    router = net.router()
    home = net.host(net.site(router)).start()
    router.narrow()
    all_ready(net)
    paths = [f"/v1/topics/t{it}/messages" for it in range(4)]
    with socket.create_server((router.gateway, PORT)) as server, ThreadPoolExecutor(9) as pool:
        pool.submit(drain, server)
        upload = subprocess.Popen([*net.site(router).enter, sys.executable, "-c", UPLOAD, router.gateway, str(PORT)])
        answers, slowest = [], 0.0
        for _ in range(4):
            time.sleep(3)
            began = time.time()
            asked = [pool.submit(call, home.node, path, body) for path in paths for body in (b"hello", None)]
            answers += [it.result() for it in asked]
            slowest = max(slowest, time.time() - began)
        upload.kill()
    if refused := [answer.reason for answer, body in answers if not body]:
        raise AssertionError(f"{len(refused)} of {len(answers)} were refused: {refused[0]}")
    if slowest < 0.3:
        raise AssertionError("the upload made no queue")


CASES = {
    case.__name__: case
    for case in (
        a_store_finds_its_address_and_follows_it,
        doctor_sees_a_closed_port_that_open_links_still_pass,
        a_changed_address_is_named_until_its_name_follows,
        a_bootstrap_name_is_looked_up_again,
        a_relay_in_the_home_of_one_of_three_stores_is_ready,
        two_stores_behind_one_router_come_back_from_a_power_cut,
        two_of_three_stores_follow_their_one_router,
        a_store_is_reached_over_ipv6_where_ipv4_is_cut,
        two_stores_that_cannot_reach_each_other_catch_up_through_the_third,
        two_stores_that_move_together_follow_though_a_tunnel_joins_them,
        a_little_chat_is_served_while_another_device_fills_the_uplink,
    )
}


def passes(binary: Path, name: str) -> bool:
    folder = tempfile.mkdtemp(prefix="homes-")
    # The nodes end with the first process of their namespace.
    own = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", *["--map-root-user"] * (os.getuid() != 0)]
    command = [*own, sys.executable, "-u", "-m", "tools.check.homes", str(binary), name]
    env = {**os.environ, INSIDE: folder}
    done = subprocess.run(command, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    print(f"FAILED {name}; see {folder}" if done.returncode else f"ok {name}", done.stdout, sep="\n", flush=True)
    if not done.returncode:
        shutil.rmtree(folder)
    return not done.returncode


def main() -> int:
    binary, names = Path(sys.argv[1]).resolve(), sys.argv[2:] or list(CASES)
    if INSIDE in os.environ:
        CASES[names[0]](Internet(binary, Path(os.environ[INSIDE])))
        return 0
    with ThreadPoolExecutor(len(names)) as pool:
        return not all(list(pool.map(lambda name: passes(binary, name), names)))


if __name__ == "__main__":
    sys.exit(main())
