"""After two fifths of a lab restart, the heal feeds itself: a minute later, under a load that took three quarters of the cores, they are full, and nodes that stayed up refuse reads.

Steps: 100 nodes on four cores take a steady load, set so that the cores are about 76% busy. Forty are killed, and started 15 s later.
What they have missed is about two seconds of work for those cores. Watch from 30 s to 60 s after that.
Right: the lab again stores what it is offered, and no node that stayed up refuses reads.
Promise: "Killing, pausing, cutting off or restarting a node may cost time" (docs/guarantees.md), and "Being cut off, one frozen peer and the healing of a split
cause no refusal" (docs/reference/api.md). It is the cause of README's bug 2060.
Cause: internal/mesh/repair. While any peer is healing, rivals.go (isBacklog) takes 64 missing claims for a backlog, on ready nodes too, and live claims that are on
their way are that many. intake.go (ingest) keeps them off the trees, so each tree link has a gap and each neighbour pulls in turn. A pull that takes a second
is not routine (isRoutine), so it renews the heal. In the end most live claims travel by comparison, at several times the cost. isThrough guards against this only after a split.
CONTROL=1 restarts nothing.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *

NODES, BUSY = int(os.environ.get("NODES", 100)), float(os.environ.get("BUSY", 0.76))
AFTER = int(os.environ.get("AFTER", 30))
CORES = sorted(os.sched_getaffinity(0))[:4]
os.sched_setaffinity(0, CORES)


def ticks():
    rows = [line.split() for line in open("/proc/stat")]
    rows = [list(map(int, row[1:9])) for row in rows if row[0] in [f"cpu{c}" for c in CORES]]
    return sum(map(sum, rows)), sum(row[3] + row[4] for row in rows)


async def busy(seconds):
    before = ticks()
    await asyncio.sleep(seconds)
    all_, idle = (b - a for a, b in zip(before, ticks()))
    return 1 - idle / all_


def offer(lab, rate, seed):
    flags = f"--rate {rate} --seed {seed} --batch 2 --burst 1 --duration 400s --warmup 1s --reads 0 --watch 1 --findings 0"
    faulty = ",".join(node.name for node in lab.nodes[1:])
    return subprocess.Popen(
        [lab.binary, "load", "--dir", lab.root, "--faulty", faulty, *flags.split()],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )


async def main(scratch):
    memory = scratch / "memory"  # so that no disk is to blame
    memory.mkdir()
    need(subprocess.run(["mount", "-t", "tmpfs", "lab", memory]).returncode == 0, "harness: mount failed")
    load = None
    try:
        with make(memory, NODES) as lab:
            await lab.up(120)
            rate = int(os.environ.get("RATE", 50_000 // NODES))
            for attempt in range(4):
                load = offer(lab, rate, attempt + 1)
                await asyncio.sleep(7)
                usual = await busy(5)
                if abs(usual - BUSY) < 0.08:
                    break
                need(attempt < 3, f"harness: no rate keeps the cores {BUSY:.0%} busy")
                load.kill()
                load.wait()
                rate = int(rate * BUSY / usual)
            restarted = [] if CONTROL else random.Random(SEED).sample(lab.nodes[1:], NODES * 2 // 5)
            others = [node for node in lab.nodes if node not in restarted]
            for node in restarted:
                node.kill()
            await asyncio.sleep(15)
            for node in restarted:
                node.start()
            await asyncio.sleep(AFTER)

            async def look():
                seen = await asyncio.gather(*(node.status() for node in others))
                return (
                    now(),
                    sorted(s.get("claims", 0) for s in seen)[len(seen) // 2],
                    {n.name for n, s in zip(others, seen) if s.get("state") != "ready"},
                )

            looks, cores = [await look()], asyncio.create_task(busy(30))
            while not cores.done():
                await asyncio.sleep(5)
                looks.append(await look())
            need(load.poll() is None, "harness: the load has ended")
            stored = (looks[-1][1] - looks[0][1]) / (looks[-1][0] - looks[0][0])
            refusing = set().union(*(l[2] for l in looks))
            figure = (
                f"{rate} claims a second kept the cores {usual:.0%} busy; {AFTER} to {AFTER + 30} s after the restart they are {cores.result():.0%} busy,"
                f" the lab stores {stored:.0f} a second, and {len(refusing)} of the {len(others)} nodes that stayed up refused reads"
            )
            need(not refusing and stored > 0.85 * rate, figure)
            return figure
    finally:
        if load:
            load.kill()
            load.wait()
        subprocess.run(["umount", "-l", memory])


run(main)
