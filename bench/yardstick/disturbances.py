"""The faults, and the limits that a lab must keep through them."""

import asyncio
import re
import shutil
import signal
import subprocess
from collections.abc import Awaitable, Callable
from pathlib import Path

from meter import Meter
from processes import Lab, Node, args, growth, now


async def idle(lab: Lab) -> None:
    def opened() -> dict[str, int]:
        names, values = [
            line.split()
            for line in Path("/proc/net/snmp").read_text().splitlines()
            if line.startswith("Tcp:")
        ]
        return dict(zip(names[1:], map(int, values[1:]), strict=False))

    await asyncio.sleep(10)
    if args.profile:
        lab.spawn(Meter(lab).profile(*args.profile))
    before, dials, cpu, began = await lab.each(Node.metrics), opened(), [n.cpu() for n in lab.nodes], now()
    await asyncio.sleep(20)
    took, cpu, tcp = now() - began, [n.cpu() - c for n, c in zip(lab.nodes, cpu, strict=False)], opened()
    after = await lab.each(Node.metrics)
    sent = [growth(a, b)["peer_sent_bytes_total"] / took / 1000 for a, b in zip(before, after, strict=False)]
    memory = [m["private_memory_bytes"] / 2**20 for m in after]
    lab.figures.update(
        cpu_mean_percent=100 * sum(cpu) / len(cpu) / took,
        cpu_worst_percent=100 * max(cpu) / took,
        sent_mean_kb_s=sum(sent) / len(sent),
        sent_worst_kb_s=max(sent),
        memory_mean_mib=sum(memory) / len(memory),
        memory_worst_mib=max(memory),
        dials_per_node_minute=60 * (tcp["ActiveOpens"] - dials["ActiveOpens"]) / took / len(cpu),
        not_ready=sum(m["ready"] != 1 for m in after),
    )


async def calm(lab: Lab) -> None:
    await lab.steady()
    await (await Meter(lab).begin()).end(now(), 30)


