"""While a crowded fleet's machines are replaced, nodes that were not touched refuse reads.

Steps: 6 permanent and 200 ephemeral nodes share four cores, under 20 claims a second. An eighth of the machines vanish at a time, and fresh copies
  of their bundles start at new addresses. All along, the permanent nodes are read. CONTROL=1 replaces none.
Right: they answer every read.
Cause: not traced. Each new address is a record that every node must take, and each new machine refills. It wants a quiet machine.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from coverage_probe import *

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
SLOTS, AT_ONCE, SECONDS = 200, 25, 180


async def install(slots, machine, scratch):
    """Start fresh copies of some bundles, each at an address of its own, and wait until they are ready."""
    for slot in slots:
        shutil.rmtree(slot.dir)
        shutil.copytree(scratch / "bundles" / slot.name, slot.dir)
        slot.host = f"127.1.{machine}.{int(slot.name[1:])}"
        setting(slot, "peer", f"{slot.host}:7000")
        slot.start()
    for slot in slots:
        need(await ready(slot, 300), f"harness: {slot.name} is not ready")


def vanish(slots):
    hosts = ",".join(slot.host for slot in slots)
    rules = f"table inet gone {{\nchain i {{\ntype filter hook input priority 0\nip saddr {{ {hosts} }} drop\nip daddr {{ {hosts} }} drop\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=rules)
    for slot in slots:
        slot.kill()


async def main(scratch):
    with make(scratch, 6, "--ephemeral", str(SLOTS)) as lab:
        permanent, slots = lab.nodes[:6], lab.nodes[6:]
        groups = [slots[first : first + AT_ONCE] for first in range(0, SLOTS, AT_ONCE)]
        shutil.copytree(slots[0].dir.parent, scratch / "bundles")
        await serving(*permanent)
        await covering(permanent, 6)
        for group in groups:
            await install(group, 0, scratch)
        claim, answers, replaced = await stored(permanent[0], "first"), defaultdict(int), 0

        async def use(node):
            while True:
                await observe(node, f"bug {random.random()}")
                code, reply = await node.call(f"/v1/claims/{claim}")
                answers[code if code == 200 else f"{code} {reply.get('reason', '')[:60]}"] += 1
                await asyncio.sleep(0.3)

        await level(lab, 300)
        users = asyncio.gather(*map(use, permanent))
        await asyncio.sleep(20)
        need(set(answers) == {200}, f"harness: reads are refused with no fault: {dict(answers)}")
        end = now() + SECONDS
        while now() < end and set(answers) == {200} and not users.done():
            await asyncio.sleep(1)
            if not CONTROL:
                group = groups[replaced // AT_ONCE % len(groups)]
                vanish(group)
                await install(group, 1 + replaced // SLOTS, scratch)
                replaced += AT_ONCE
        if users.done():
            users.result()
        users.cancel()
        await asyncio.wait([users])
        users.exception()
    figure = f"with {replaced} machines replaced, the permanent nodes answered {dict(answers)}"
    need(set(answers) == {200}, figure)
    return figure


run(main)
