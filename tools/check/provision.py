"""Makes a folder for each of a list of hosts with the operator's own commands, and the list of nodes."""

import json
import re
import subprocess
from pathlib import Path

from .record import ADVERSARIES, STORE_BYTES, Node

ROLES = {"store": ["relay", "store"], "relay": ["relay"], **{kind: [kind] for kind in ADVERSARIES}}
FOUNDERS = 3


def provision(binary: Path, out: Path, hosts: list[tuple[str, str]], port: int, cells: int | None) -> None:
    """Node `nI` has the I-th (role, host), its own operator, port `port + 2I` for UDP and the API, and the next for IRC."""

    def run(*arguments: object) -> str:
        return subprocess.check_output([binary.resolve(), *map(str, arguments)], cwd=out, text=True)

    out.mkdir(parents=True)
    addresses = [f"{host}:{port + 2 * index}" for index, (_, host) in enumerate(hosts)]
    run("found", "check", "--founders", FOUNDERS, *(f"--bootstrap={address}" for address in addresses[:3]))
    nodes = []
    for index, (role, host) in enumerate(hosts):
        name, address = f"n{index}", addresses[index]
        home = out / name
        run("invite", name, "--from", f"founder-{index % FOUNDERS + 1}.json")
        api = address if host.startswith("127.") else f"0.0.0.0:{port + 2 * index}"
        store = ["--store", f"{STORE_BYTES // 10**9}GB"] if role == "store" else []
        said = run("join", f"{name}.json", f"--config={name}/node.toml", f"--address={address}", f"--api={api}", *store)
        [identity] = re.findall("[0-9a-f]{64}", said)
        config, irc = home / "node.toml", port + 2 * index + 1
        grid = f"cells = {cells}\n" if cells else ""
        config.write_text(f'{grid}{config.read_text()}\n[irc]\nlisten = "{api.rpartition(":")[0]}:{irc}"\n')
        # A taker runs the stock program.
        if role in ADVERSARIES and role != "taker":
            (home / "adversary.json").write_text(json.dumps(role))
        token = (home / "admin.token").read_text().strip()
        nodes.append(vars(Node(name, identity, ROLES[role], f"http://{address}", token, f"{host}:{irc}")))
    listing = out / "cluster.json"
    listing.touch(0o600)
    listing.write_text(json.dumps({"nodes": nodes}, indent=1))
