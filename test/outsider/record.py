"""Runs one scenario and writes its record. judge.py starts it, in namespaces of its own."""

import asyncio
import contextlib
import json
import random
import shutil
import subprocess
import sys
from pathlib import Path

from blocks import ENROLMENT, Signer, read_record
from havoc import ZONES, Faults
from machines import Node
from recorder import Recorder, Refused, call, get
from scenarios import SCENARIOS, Scenario
from traffic import Traffic

WATCHES = (
    "min_count=2",
    "min_count=2&joined=true",
    "min_count=1&open=true",
    "min_count=2&open=true&joined=true",
)


def make_nodes(scenario: Scenario, binary: Path, root: Path) -> list[Node]:
    hosts = ",".join(f"127.0.1.{i + 1}" for i in range(scenario.nodes + scenario.ephemeral))
    flags = [f"--nodes={scenario.nodes}", f"--ephemeral={scenario.ephemeral}", f"--hosts={hosts}"]
    flags += ["--agents-per-node=3", "--api-on-hosts"] + [f"--zones={','.join(ZONES)}"] * scenario.zones
    subprocess.run([str(binary), "cluster", "init", f"--dir={root}", *flags], check=True, capture_output=True)
    return [Node(root, binary, entry) for entry in json.loads((root / "cluster.json").read_text())["nodes"]]


async def prepare(lab: Recorder, scenario: Scenario) -> list[str]:
    """Starts the lab, with two curators and its policy, and returns the agents' enrolments."""
    for node in lab.nodes:
        if "power_cut" in scenario.faults:
            node.mount()
        node.start()
    await lab.wait_for_lab(same=True)
    for node in lab.permanent[:2]:
        name = f"{node.name}-curator"
        await lab.command(node, "enrol", "agent", name, f"--node={node.name}", "--curator", lab.authority)
        node.tokens[name] = json.loads((node.dir / f"agents/{name}.key").read_text())["token"]
    if scenario.policy and await lab.command(lab.nodes[0], "retain", *scenario.policy, lab.authority):
        raise Refused("the policy was not set")
    await lab.wait_for_lab(same=True)
    records = (await get(lab.nodes[0], "/v1/records"))["reply"]["records"]
    return [r for r in records if read_record(r)[1][2] == ENROLMENT]


async def lose_all_and_restore(lab: Recorder, faults: Faults, policy: bool) -> None:
    """Restores the backups that were made under load. The first attempt is cut short by a crash."""
    backup, node = str(lab.folder / "backup"), faults.rng.choice(lab.permanent)
    await lab.command(node, "backup", backup, "--check")
    async with faults.down(lab.nodes):
        lab.log("emptied")
        for each in lab.nodes:
            shutil.rmtree(each.dir / "data")
    await asyncio.sleep(4)
    for each in lab.nodes:
        lab.log("empty read", **await call(each, "/v1/findings"))
    await lab.command(node, "backup", backup, "--stale", kill_after=3)
    await lab.command(node, "restore", backup, f"--dir={node.dir}", kill_after=faults.rng.uniform(0.1, 0.5))
    async with faults.down([node]):
        pass
    await lab.command(node, "restore", backup, f"--dir={node.dir}", "--json")
    for _ in range(20 if policy else 0):  # what had expired must go again
        with contextlib.suppress(Refused):
            await lab.look(faults.rng.choice(lab.nodes), "restored")
        await asyncio.sleep(0.7)
    await lab.audit("restored")


async def record(name: str, seed: int, seconds: float, folder: Path) -> None:
    scenario = SCENARIOS[name]
    binary = folder.parent / ("steppable" if scenario.wrong_clocks else "echomem")
    lab = Recorder(folder, make_nodes(scenario, binary, folder / "lab"))
    try:
        enrolments = await prepare(lab, scenario)
        lab.log(
            "lab", scenario=name, seed=seed, enrolments=enrolments, permanent=[n.name for n in lab.permanent]
        )
        traffic = Traffic(lab, [Signer(e) for e in enrolments], random.Random(seed + 1))
        faults = Faults(lab, random.Random(seed))
        async with asyncio.TaskGroup() as readers:
            streams = [
                readers.create_task(lab.follow(node, path))
                for i, node in enumerate(lab.nodes)
                for path in ("/v1/feed", f"/v1/watch?{WATCHES[i % len(WATCHES)]}")
            ]
            async with asyncio.TaskGroup() as load:
                for work in (
                    traffic.agents(scenario.batched),
                    traffic.authority(scenario.void_every),
                    traffic.looks(),
                ):
                    load.create_task(work)
                for _ in range(2 * scenario.backups):
                    load.create_task(traffic.backups())
                await faults.inflict(scenario.faults, seconds)
                if scenario.late_loss:
                    await faults.lose_disk()
                traffic.on = False
            await lab.audit("final")
            for stream in streams:
                stream.cancel()
        await asyncio.gather(*(n.stop(gently=True) for n in lab.nodes))
        await asyncio.gather(*(lab.command(n, "verify", f"--dir={n.dir}") for n in lab.nodes))
        if scenario.backups:
            await lose_all_and_restore(lab, faults, bool(scenario.policy))
    finally:
        for node in lab.nodes:
            await node.stop()
        lab.log("end", deaths={n.name: n.deaths for n in lab.nodes})
        lab.file.close()


if __name__ == "__main__":
    if subprocess.check_output(["ip", "-o", "link", "show", "up"]):
        sys.exit("record.py changes the firewall, so it needs a new network namespace: use judge.py")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    asyncio.run(record(sys.argv[1], int(sys.argv[2]), float(sys.argv[3]), Path(sys.argv[4])))
