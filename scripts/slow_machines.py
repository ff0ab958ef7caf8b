#!/usr/bin/env python3
"""Imitates a fleet of slow one-core machines, on which each datagram costs CPU (see slow-udp.c).

    LEDGERPOST=target/release/ledgerpost scripts/slow_machines.py 0-7 workloads/harborline.toml [--burst|--faults|--one-slow 50]

Exits 1 if a gate is missed, and 2 if the run could not be made. Needs Linux, cc and taskset.
The nodes' data goes to $TMPDIR, and is kept if a message is lost. Use a tmpfs if others share the disk.
"""

import argparse
import asyncio
import json
import os
import random
import re
import shutil
import signal
import statistics
import struct
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Mapping
from itertools import accumulate
from pathlib import Path
from typing import Any, NamedTuple

Json = dict[str, Any]
Child = subprocess.Popen[bytes]
Ticks = list[tuple[int, int]]

LEAST_ACKNOWLEDGED, PUBLISH_P99_MS, DELIVERY_P99_MS = 0.999, 200, 600
# What a datagram costs on each machine. Real ones differ in all their work, so these differ more.
SPEEDS = [1.0, 0.6, 1.45, 0.7, 1.2, 0.5, 2.0, 0.8]
BURST_AT_S, BURST_S, BURST_FACTOR = 16, 10, 3
# Which machine loses power and which is cut off, each from when to when. Of only four, the last loses power.
DARK, DARK_S, CUT, CUT_S = 4, (5, 20), 2, (35, 45)
# Which machine is choked, and from when to when it carries only so many datagrams a second.
CHOKED, CHOKE_S, CHOKED_RATE = 1, (4, 14), 1200
MOST_FAILED_WITH_QUORUM, MOST_PACKETS_OF_CALM, CALM_WITHIN_S = 0.001, 1.2, 5
# Why some targets of --faults are not met yet.
COSTLY_HEAL = "streams and links that come back fill the machines"
# The mean length of a host's pauses. Load generators on real hosts were up to 350 ms late.
PAUSE_S = 0.08
STEP_S = 2
START_LIMIT_S = 150
# A driver that lacks deliveries listens on for a minute and a half.
END_LIMIT_S = 240


class Gate(NamedTuple):
    name: str
    is_met: bool
    # Set while the network is known to miss it.
    known_cause: str = ""


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("cores", help="one machine for each, as in 0-5,29,30")
    add("workload", type=Path)
    add("--burst", action="store_true", help="triples publishes and reads for 10 s, and times the recovery")
    add("--faults", action="store_true", help="after a calm run, one machine loses power, and then one is cut off")
    add("--one-slow", type=int, metavar="PERCENT", help="makes twenty machines, and pauses one for so much of the time")
    add("--choke", type=int, metavar="RATE", help="one machine drops the datagrams beyond this, and at first far more")
    add("--start-only", action="store_true", help="times a cold start, and makes no traffic")
    add("--cost-us", type=float, help="of a datagram on a usual machine: 115, or 70 with --burst")
    add("--nodes-a-core", type=int, default=40)
    add("--cells", type=int, default=4, help="so that most requests are relayed, as in a large network")
    add("--crowd", type=int, default=240, help="the most subscribers of a topic; few topics have more each")
    add("--duration-s", type=int, help="40, or 60 with --burst or --faults")
    add("--subscribe-s", type=int, default=20)
    add("--port", type=int, help="the first; each machine has 200")
    add("--timeline", action="store_true", help="prints a line for every 2 s")
    add("--report", type=Path, help="keeps the merged report, with the timeline, in this file")
    add("--during", help="a command to run beside the traffic, such as a profiler")
    args = parser.parse_args()
    spans = [[int(end) for end in span.split("-")] for span in args.cores.split(",")]
    args.cores = [core for span in spans for core in range(span[0], span[-1] + 1)]
    if args.faults and len(args.cores) < 4:
        parser.error("--faults needs four cores or more")
    if args.one_slow is not None and (args.faults or not 0 < args.one_slow <= 90):
        parser.error("--one-slow takes 1 to 90, and does not go with --faults")
    if args.choke and (args.faults or args.one_slow or len(args.cores) <= CHOKED):
        parser.error("--choke needs two cores or more, and does not go with --faults or --one-slow")
    # Machines take the cores in turn.
    args.machines = 20 if args.one_slow else len(args.cores)
    # Other clusters take theirs from 10000 on.
    args.port = args.port or min(7000, 10_000 - 200 * args.machines)
    args.dark = min(DARK, len(args.cores) - 1)
    args.duration_s = args.duration_s or (60 if args.burst or args.faults else 40)
    if args.faults and args.duration_s < CUT_S[1] + 12:
        parser.error(f"--faults needs {CUT_S[1] + 12} s or more")
    if args.cost_us is None:
        args.cost_us = 70 if args.burst else 115
    args.nodes = args.nodes_a_core * len(args.cores)
    return args


