"""Hosts and home routers with real NAT, as network namespaces with no way out.

The caller must be in network and mount namespaces of its own, which are the internet between them.
"""

import json
import shutil
import socket
import struct
import subprocess
import sys
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from .record import Node

PORT = 7701


def sh(command: str, within: list[str] | None = None) -> None:
    subprocess.run([*(within or []), "sh", "-ec", command], check=True)


class Site:
    """A machine with a line to the internet, or to a router."""

    def __init__(self, number: int, router: "Router | None" = None) -> None:
        self.number, self.name, self.line = number, f"site{number}", f"line{number}"
        self.enter = ["ip", "netns", "exec", self.name]
        sh(f"ip netns add {self.name}; ip link add name {self.line} type veth peer name eth0 netns {self.name}")
        if router:
            sh(f"ip link set {self.line} netns {router.name}")
            sh(f"ip link set {self.line} master lan up", router.enter)
            self.ip, self.gateway = f"192.168.1.{number + 1}", "192.168.1.1"
        else:
            self.ip, self.gateway = f"198.18.{number}.2", f"198.18.{number}.1"
            sh(f"ip address add {self.gateway}/24 dev {self.line}; ip link set {self.line} up")
        sh("ip link set lo up; ip link set eth0 gso_max_segs 1 up", self.enter)
        self.renumber(self.ip)

    def renumber(self, ip: str) -> None:
        self.ip = ip
        sh(f"ip -4 address flush dev eth0; ip address add {ip}/24 dev eth0", self.enter)
        sh(f"ip route add default via {self.gateway}", self.enter)

    def add_ipv6(self) -> str:
        prefix = f"2001:db8:{self.number}:"
        sh(f"ip address add {prefix}:1/64 dev {self.line} nodad; echo 1 > /proc/sys/net/ipv6/conf/all/forwarding")
        sh(f"ip address add {prefix}:2/64 dev eth0 nodad; ip route add default via {prefix}:1", self.enter)
        return f"{prefix}:2"

    def nft(self, rules: str) -> None:
        subprocess.run([*self.enter, "nft", "-f", "-"], input=rules, text=True, check=True)


class Router(Site):
    """It does not turn packets back to its own outside address."""

    def __init__(self, number: int, random_ports: bool) -> None:
        super().__init__(number)
        sh("ip link add lan type bridge; ip address add 192.168.1.1/24 dev lan; ip link set lan up", self.enter)
        sh("echo 1 > /proc/sys/net/ipv4/ip_forward", self.enter)
        self.nft(f"""table ip home {{
            chain outward {{ type nat hook postrouting priority 100; oifname eth0 masquerade {"random" * random_ports}; }}
            chain inward {{ type nat hook prerouting priority -100; }}
            chain own {{ type filter hook input priority 0; meta l4proto udp drop; }}
        }}""")

    def forward(self, host: "Host") -> None:
        self.nft(f"add rule ip home inward iifname eth0 udp dport {host.port} dnat to {host.site.ip}")

    def forward_nothing(self) -> None:
        self.nft("flush chain ip home inward")

    def narrow(self) -> None:
        """Sends 5 Mbit/s, and queues up to a second of that."""
        sh("tc qdisc add dev eth0 root tbf rate 5mbit burst 5k latency 1s", self.enter)

    def reconnect(self) -> None:
        """Takes another outside address, and forgets every mapping."""
        self.renumber(self.ip + "7")
        sh(f"ip neighbour flush dev {self.line}")
        subprocess.run([*self.enter, sys.executable, "-m", __name__], check=True)


