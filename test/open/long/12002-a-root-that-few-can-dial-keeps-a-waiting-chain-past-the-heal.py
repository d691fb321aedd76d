"""If most nodes reach the first root only by way of others, a waiting chain that crosses nodes is released a link at a time, and outlasts the 60 s on idle cores.

Steps: nine nodes in three zones. The first root is cut off, and its agent observes. Agents on the other eight relay that id from one to the next, DEPTH times, and each
relay gets 202 `pending`. The root's link to the node that has stood in for it heals, so all nodes are joined by two-way links. CONTROL heals all its links.
Right: within 60 s all nodes hold the whole chain.
Promise: ("joined by any path of two-way links") and The known rest of 7001 needs a root that is half full, or a horizon; 11001 needs a large pool.
Cause: mesh/copies/pending/gather.go:begin lends only to tree.Pair.Root, by a direct dial, and goOn gives the round up when that fails. No other node is tried,
nor are loans passed up the tree.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *

DEPTH = int(os.environ.get("DEPTH", 20000))


def leader(nodes):
    """The one that has no uplink in the first tree."""
    last = [
        re.findall("(took|lost) an uplink.* tree=0", (n.dir.parent / f"{n.name}.log").read_text())[-1:]
        for n in nodes
    ]
    found = [n for n, event in zip(nodes, last) if event != ["took"]]
    need(len(found) == 1, f"harness: {len(found)} nodes have no uplink")
    return found[0]


async def main(scratch: Path) -> str:
    rng = random.Random(SEED)
    with make(scratch, 9, "--zones", "a,b,c") as lab:
        await lab.up(180)
        await asyncio.sleep(3)
        root = leader(lab.nodes)
        rest = [n for n in lab.nodes if n is not root]
        split([root], rest)
        last = await say(root, kind="observe", subject="rumour", verdict="exploitable")
        await asyncio.sleep(10)
        second = leader(rest)
        for _ in range(DEPTH):
            last = await say(rng.choice(rest), rng.randrange(5), kind="relay", parents=[last])
        split(*([] if CONTROL else [[root], [n for n in rest if n is not second]]))
        began, cpu = now(), sum(n.cpu_seconds() for n in lab.nodes)
        while (held := min(s.get("claims", 0) for s in await lab.statuses())) <= DEPTH and now() < began + 60:
            await asyncio.sleep(1)
        took, cpu = now() - began, sum(n.cpu_seconds() for n in lab.nodes) - cpu
        figure = f"{took:.0f} s after the heal, all nodes hold {held} of {DEPTH + 1} claims; they have used {cpu / took / 9:.1%} of a core each"
        need(held, f"harness: {figure}")
        need(held > DEPTH, figure)
    return figure


run(main)