def ticks(cores: list[int]) -> Ticks:
    """Each core's idle and total time."""
    lines = dict(line.split(maxsplit=1) for line in Path("/proc/stat").read_text().splitlines())
    rows = [[int(it) for it in lines[f"cpu{core}"].split()[:8]] for core in cores]
    return [(row[3] + row[4], sum(row)) for row in rows]


def busy(before: Ticks, after: Ticks) -> list[float]:
    return [100 - 100 * (b[0] - a[0]) / max(b[1] - a[1], 1) for a, b in zip(before, after)]


async def get(node: Json, path: str) -> bytes | None:
    """The body of a node's answer, or None."""

    async def ask() -> bytes | None:
        reader, writer = await asyncio.open_connection(*node["api"].removeprefix("http://").split(":"))
        try:
            writer.write(f"GET {path} HTTP/1.0\r\nAuthorization: Bearer {node['token']}\r\n\r\n".encode())
            head, _, body = (await reader.read()).partition(b"\r\n\r\n")
            return body if head[9:12] == b"200" else None
        finally:
            writer.close()

    try:
        return await asyncio.wait_for(ask(), 15)
    except OSError:
        return None


async def watch(nodes: list[tuple[int, Json]], cores: list[int], at: int, first_s: int, last_s: int) -> list[Json]:
    """What the nodes' counters gain in each step, by seconds from `at`. A slow node's gain shows late."""
    gained = [Counter[str]() for _ in cores]
    steps: list[Json] = []

    async def poll(node: Json, core: int, due: float) -> None:
        last: Counter[str] | None = None
        while True:
            await asyncio.sleep((due - time.time()) % STEP_S)
            if body := await get(node, "/v1/status"):
                now = Counter(json.loads(body)["counters"])
                gained[core].update(now - last if last else {})
                last = now

    polls = [asyncio.create_task(poll(it, core, at + random.uniform(0, STEP_S))) for core, it in nodes]
    for end in range(first_s, last_s + 1, STEP_S):
        before = ticks(cores)
        await asyncio.sleep(at + end - time.time())
        counters = {"counters": sum(gained, Counter()), "by_core": gained.copy()}
        steps.append({"end_s": end, "busy": busy(before, ticks(cores)), **counters})
        gained[:] = [Counter() for _ in cores]
    for task in polls:
        task.cancel()
    return steps[1:]


async def read_more(nodes: list[Json], workload: str, at: int) -> tuple[int, int]:
    """A workload's burst multiplies only its publishes. This adds the reads, from all nodes alike."""

    def figure(name: str) -> float:
        found = re.search(rf"^{name} *= *([\d._]+)", workload, re.MULTILINE)
        return float(found[1]) if found else 0

    scale, rng, reads = len(nodes) / figure("nodes"), random.Random(1), []
    topics = range(round(figure("topics") * scale))
    weights = list(accumulate((topic + 1) ** -figure("topic_skew") for topic in topics))
    count = round(figure("history_reads_per_s") * scale * (BURST_FACTOR - 1) * BURST_S)
    for due in sorted(rng.uniform(0, BURST_S) for _ in range(count)):
        await asyncio.sleep(at + BURST_AT_S + due - time.time())
        topic = rng.choices(topics, cum_weights=weights)[0]
        path = f"/v1/topics/t{topic}-{at}/messages?limit={figure('history_page') or 50:.0f}"
        reads.append(asyncio.create_task(get(rng.choice(nodes), path)))
    return sum(page is not None for page in await asyncio.gather(*reads)), count


