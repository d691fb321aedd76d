"""A heal, and an overloaded lab, do worse than they did in release 6bb436f.

LONG
Steps: the release and this build take turns. Four nodes on one core heal a split of 5 minutes' claims (MINUTES; the report was of 60, which 508 runs).
  Then 60 nodes on one core are offered 1,000 single claims a second for 12 s.
Right: a node's processor time for the heal is at most a tenth over the release's, and the overloaded lab takes at least nine tenths as many claims.
Cause: journal/design/flow-control.md and journal/design/two-trees.md.
It wants a quiet machine.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *


def on_one_core(lab):
    for node in lab.nodes:
        subprocess.run(
            ["taskset", "-a", "-p", "-c", str(min(os.sched_getaffinity(0))), str(node.process.pid)],
            stdout=subprocess.DEVNULL,
        )


def lab_of(scratch, size, binary):
    return Lab(scratch, size, "--hosts", ",".join(f"127.0.1.{i + 1}" for i in range(size)), binary=binary)


async def heal(scratch, binary):
    batches = int(float(os.environ.get("MINUTES", 5)) * 40)
    with lab_of(scratch, 4, binary) as lab:
        await lab.up()
        sides = lab.nodes[:2], lab.nodes[2:]
        split(*sides)
        await asyncio.sleep(6)

        async def load(node, agent):
            for k in range(agent, batches, 4):
                await batch(
                    node,
                    [dict(kind="observe", subject=f"{node.name} {k} {j}", verdict="v") for j in range(1000)],
                    agent,
                )

        await asyncio.gather(*(load(side[agent % 2], agent) for side in sides for agent in range(4)))
        await asyncio.sleep(6)
        on_one_core(lab)
        before = [node.cpu_seconds() for node in lab.nodes]
        split()
        await lab.agree(2000 * batches, 200)
        return max(node.cpu_seconds() - cpu for node, cpu in zip(lab.nodes, before))


async def overload(scratch, binary):
    with lab_of(scratch, 60, binary) as lab:
        await lab.up(120)
        await asyncio.sleep(5)
        on_one_core(lab)

        async def send(k):
            await asyncio.sleep(k / 1000)
            try:
                return (await observe(lab.nodes[k % 60], f"s{k}", k // 60 % 5, body="x" * 500))[0] == 201
            except DOWN:
                return False

        return sum(await asyncio.gather(*map(send, range(12000))))


async def main(scratch):
    builds = str(released(scratch) / "echomem"), build(scratch)
    was, cpu = [await heal(scratch, binary) for binary in builds]
    took, takes = [await overload(scratch, binary) for binary in builds]
    figure = f"the heal cost a node {cpu:.1f} s of processor, and the release {was:.1f}; overloaded, the lab stored {takes} claims of 12,000, and the release {took}"
    need(cpu <= 1.1 * was and takes >= 0.9 * took, figure)
    return figure


run(main)
