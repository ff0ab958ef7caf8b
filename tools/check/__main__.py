"""The command line: `python3 -m tools.check --help`."""

import argparse
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path

from . import cases, load, local, overload
from .network import RECORD
from .provision import ROLES, provision
from .record import NOTES, Journal, Note, read_nodes, read_record
from .report import report

BINARY = Path("target/release/ledgerpost")


def host(text: str) -> tuple[str, str]:
    role, _, name = text.partition("=")
    if role not in ROLES or not name:
        raise argparse.ArgumentTypeError(f"expected ROLE=HOST, where ROLE is one of {', '.join(ROLES)}")
    return role, name


def add_load(command: argparse.ArgumentParser) -> None:
    command.add_argument("--rate", type=float, default=1000, help="honest publishes a second")
    command.add_argument("--seed", type=int, default=1)


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tools.check")
    commands = parser.add_subparsers(dest="command", required=True)

    command = commands.add_parser("provision", help="write a folder for each host, and cluster.json")
    command.add_argument("out", type=Path)
    command.add_argument("hosts", type=host, nargs="+", metavar="ROLE=HOST")
    command.add_argument("--binary", type=Path, default=BINARY)
    command.add_argument("--port", type=int, default=7800, help="the first node's; each next one adds 2")
    command.add_argument("--cells", type=int, help="force a grid, and so relayed paths")

    command = commands.add_parser("run", help="load the nodes and record their answers; SIGTERM ends the load early")
    command.add_argument("nodes", type=Path, help="a cluster.json")
    command.add_argument("record", type=Path)
    command.add_argument("--seconds", type=float, default=60)
    add_load(command)

    command = commands.add_parser("local", help="do it all on this machine, with every adversary and kind of fault")
    command.add_argument("out", type=Path)
    command.add_argument("--binary", type=Path, default=BINARY)
    command.add_argument("--faults", nargs="*", choices=local.FAULTS, help="only these, in this order")
    command.add_argument("--stores", type=int, default=local.STORES, help="the last may start only when it is to join")
    command.add_argument("--store", action="append", default=[], metavar="LINE", help="for each store's [store] table")
    # Off by default. It checks an upgrade too; there is no gain to measure. It is off because it needs an older build.
    # Turn it on after a change of format. See journal/checking-from-outside.md.
    command.add_argument("--from", dest="old", type=Path, metavar="BINARY", help="start on this release, and upgrade")
    add_load(command)

    command = commands.add_parser("overload", help="overload one store on this machine, and see whom it serves")
    command.add_argument("out", type=Path)
    command.add_argument("--binary", type=Path, default=BINARY)
    command.add_argument("--seed", type=int, default=1)

    command = commands.add_parser("cases", help="try single faults, each on a small network of its own")
    command.add_argument("out", type=Path)
    command.add_argument("--binary", type=Path, default=BINARY)
    # Off by default. It checks an upgrade too; there is no gain to measure. It is off because it needs an older build.
    # Turn it on after a change of format. See journal/checking-from-outside.md.
    command.add_argument("--from", dest="old", type=Path, metavar="BINARY", help="the release to upgrade from")
    command.add_argument("--only", nargs="+", choices=cases.CASES, default=list(cases.CASES), metavar="CASE")

    command = commands.add_parser("note", help="add a fault to the record, on the machine that records")
    command.add_argument("record", type=Path)
    command.add_argument("kind", choices=NOTES, help="; ".join(f"{kind}: {text}" for kind, text in NOTES.items()))
    command.add_argument("node", nargs="?", default="")

    command = commands.add_parser("judge", help="check a record, and exit with 1 if it breaks a guarantee")
    command.add_argument("nodes", type=Path)
    command.add_argument("record", type=Path)
    command.add_argument("disks", type=Path, nargs="*", help="`inspect messages` of each store that remains")
    # Off by default. It shows when service dipped; no gain was measured. It is off because it buries the verdicts.
    # Turn it on to trace a violation to its fault. No journal entry.
    command.add_argument("--timeline", action="store_true", help="also show each five seconds of the run")
    return parser.parse_args()


def main() -> int:
    args = arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    match args.command:
        case "provision":
            provision(args.binary, args.out, args.hosts, args.port, args.cells)
        case "run":
            args.record.touch(exist_ok=False)
            with load.running(read_nodes(args.nodes), args.record, args.rate, args.seed), suppress(KeyboardInterrupt):
                time.sleep(args.seconds)
        case "local":
            network = local.prepare(args.binary, args.old, args.out, args.seed, args.stores, args.store)
            disks = local.run(network, args.faults, args.rate, args.seed)
            return 0 if report(read_record(args.out / "cluster.json", args.out / RECORD, disks), True) else 1
        case "overload":
            return 0 if overload.run(args.binary, args.out, args.seed) else 1
        case "cases":
            return 0 if cases.run(args.binary, args.old, args.out, args.only) else 1
        case "note":
            Journal(args.record).add(Note(time.time(), args.kind, args.node))
        case "judge":
            return 0 if report(read_record(args.nodes, args.record, args.disks), args.timeline) else 1
    return 0


sys.exit(main())
