"""In a crowded lab, killing a tenth of the nodes delays the others' claims by seconds.

Steps: 100 nodes on four cores take 500 claims a second. Ten are killed, and started 15 s later. All along, claims are published
  on one survivor and looked for on another.
Right: 99 in 100 are there within 600 ms.
Cause: not known. It was seen on 1,000 nodes, and has yet to show on these 100. It wants a quiet machine. CONTROL=1 kills none.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])


async def delay(nodes, after):
    await asyncio.sleep(after)
    began, (source, reader) = now(), random.sample(nodes, 2)
    claim = await say(source, kind="observe", subject=f"probe {began}", verdict="v")
    while (await reader.call(f"/v1/claims/{claim}"))[0] != 200 and now() < began + 60:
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
        flags = "--rate 500 --batch 2 --burst 1 --duration 200s --warmup 1s --reads 0 --watch 1 --findings 0"
        faulty = ",".join(node.name for node in lab.nodes[1:])
        command = [lab.binary, "load", "--dir", lab.root, "--faulty", faulty, *flags.split()]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as load:
            try:
                await asyncio.sleep(7)
                need(max(await delays(others, 5)) < 0.6, "harness: the lab is slow with no fault")
                for node in killed:
                    node.kill()
                found = await delays(others, 15)
                for node in killed:
                    node.start()
                found += await delays(others, 30)
            finally:
                load.kill()
    p99 = sorted(found)[len(found) * 99 // 100]
    figure = f"the p99 of {len(found)} claims is {p99:.1f} s"
    need(p99 < 0.6, figure)
    return figure


run(main)
