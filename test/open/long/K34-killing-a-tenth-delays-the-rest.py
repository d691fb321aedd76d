"""In a crowded lab, killing a tenth of the nodes delays the others' claims by seconds.

Steps: 100 nodes on four cores take 500 claims a second. Ten are killed, with their packets dropped, and started 90 s later. All along,
  claims are published on one survivor, again if it refuses, and looked for on another.
Right: 99 in 100 are there within 5 s. The target is 600 ms, but other work on these cores can miss that with no fault.
Cause: not traced. Here it shows after the return, while the ten catch up on the same cores. It wants a quiet machine. CONTROL=1 kills none.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
LIMIT = 5


async def delay(nodes, after):
    await asyncio.sleep(after)
    began, (source, reader) = now(), random.sample(nodes, 2)
    while (reply := await observe(source, f"probe {began}"))[0] in (429, 503) and now() < began + 60:
        await asyncio.sleep(0.5)
    while (await reader.call(f"/v1/claims/{reply[1].get('id')}"))[0] != 200 and now() < began + 60:
        await asyncio.sleep(0.02 if now() < began + 1 else 0.5)
    return now() - began


async def delays(nodes, seconds):
    """Ten probes begin each second. If each waited for the last, a long stall would count only once."""
    return await asyncio.gather(*(delay(nodes, i / 10) for i in range(10 * seconds)))


async def main(scratch):
    with make(scratch, 100) as lab:
        await lab.up(120)
        killed = [] if CONTROL else random.Random(SEED).sample(lab.nodes[1:], 10)
        others = [node for node in lab.nodes if node not in killed]
        flags = "--rate 500 --batch 2 --burst 1 --duration 300s --warmup 1s --reads 0 --watch 1 --findings 0"
        faulty = ",".join(node.name for node in lab.nodes[1:])
        command = [lab.binary, "load", "--dir", lab.root, "--faulty", faulty, *flags.split()]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as load:
            try:
                await asyncio.sleep(7)
                need(max(await delays(others, 5)) < LIMIT, "harness: the lab is slow with no fault")
                if killed:
                    split(killed, others)
                for node in killed:
                    node.kill()
                away = await delays(others, 90)
                split()
                for node in killed:
                    node.start()
                back = await delays(others, 30)
            finally:
                load.kill()
    during, after = (sorted(found)[len(found) * 99 // 100] for found in (away, back))
    figure = f"the p99 is {during:.1f} s while they are away, and {after:.1f} s after their return"
    need(max(during, after) < LIMIT, figure)
    return figure


run(main)