class Host:
    def __init__(self, internet: "Internet", site: Site, port: int, flags: list[str]) -> None:
        self.internet, self.site, self.port, number = internet, site, port, site.number
        self.home, self.memory = internet.folder / site.name, f"/dev/shm/{site.name}"
        self.process: subprocess.Popen[bytes] | None = None
        # The API has a line of its own, which no router is in the way of.
        sh(f"ip link add name api{number} type veth peer name api netns {site.name}")
        sh(f"ip address add 10.200.{number}.1/30 dev api{number}; ip link set api{number} up")
        sh(f"ip address add 10.200.{number}.2/30 dev api; ip link set api up", site.enter)
        said = internet.run("join", *flags, f"--config={self.home}/node.toml", f"--api=10.200.{number}.2:7700")
        token = (self.home / "admin.token").read_text().strip()
        self.node = Node(site.name, said.split()[3], [], f"http://10.200.{number}.2:7700", token)

    def as_operator(self) -> Node:
        """With the token as commands show it, which also works while the node cannot read its users."""
        with suppress(OSError):
            return replace(self.node, token=self.node.token + (self.home / "data/admin.pass").read_text())
        return self.node

    def command(self, *args: str) -> list[str]:
        memory = f'mkdir -p {self.memory}; mount --bind {self.memory} /dev/shm; exec "$@"'
        program = [str(self.internet.binary), *args, f"--config={self.home}/node.toml"]
        return [*self.site.enter, "sh", "-ec", memory, "sh", *program]

    def start(self) -> "Host":
        with open(self.home / "node.log", "ab") as log:
            self.process = subprocess.Popen(self.command("node"), stderr=log)
        return self

    def cut_power(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
        shutil.rmtree(self.memory, ignore_errors=True)

    def doctor(self, check: str) -> str:
        """The verdict of one check, and its detail."""
        said = subprocess.run(self.command("doctor", "--json"), capture_output=True, check=False).stdout
        return next(f"{it['verdict']}: {it['detail']}" for it in json.loads(said)["checks"] if it["check"] == check)


class Internet:
    """A founded network, whose first store is at `first.test`."""

    def __init__(self, binary: Path, folder: Path) -> None:
        self.binary, self.folder, self.sites = binary, folder, 0
        self.hosts: list[Host] = []
        self.names = {"localhost": "127.0.0.1"}
        (folder / "hosts").touch()
        (folder / "nsswitch.conf").write_text("hosts: files\n")
        sh("ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward")
        sh("mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs /dev/shm")
        sh(f"mount --bind {folder}/hosts /etc/hosts; mount --bind {folder}/nsswitch.conf /etc/nsswitch.conf")
        site = self.site()
        self.point("first.test", site.ip)
        self.run("found", "harbor", f"--bootstrap=first.test:{PORT}")
        self.first = self.host(site, "--store=1GB", f"--address=first.test:{PORT}", operator="founder").start()

    def run(self, *args: str) -> str:
        return subprocess.check_output([self.binary, *args], cwd=self.folder, text=True)

    def point(self, name: str, ip: str) -> None:
        self.names[name] = ip
        (self.folder / "hosts").write_text("".join(f"{ip} {name}\n" for name, ip in self.names.items()))

    def site(self, router: Router | None = None) -> Site:
        self.sites += 1
        return Site(self.sites, router)

    def router(self, random_ports: bool = False) -> Router:
        self.sites += 1
        return Router(self.sites, random_ports)

    def host(self, site: Site, *flags: str, operator: str | None = None, port: int = PORT) -> Host:
        operator = operator or site.name
        if not (self.folder / f"{operator}.json").exists():
            self.run("invite", operator, "--from=founder.json", f"--bootstrap=first.test:{PORT}")
        listen = [f"--listen=0.0.0.0:{port}"] * (port != PORT)
        self.hosts.append(Host(self, site, port, [f"{operator}.json", *flags, *listen]))
        return self.hosts[-1]


def forget_mappings() -> None:
    """Asks the kernel, over netlink, to empty its table of tracked connections."""
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 12) as link:
        link.send(struct.pack("IHHII4x", 20, 0x102, 5, 1, 0))
        if link.recv(99)[16:20] != bytes(4):
            raise OSError("the mappings were not flushed")


if __name__ == "__main__":
    forget_mappings()
