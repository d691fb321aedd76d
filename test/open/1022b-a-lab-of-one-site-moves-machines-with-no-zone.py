"""A lab that was founded with --one-site moves two machines to a second site, and sets no zone. They give 201 between them, and the claim goes with that site.

Steps: five nodes. Two go to a second site, by "Change a node's address". That site is cut off, takes a publish, and is lost. CONTROL gives every node the zone of its site.
Right: the publish gets no 201, or the other site has the claim.
Promise: docs/operations.md#zones. The operator said --one-site of the lab as it was, and nothing asks again or warns.
Cause: nodes see only a change of address. internal/node/zone.go:takeZone takes any new host, and with no zone anywhere internal/mesh/copies/peers/placement.go takes any other host for a second copy.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *
from expiring import *


@contextmanager
def second_site(scratch):
    """Another network namespace, over a veth. Gives a program that runs echomem there."""
    holder = subprocess.Popen(["unshare", "-n", "sleep", "600"])
    try:
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        there = f"nsenter -t {holder.pid} -n"
        steps = [
            f"ip link add east type veth peer name west netns {holder.pid}",
            "ip link set east up",
            f"{there} ip link set west up",
            f"{there} ip link set lo up",
        ]
        steps += [f"ip addr add 10.1.0.{i}/8 dev east" for i in range(1, 6)] + [
            f"{there} ip addr add 10.2.0.{i}/8 dev west" for i in (4, 5)
        ]
        subprocess.run(" && ".join(steps), shell=True, check=True)
        program = scratch / "in-the-west"
        program.write_text(f'#!/bin/sh\nexec {there} {build(scratch)} "$@"\n')
        program.chmod(0o755)
        yield str(program)
    finally:
        holder.kill()


async def main(scratch: Path) -> str:
    flags = ("--hosts", ",".join(f"10.1.0.{i + 1}" for i in range(5)), "--one-site")
    with second_site(scratch) as in_the_west, Lab(scratch, 5, *flags) as lab:
        await serving(*lab.nodes)
        await asyncio.sleep(1)
        await authority(lab, lab.nodes[0], "found")
        await lab.up()
        east, west = lab.nodes[:3], lab.nodes[3:]
        for i, node in enumerate(lab.nodes):
            if node in east and not CONTROL:
                continue
            node.kill(signal.SIGTERM)
            node.host = f"10.{1 + (node in west)}.0.{i + 1}"
            setting(node, "peer", f"{node.host}:{9000 + i}")
            if node in west:
                node.binary, node.api = in_the_west, f"http://{node.host}:{9100 + i}"
                setting(node, "api", node.api.removeprefix("http://"))
            if CONTROL:
                setting(node, "zone", "west" if node in west else "east")
            await lab.up()
        await covering(lab.nodes, 5)
        await asyncio.sleep(5)
        warnings = [w for s in await lab.statuses() for w in s.get("warnings") or []]
        lost, rest = west, east
        nft(
            "table inet cut {\nchain i {\ntype filter hook input priority 0\niifname east tcp dport != 9103-9104 tcp sport != 9103-9104 drop\n}\n"
            "chain o {\ntype filter hook output priority 0\noifname east tcp dport != 9103-9104 drop\n}\n}\n"
        )  # all but this script's calls
        code, request, end = 0, {"default_at": stamp()}, now() + 20
        while code != 201 and now() < end:
            code, claim = await observe(lost[0], "png", **request)
            await asyncio.sleep(0.2)
        if code != 201:
            return f"the publish gets {code}"
        for node in lost:
            wipe(node)
        for node in lost:
            await authority(lab, rest[0], "retire", node.name)
        await all_ready(rest)
        code, _ = await rest[0].call(f"/v1/claims/{claim['id']}")
        figure = (
            f"the other site answers {code} for a claim that got 201; warnings before the loss: {warnings}"
        )
        need(code == 200, figure)
    return figure


run(main)
