"""800,000 relays of one root are not all released within 60 s of the root on a busy machine.

LONG
Promise: 4 and 5: pending claims are accepted when their parent comes, and connected nodes agree within 60 s.
Steps: three nodes. One is cut off, and has a root. Another has 800,000 relays of it, each dated before the last. That one gets a sixth of
  a core (SHARE), as it had beside other work at a load of 360 on 32 cores. The split heals, and its status is read five times a second.
Right: none is pending 60 s later.
Cause: journal/design/catching-up.md: the ids land all over the range tree, so each refresh hashes most of its leaves again.
CONTROL=1: the node has the core to itself.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *


async def main(scratch):
    total, share = int(os.environ.get("RELAYS", 800_000)), int(os.environ.get("SHARE", 6))
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        split([a, c], [b])
        root = await say(b, kind="observe", subject="s", verdict="v")
        then = datetime.now(timezone.utc) - timedelta(hours=1)

        async def send(first):
            for k in range(first, total // 1000, 5):
                await batch(
                    a,
                    [
                        dict(
                            kind="relay",
                            parents=[root],
                            at=(then - timedelta(microseconds=k * 1000 + j)).isoformat(),
                        )
                        for j in range(1000)
                    ],
                    first,
                )

        await asyncio.gather(*(send(k) for k in range(5)))
        need((await a.status())["pending"] == total, "harness: not all are pending")
        core = str(max(os.sched_getaffinity(0)))
        subprocess.run(
            ["taskset", "-a", "-p", "-c", core, str(a.process.pid)], stdout=subprocess.DEVNULL, check=True
        )
        others = [
            subprocess.Popen(["taskset", "-c", core, sys.executable, "-c", "while True: pass"])
            for _ in range(0 if CONTROL else share - 1)
        ]
        try:
            cpu, began = a.cpu_seconds(), now()
            split()
            while (left := (await a.status()).get("pending")) != 0 and now() < began + 60:
                await asyncio.sleep(0.2)
            figure = f"{now() - began:.0f} s after the heal {left} of {total} are pending; the node had {a.cpu_seconds() - cpu:.1f} s of processor"
        finally:
            for other in others:
                other.kill(), other.wait()
        need(left == 0, figure)
        return figure


run(main)
