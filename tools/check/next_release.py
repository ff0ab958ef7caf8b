"""Upgrades a loaded network node by node to a made-up next release, and goes back.

That release is this source with a new frame, new fields, a new directory record and an ability. It sends them to
everybody, and logs what it gets. Run `python3 -m tools.check.next_release`, with any flags for `cargo build`.
"""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .cases.listeners import Listener
from .cases.stage import Stage, call, launch, log, until
from .ending import conclude
from .network import Network
from .rolling import TOPICS, Users, losses, misses, roll

ROOT = Path(__file__).parents[2]
VERSION = "999.0.0"
MESH = "crates/mesh/src/"
ON_TICK = """
    self.gossip.set_attribute(self.now.instant, 15, b"new");
    let directory = self.gossip.directory();
    if directory.stores().any(|it| it.id != self.id && directory.attribute(&it.id, 15) == b"new") {
        tracing::warn!("next: record");
    }
    if directory.groups().iter().any(|it| directory.all_can(it, membership::Abilities::OURS)) {
        tracing::warn!("next: group");
    }
"""
# A file, a pattern in it, and what takes the place of each match.
EDITS = [
    ("Cargo.toml", r'(?m)^version = ".*"', f'version = "{VERSION}"'),
    ("crates/membership/src/abilities.rs", r"OURS: Self = Self\(", r"\g<0>1 << 63 | "),
    (MESH + "wire/frame.rs", r"(?s)(pub enum Frame \{.*?)\n\}", r"\1 Wave(String) }"),
    (MESH + "wire/meeting.rs", r"(?s)(pub struct Hello \{.*?)\n\}", r"\1 #[serde(default)] pub is_next: bool }"),
    (MESH + "wire/bundle.rs", r"Rest::default\(\)", 'base::codec::decode(b"new").unwrap()'),
    (MESH + "overlay/handshake.rs", r"let hello = Hello \{", r"\g<0> is_next: true,"),
    (
        MESH + "overlay/handshake.rs",
        r"cx\.gossip\.link_up\(",
        r"""if hello.is_next { tracing::warn!("next: field") }
        self.actions.push_back(Action::Output(Output::Send { link: id, frame: Frame::Wave("frame".into()) })); \g<0>""",
    ),
    (MESH + "core/mod.rs", r"Frame::Unknown\(_\) =>", r'Frame::Wave(it) => tracing::warn!("next: {it}"), \g<0>'),
    (MESH + "core/mod.rs", r"self\.gossip\.tick\(self\.now\.instant\);", r"\g<0>" + ON_TICK),
]


def build(source: Path, binary: Path) -> Path:
    # As .ci/run builds it, so that nothing is compiled again.
    targets = ["--workspace", "--bin=ledgerpost", "--test=layers"]
    command = ["cargo", "build", *targets, "--message-format=json-render-diagnostics", *sys.argv[1:]]
    said = subprocess.check_output(command, cwd=source, env={"CARGO_TARGET_DIR": str(ROOT / "target"), **os.environ})
    programs = filter(None, (json.loads(line).get("executable") for line in said.splitlines()))
    [built] = {it for it in programs if Path(it).name == "ledgerpost"}
    shutil.copy(built, binary)
    return binary


def next_source(source: Path) -> Path:
    shutil.copytree(ROOT, source, ignore=shutil.ignore_patterns("target", ".git", "node_modules"))
    for name, pattern, replacement in EDITS:
        text, count = re.subn(pattern, replacement, (source / name).read_text())
        if not count:
            raise RuntimeError(f"{name} no longer has {pattern}")
        (source / name).write_text(text)
    return source


def able_stores(network: Network, count: int) -> Iterator[str]:
    def seen() -> set[int]:
        return {call(node, "/v1/status")[1]["versions"]["abilities"].get("63", 0) for node in network.nodes}

    if not until(30, lambda: seen() == {count}):
        yield f"directories show {seen()} stores with the new ability, and not {count}"


def there_and_back(stage: Stage, successor: Path) -> Iterator[str]:
    network = stage.found(9, "relay", "relay", cells=4)
    launch(network)
    users, stores = Users(network), network.up("store")
    listening, relay = network.nodes[-2:]
    first = [relay, *stores[:2]]
    # Its node stays as it is, so that the stream never ends.
    others = [node for node in network.nodes if node not in (*first, listening)]
    with Listener(listening, TOPICS[0], "events") as stream, ThreadPoolExecutor(len(network.nodes)) as pool:
        until(5, lambda: stream.heard)
        running = pool.map(users.use, network.nodes)
        try:
            roll(network, users, successor, first)
            yield from able_stores(network, 2)
            if any("next: group" in log(network, node) for node in first):
                yield "a group used the new ability before all its keepers had it"
            roll(network, users, successor, others)
            yield from able_stores(network, len(stores))
            if {it["version"] for it in call(listening, "/v1/peers")[1]["peers"] if it["connected"]} != {VERSION}:
                yield "the peers' versions are wrong"
            roll(network, users, stage.binary, first + others)
            yield from able_stores(network, 0)
        finally:
            users.done.set()
        list(running)
        yield from misses(stream, users)
    yield from users.faults
    for news in ("frame", "field", "record", "group"):
        if not all(f"next: {news}" in log(network, node) for node in stores):
            yield f"not every upgraded store saw the new {news}"
    yield from losses(network, relay, users)
    print(f"{len(users.sent)} publishes and as many pages, over {2 * len(first + others)} restarts")


def main() -> int:
    out = Path(tempfile.mkdtemp(prefix="next-release-"))
    # This one last, so that it is the one left in the target folder.
    successor, binary = build(next_source(out / "source"), out / "next"), build(ROOT, out / "this")
    stage = Stage(binary, None, out)
    try:
        faults = list(there_and_back(stage, successor))
    finally:
        stage.close()
    return conclude(faults, out)


if __name__ == "__main__":
    sys.exit(main())