async def steal(groups: list[Child], percent: int, until: float) -> None:
    """Pauses a machine at random, as a busy host does."""
    rng = random.Random(1)
    while time.time() < until:
        for sign, mean_s in ((signal.SIGSTOP, PAUSE_S), (signal.SIGCONT, PAUSE_S * (100 - percent) / percent)):
            for group in groups:
                os.killpg(group.pid, sign)
            await asyncio.sleep(rng.expovariate(1 / mean_s))


def choke(state: Path, rate: int) -> None:
    """Sets the most datagrams a second of the machine that shares this file."""
    with state.open("r+b") as file:
        file.seek(16)
        file.write(struct.pack("d", rate))


def run(args: argparse.Namespace, folder: Path, children: list[Child]) -> Json:
    program = os.environ.get("LEDGERPOST", "target/release/ledgerpost")
    shim, hosts, file = folder / "shim.so", folder / "hosts", folder / "workload.toml"
    source = Path(__file__).with_name("slow-udp.c")
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", shim, source, "-ldl", "-lm"], check=True)
    machines = range(args.machines)
    hosts.write_text("".join(f"127.0.0.1:{args.port + 200 * it}\n" for it in machines))
    workload = args.workload.read_text()
    if not re.search(r"^cells", workload, re.MULTILINE):
        workload = workload.replace("[network]", f"[network]\ncells = {args.cells}")
    crowd = r"(subscriber_nodes.*max *= *)(\d+)"
    workload = re.sub(crowd, lambda it: f"{it[1]}{min(int(it[2]), args.crowd)}", workload)
    if args.burst:
        workload += f"\n[[traffic.burst]]\nat_s = {BURST_AT_S}\nfor_s = {BURST_S}\nfactor = {BURST_FACTOR}.0\n"
    file.write_text(workload)
    for it in range(len(args.cores)):
        (folder / f"rate-{it}").write_bytes(bytes(64))

    def launch(machine: int, verb: str, *more: object) -> Child:
        core = machine % len(args.cores)
        command = ["taskset", "-c", args.cores[core], program, "fleet", verb, file, "--nodes", args.nodes]
        command += ["--hosts", hosts, "--index", machine, "--dir", folder / str(machine), *more]
        cost = args.cost_us * SPEEDS[core % len(SPEEDS)]
        slow = {"LD_PRELOAD": str(shim), "SLOW_US": str(cost), "SLOW_STATE": str(folder / f"rate-{core}")}
        with open(folder / f"{verb}-{machine}", "w") as out, open(folder / f"errors-{machine}", "a") as errors:
            words, env, stderr = list(map(str, command)), os.environ | slow, out if verb == "up" else errors
            children.append(subprocess.Popen(words, process_group=0, env=env, stdout=out, stderr=stderr))
        return children[-1]

    def said(name: str) -> list[str]:
        return [(folder / f"{name}-{it}").read_text() for it in machines]

    network = ["--impair", "true", *(["--set", 'impairment.blocked="blocked"'] if args.faults else [])]
    ups, began = [launch(it, "up", *network) for it in machines], time.time()
    while not all("ready after" in text for text in said("up")):
        if any(up.poll() is not None for up in ups) or time.time() - began > START_LIMIT_S:
            raise RuntimeError("the nodes did not start\n" + "".join(text[-300:] for text in said("up")))
        time.sleep(0.5)
    ready_after_s = max(float(re.findall(r"ready after ([\d.]+)", text)[0]) for text in said("up"))
    listed = [json.loads((folder / str(it) / "cluster.json").read_text())["nodes"] for it in machines]
    nodes = [listed[it % len(machines)][it] for it in range(args.nodes)]

    async def strike(at: int, drivers: list[Child]) -> None:
        await asyncio.sleep(at + DARK_S[0] - time.time())
        stop([ups[args.dark], drivers[args.dark]])
        await asyncio.sleep(at + DARK_S[1] - time.time())
        launch(args.dark, "up", *network)
        side = [Path(it["config"]).with_name("blocked") for it in listed[CUT][CUT :: len(machines)]]
        others = "".join(f"{it['address']}\n" for n, it in enumerate(listed[CUT]) if n % len(machines) != CUT)
        for second, blocked in zip(CUT_S, (others, "")):
            await asyncio.sleep(at + second - time.time())
            for path in side:
                path.write_text(blocked)

    async def observe(has_faults: bool) -> tuple[list[Child], Json]:
        statuses = await asyncio.gather(*(get(node, "/v1/status") for node in nodes))
        start: Counter[str] = sum((Counter(json.loads(it)["counters"]) for it in statuses if it), Counter())
        if args.start_only:
            return [], {"start_counters": start, "ready_after_s": ready_after_s}
        at = int(time.time()) + args.subscribe_s
        heal = ["--heal-at", at + CUT_S[1]] if has_faults else []
        drivers = [launch(it, "drive", "--duration-s", args.duration_s, "--at", at, *heal) for it in machines]
        first_s = STEP_S * (2 - args.subscribe_s // STEP_S)
        placed = [(number % len(machines) % len(args.cores), it) for number, it in enumerate(nodes)]
        steps = asyncio.create_task(watch(placed, args.cores, at, first_s, args.duration_s))
        await asyncio.sleep(at - time.time())
        if args.during and has_faults == args.faults:
            children.append(await asyncio.to_thread(subprocess.Popen[bytes], args.during, shell=True, process_group=0))
        if has_faults:
            await strike(at, drivers)
        for second, rate in zip(CHOKE_S, (CHOKED_RATE, args.choke)) if args.choke else []:
            await asyncio.sleep(at + second - time.time())
            choke(folder / f"rate-{CHOKED}", rate)
        if args.one_slow:
            await steal([ups[-1], drivers[-1]], args.one_slow, at + args.duration_s)
        reads = await read_more(nodes, workload, at) if args.burst else None
        return drivers, {"start_counters": start, "timeline": await steps, "burst_reads": reads}

    def merge(lit: list[int], outages: dict[int, tuple[int, int]]) -> Json:
        words = [program, "fleet", "merge", file, "--nodes", args.nodes, "--duration-s", args.duration_s, "--json"]
        words += [f"--outage={machine}:{first}-{last}" for machine, (first, last) in outages.items()]
        words += [folder / f"drive-{it}" for it in lit]
        merged = subprocess.run(list(map(str, words)), capture_output=True, text=True, check=False)
        if not merged.stdout:
            raise RuntimeError(merged.stderr)
        return dict(json.loads(merged.stdout))

    def measure(has_faults: bool) -> Json:
        drivers, seen = asyncio.run(observe(has_faults))
        if args.start_only:
            return seen
        lit = [it for it in machines if not (has_faults and it == args.dark)]
        if any(drivers[it].wait(timeout=END_LIMIT_S) for it in lit):
            raise RuntimeError("a driver failed\n" + "".join(text[-300:] for text in said("errors")))
        # The calm run leaves out the same machines' users, so that the two can be compared.
        outages = {args.dark: DARK_S, CUT: CUT_S} if args.faults else {}
        if has_faults:
            back = re.findall(r"ready after ([\d.]+)", said("up")[args.dark])
            seen["back_after_s"] = next(map(float, back), float("inf"))
            outages[args.dark] = (DARK_S[0], DARK_S[1] + round(min(seen["back_after_s"], args.duration_s)))
        if args.one_slow or args.choke:
            seen["others"] = merge(lit, {CHOKED if args.choke else machines[-1]: (0, args.duration_s)})
        return merge(lit, outages) | seen

    first = measure(False)
    return {**measure(True), "calm": first} if args.faults and not args.start_only else first


def kinds(counters: Mapping[str, float], each: float) -> str:
    sent = {name.removesuffix("_packets_sent"): n / each for name, n in counters.items() if "_packets_sent" in name}
    return ", ".join(f"{name} {n:.1f}" for name, n in sorted(sent.items()) if n >= 0.05)


def publish_ms(counters: Counter[str]) -> float:
    total = sum(n for name, n in counters.items() if name.startswith("publish_ms_in_"))
    return total / counters["publishes_acknowledged"] if counters["publishes_acknowledged"] else float("inf")


def has_refusals(step: Json) -> bool:
    return any(step["counters"][it] for it in ("publishes_refused", "pages_refused", "api_requests_shed"))


def recovery_s(steps: list[Json]) -> int | None:
    """From the burst's end to 10 s without a refusal, in which publishes take 150 ms at most on average."""
    after = [step for step in steps if step["end_s"] > BURST_AT_S + BURST_S]
    calm = [publish_ms(it["counters"]) <= 150 and not has_refusals(it) for it in after]
    needed = 10 // STEP_S
    return next((at * STEP_S for at in range(len(calm) - needed + 1) if all(calm[at : at + needed])), None)


def calm_after_s(steps: list[Json], calm_steps: list[Json]) -> int | None:
    """From the heal until nothing more is refused, and packets and publishes stay near the calm run's worst."""
    usual = [it["counters"] for it in calm_steps if it["end_s"] > 0]
    most_packets = MOST_PACKETS_OF_CALM * max(it["packets_sent"] for it in usual)
    most_ms = max(150, *map(publish_ms, usual))
    restless = [
        it["end_s"]
        for it in steps
        if has_refusals(it) or it["counters"]["packets_sent"] > most_packets or publish_ms(it["counters"]) > most_ms
    ]
    last: int = max([CUT_S[1], *restless])
    return None if last == steps[-1]["end_s"] else last - CUT_S[1]


def packets_a_publish(report: Json) -> float:
    return float(report["counters"]["packets_sent"] / max(report["publishes"]["offered"], 1))


def judge_faults(args: argparse.Namespace, report: Json) -> list[Gate]:
    """Prints what the faults cost the other machines."""
    calm, offered = report["calm"], report["publishes"]["offered"] + report["history"]["offered"]
    publishes, pages = (report[f"{it}_failed_with_quorum"] for it in ("publishes", "pages"))
    failed = (publishes + pages) / max(offered, 1)
    packets = packets_a_publish(report) / packets_a_publish(calm)
    took = calm_after_s(report["timeline"], calm["timeline"])
    compared = report["checkpoints_compared"]
    is_broken = any("disagree" in it for it in report["violations"])
    print(f"back          {report['back_after_s']:.0f} s after the power")
    print(f"with a quorum {failed:.2%} of the others' requests failed: {publishes:.0f} publishes, {pages:.0f} pages")
    print(f"against calm  {packets:.2f} times its {packets_a_publish(calm):.0f} packets a publish")
    print(
        "calm again    " + (f"not in {args.duration_s - CUT_S[1]}" if took is None else f"{took}") + " s after the heal"
    )
    print(f"promise 3     {'BROKEN' if is_broken else 'held'}, in {compared:.0f} checkpoints")
    return [
        Gate("promise 3", compared > 0 and not is_broken),
        Gate("publish p99", (report["publishes"]["p99_ms"] or float("inf")) <= 2 * PUBLISH_P99_MS, COSTLY_HEAL),
        Gate("failures with a quorum", failed < MOST_FAILED_WITH_QUORUM, COSTLY_HEAL),
        Gate("packets against calm", packets <= MOST_PACKETS_OF_CALM, COSTLY_HEAL),
        Gate("calm after the heal", took is not None and took <= CALM_WITHIN_S, COSTLY_HEAL),
    ]


def judge_promises(report: Json) -> list[Gate]:
    """These hold whatever the load and the faults."""
    runs = [report, report["calm"]] if "calm" in report else [report]
    for run in runs:
        where = "" if run is report else "in the calm run: "
        for violation in run["violations"]:
            print(f"violation     {where}{violation[:400]}")
        for what, count in run["unobserved"].items():
            print(f"not observed  {where}{count} {what}")
        for link in run["throttled_links"] if run["honest_throttles"] else []:
            print(f"throttled     {where}{link}")
    throttles = sum(run["honest_throttles"] for run in runs)
    print(f"throttles     {throttles} between honest nodes")
    return [
        Gate("violations", not any(run["violations"] for run in runs)),
        Gate("honest throttles", not throttles),
        Gate("everything observed", not any(run["unobserved"] for run in runs)),
    ]


def judge(args: argparse.Namespace, report: Json) -> list[Gate]:
    """Prints the figures."""
    publishes, deliveries, history = (report[it] for it in ("publishes", "deliveries", "history"))
    steps, offered = report["timeline"], max(publishes["offered"], 1)
    for step in steps if args.timeline else []:
        gain, load = step["counters"], step["busy"]
        print(
            f"{step['end_s']:4} s {statistics.median(load):3.0f}% {max(load):3.0f}% {publish_ms(gain):5.0f} ms"
            f" {gain['publishes_refused']:3} refused; a machine sends {kinds(gain, STEP_S * len(load))}"
        )
    load = [statistics.mean(core) for core in zip(*(it["busy"] for it in steps if it["end_s"] > 0))]
    share = publishes["acknowledged"] / offered

    def times(part: Json) -> str:
        return ", ".join(
            f"{it} " + (f"{part[it + '_ms']} ms" if part[it + "_ms"] else "refused") for it in ("p50", "p99")
        )

    print(f"start         {report['ready_after_s']:.0f} s, {args.nodes} nodes")
    if late := report["subscriptions_late"]:
        print(f"late          {late:.0f} subscriptions were not live when the traffic began")
    print(f"acknowledged  {share:.2%} of {offered}; {times(publishes)}")
    print(f"delivered     {deliveries['arrived']} of {deliveries['expected']}; {times(deliveries)}")
    print(f"pages         {history['answered']} of {history['offered']}; {times(history)}")
    if others := report.get("others"):
        print(f"the others'   {others['publishes']['offered']} publishes: {times(others['publishes'])}")
        print(f"              {others['history']['offered']} pages: {times(others['history'])}")
    if args.choke:
        last = sum((it["by_core"][CHOKED] for it in steps[-5:]), Counter[str]())
        print(f"choked        in each of its last seconds: {kinds(last, 5 * STEP_S)}")
    print(f"busy          {statistics.median(load):.0f}% ({min(load):.0f}% to {max(load):.0f}%)")
    print(f"packets       {packets_a_publish(report):.0f} a publish: {kinds(report['counters'], offered)}")
    if args.faults:
        gates = judge_faults(args, report)
    elif args.burst:
        took, left = recovery_s(steps), args.duration_s - BURST_AT_S - BURST_S
        print("extra pages   {} of {}".format(*report["burst_reads"]))
        print("recovery      " + (f"none in {left} s" if took is None else f"{took} s"))
        # The burst is more than the machines can carry, so it may be refused.
        gates = [Gate("recovery", took is not None)]
    else:
        is_prompt = not deliveries["expected"] or (deliveries["p99_ms"] or float("inf")) <= DELIVERY_P99_MS
        gates = [
            Gate("acknowledged", share >= LEAST_ACKNOWLEDGED),
            Gate("publish p99", (publishes["p99_ms"] or float("inf")) <= PUBLISH_P99_MS),
            Gate("delivery p99", is_prompt),
        ]
    return judge_promises(report) + gates


def stop(children: list[Child]) -> None:
    """Each child leads a process group of its own."""
    for child in children:
        try:
            os.killpg(child.pid, signal.SIGKILL)
        except ProcessLookupError:
            pass
        child.wait()


def main() -> int:
    args = arguments()
    children: list[Child] = []
    os.sched_setaffinity(0, args.cores)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder, report = Path(tempfile.mkdtemp(prefix="slow-machines-")), {}
    try:
        report = run(args, folder, children)
    except (OSError, RuntimeError, subprocess.SubprocessError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    finally:
        stop(children)
        if report.get("shows_a_loss") or report.get("calm", {}).get("shows_a_loss"):
            print(f"kept          {folder}")
        else:
            shutil.rmtree(folder, ignore_errors=True)
    if args.report:
        args.report.write_text(json.dumps(report))
    if args.start_only:
        print(f"start {report['ready_after_s']:.0f} s; packets a node: {kinds(report['start_counters'], args.nodes)}")
        return 0
    missed = [it for it in judge(args, report) if not it.is_met]
    for name, _, known_cause in missed:
        print(f"MISSED        {name}" + (f" (known: {known_cause})" if known_cause else ""))
    if not missed:
        print("passed")
    return int(bool(missed))


if __name__ == "__main__":
    sys.exit(main())
