"""The claims of a long split at 1,333 a second are loaded on two sides at full speed. All nodes must agree within 60 s of the heal, on half a core each."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *


async def main(scratch):
    cores = sorted(os.sched_getaffinity(0))
    size, heal_cores = int(os.environ.get("NODES", 4)), int(os.environ.get("HEAL_CORES", 2))
    with make(scratch, size) as lab:
        N = lab.nodes
        sides = N[: size // 2], N[size // 2 :]
        await lab.up()

        def pin(cpus):
            for n in N:
                subprocess.run(
                    ["taskset", "-a", "-p", "-c", ",".join(map(str, cpus)), str(n.process.pid)],
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,
                )

        total, serial, figures = 0, iter(range(10**9)), []
        for minutes in map(float, os.environ.get("MINUTES", "60").split(",")):
            split(*sides)
            await asyncio.sleep(6)
            batches, began = int(minutes * 40), now()  # of 1,000, on each side

            async def load(node, agent, count):
                for _ in range(count):
                    k = next(serial)
                    hot = lambda j: f"hot {k // 4}" if j == 0 else f"crash {k}-{j}"
                    data = (
                        '{"claims":['
                        + ",".join(
                            '{"kind":"observe","subject":"%s","verdict":"exploitable"}' % hot(j)
                            for j in range(1000)
                        )
                        + "]}"
                    ).encode()
                    for _ in range(500):
                        if (await raw(node, "/v1/claims/batch", data, agent, keep=False))[0] == 200:
                            break
                        await asyncio.sleep(0.2)

            await asyncio.gather(
                *(load(side[i % len(side)], i, batches // 4) for side in sides for i in range(4))
            )

            async def sides_level():
                return len({s.get("digest") for s in await lab.statuses()}) == 2

            await until(sides_level, 120, "harness: each side level")
            await asyncio.sleep(max(6, began + 31 - now()))
            total += batches // 4 * 8000
            pin(cores[:heal_cores])
            cpu, loaded = [n.cpu_seconds() for n in N], now() - began
            split()
            took = await lab.agree(total, 400)
            cpu = max(n.cpu_seconds() - c for n, c in zip(N, cpu))
            pin(cores)
            figures.append((took, f"{minutes:g} min: {took:.0f} s"))
            print(
                f"{minutes:g} min (loaded in {loaded:.0f} s): agreed in {took:.1f} s, {cpu:.1f} CPU s on the worst node, peak RSS {max(map(peak_mib, N))} MiB, private {max(n.private_mib() for n in N):.0f}, load {os.getloadavg()[0]:.0f}"
            )
        figure = f"{size} nodes on {heal_cores} cores agreed after " + ", ".join(f for _, f in figures)
        need(max(t for t, _ in figures) <= 60, figure)
    return figure


run(main)