async def roll(lab: Lab) -> None:
    rolled = lab.random.sample(lab.nodes[1:], len(lab.nodes) * 9 // 10)

    async def restart(i: int, node: Node) -> None:
        await asyncio.sleep(2 + 20 * i / len(lab.nodes))
        await node.stop(signal.SIGTERM)
        await asyncio.sleep(5)
        node.start()

    await lab.steady()
    meter = await Meter(lab, rolled).begin()
    await asyncio.gather(*(restart(*pair) for pair in enumerate(rolled)))
    await meter.end(now(), 15)


async def outage(lab: Lab, share: float, away: float) -> None:
    killed = lab.random.sample(lab.nodes[1:], int(len(lab.nodes) * share))
    await lab.steady()
    meter = await Meter(lab, killed).begin()
    await asyncio.sleep(2)
    await asyncio.gather(*(n.stop(signal.SIGKILL) for n in killed))
    await asyncio.sleep(away)
    for node in killed:
        node.start()
    await meter.end(now(), 20)


async def slow(lab: Lab) -> None:
    await lab.steady()
    machine = lab.root_machine()
    meter = await Meter(lab, machine).begin()
    await asyncio.sleep(2)
    for node in machine:
        node.sound, node.held = False, True
    for _ in range(40):
        for how, length in (signal.SIGSTOP, 0.4), (signal.SIGCONT, 0.1):
            for node in machine:
                node.send(how)
            await asyncio.sleep(length)
    for node in machine:
        node.held, node.started = False, now()
    await meter.end(now(), 10)


async def cut(lab: Lab) -> None:
    await lab.fill(args.backlog, [lab.nodes])
    args.burst = max(args.burst, 4)
    await lab.steady()
    meter, first = await Meter(lab).begin(), lab.nodes[0]
    policy = f"retain --claims {args.backlog // 2} --at-least 10s --step 5s --grace 5s --yes"
    policy += f" --authority {lab.dir}/authority.key"
    await asyncio.to_thread(
        lab.run, *policy.split(), env={"ECHOMEM_API": first.entry["api"], "ECHOMEM_TOKEN": first.token}
    )
    began = now()
    while not (await first.metrics())["horizon_seconds"] and now() < began + 90:
        await asyncio.sleep(0.5)
    lab.figures["first_drop_s"] = now() - began
    await meter.end(began, max(40, now() - began + 15))


async def split(lab: Lab) -> None:
    await lab.steady()
    lab.quiet()
    await lab.agree()
    shared = (await lab.nodes[0].metrics())["claims"]
    rules = (
        "ip saddr 127.1.0.0/16 ip daddr 127.2.0.0/16 drop; ip saddr 127.2.0.0/16 ip daddr 127.1.0.0/16 drop;"
    )
    subprocess.run(
        ["nft", f"table ip split {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"],
        check=True,
    )
    await asyncio.sleep(6)
    await lab.fill(args.backlog, lab.halves)
    for half in lab.halves:
        lab.offer(lab.rate / 2, half, args.burst)
    await asyncio.sleep(2)
    meter = await Meter(lab, probed=lab.halves[0]).begin()
    missing = sum([(await half[0].metrics())["claims"] - shared for half in lab.halves]) / 2
    subprocess.run(["nft", "delete table ip split"], check=True)
    healed, cpu, size = now(), lab.cpu(), len(lab.nodes)
    while (
        len({r.node for r in meter.reads if r.connected > 0.75 * size}) < size and now() < healed + args.limit
    ):
        await asyncio.sleep(0.5)
    took = now() - healed
    lab.figures.update(missing=round(missing), level_s=took if took < args.limit else float("inf"))
    lab.figures["heal_us_per_missing_claim"] = 1e6 * (lab.cpu() - cpu - lab.usual * took) / size / missing
    await meter.end(healed, min(took + 10, args.limit))


async def refill(lab: Lab) -> None:
    await lab.fill(args.backlog, [lab.nodes])
    node, cpu = lab.nodes[-1], lab.cpu()
    await asyncio.sleep(5)
    usual = (lab.cpu() - cpu) / 5
    await node.stop(signal.SIGTERM)
    shutil.rmtree(node.dir / "data")
    cpu, own = lab.cpu(), node.cpu()
    node.start()
    while (await node.call("/readyz"))[0] != 200 and now() < node.started + 120:
        await asyncio.sleep(0.05)
    took, own, cpu, claims = (
        now() - node.started,
        node.cpu() - own,
        lab.cpu() - cpu,
        (await node.metrics())["claims"],
    )
    lab.figures.update(
        claims=round(claims),
        refill_s=took,
        own_us_per_claim=1e6 * own / claims,
        all_us_per_claim=1e6 * (cpu - usual * took) / claims,
    )


async def zones(lab: Lab) -> None:
    sets = ["{ " + ", ".join(hosts) + " }" for hosts in lab.zones]
    rules = "".join(f"ip saddr {zone} ip daddr {zone} counter accept; " for zone in sets)
    rules += "ip saddr != 127.0.0.0/16 ip daddr != 127.0.0.0/16 counter;"
    table = f"table ip zones {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"

    async def crossing(work: Awaitable[None]) -> float:
        subprocess.run(["nft", table], check=True)
        await work
        listed = subprocess.check_output(["nft", "list table ip zones"], text=True)
        subprocess.run(["nft", "delete table ip zones"], check=True)
        counts = [int(count) for count in re.findall(r"bytes (\d+)", listed)]
        return 100 * counts[-1] / sum(counts)

    async def refills() -> None:
        for node in lab.random.sample(lab.nodes, 10):
            await node.stop(signal.SIGTERM)
            shutil.rmtree(node.dir / "data")
            node.start()
            await lab.agree()

    await lab.steady()
    lab.figures["crossing_percent"] = await crossing((await Meter(lab).begin()).end(now(), 20))
    await lab.fill(args.backlog, [lab.nodes])
    lab.figures["refill_crossing_percent"] = await crossing(refills())


SCENARIOS: dict[str, Callable[[Lab], Awaitable[None]]] = dict(
    idle=idle,
    calm=calm,
    roll=roll,
    tenth=lambda lab: outage(lab, 0.1, 30),
    forty=lambda lab: outage(lab, 0.4, 15),
    slow=slow,
    cut=cut,
    split=split,
    refill=refill,
    zones=zones,
)
# A figure above its limit is a miss.
LIMITS = dict(
    reads_refused=0, publishes_refused=0, probes_refused=0, p99_ms=1000, settled_s=15, agreed_s=5, not_ready=0
)
LIMITS |= dict(crossing_percent=15, refill_crossing_percent=15)
SPLIT_LIMITS = dict(settled_s=60, level_s=60, p99_ms=2000, heal_us_per_missing_claim=25)
