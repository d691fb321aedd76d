"""Where `host` names the rack, as the manual advises, a node beside busy programs lets itself have 4% of a core for a heal, and misses the 60 s.

Steps: eight nodes have `host = 'rack1'`. One of them has a core to itself and four fuzzers, as on a machine of its own. A ninth node is cut off, and takes 400,000 claims,
which is one side's part of the brief's ten minutes. The split heals. CONTROL leaves each node's `host` as it was. It needs two cores, and better four.
Right: within 60 s that node holds them all. They cost it 4 s of CPU, and the kernel offers it a fifth of its core.
Promise: The claims do "fit through the processors". settings.md says of `host`: "Name the physical machine or the rack here".
Cause: node/cores.go:shareMachine takes all nodes of one `host` to share this machine's cores. pause/gate.go:floorFor divides those by their number, and a ready node
rests its backlog down to a quarter of that whenever it has waited for a core. A refill and a replay pass the same gate.
Fix: count only the nodes that are seen to share the cores, as by the boot id and the affinity. Or never rest below a quarter of a core while in a heal.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

RACK, CLAIMS, FUZZERS, GROUP = 8, 400_000, 4, 4242


def wrap(node, scratch, *command):
    script = scratch / f"{node.name}.sh"
    script.write_text(f'#!/bin/sh\nexec {" ".join(command)} {node.binary} "$@"\n')
    script.chmod(0o755)
    node.binary = str(script)


def cut_off(node=None):
    """Drops what is sent to a node, and what its group sends to the others. No node heals."""
    rules = f"ip daddr {node.host} drop\nmeta skgid {GROUP} ip daddr 10.9.0.0/24 drop\n" if node else ""
    script = f"table inet s\ndelete table inet s\ntable inet s {{\nchain o {{\ntype filter hook output priority 0\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=script)


async def main(scratch: Path) -> str:
    *shared, own = map(str, sorted(os.sched_getaffinity(0)))
    os.sched_setaffinity(0, map(int, shared))
    subprocess.run(
        "ip address add 10.9.0.1/24 dev lo".split(), check=True
    )  # all nodes on loopback count as on one machine
    with Lab(
        scratch, RACK + 1, "--hosts", ",".join(f"10.9.0.{i + 1}" for i in range(RACK + 1)), "--one-site"
    ) as lab:
        *rack, far = lab.nodes
        busy = rack[2]
        for node in rack * (not CONTROL):
            settings = node.dir / "settings.toml"
            settings.write_text(re.sub(r"(?m)^host = .*\n", "", settings.read_text()) + "host = 'rack1'\n")
        wrap(busy, scratch, "taskset", "-c", own)
        busy.more_env["GOMAXPROCS"] = "1"
        wrap(far, scratch, "setpriv", f"--regid={GROUP}", "--keep-groups")
        for node in lab.nodes:
            node.start()
        await until(rack[0].status, 20, "harness: a node's start")
        await command(rack[0], "found", "--authority", lab.root / "authority.key")
        await level(lab)
        cut_off(far)
        await asyncio.sleep(7)

        async def publish(first):
            for n in range(first, CLAIMS // 1000, 40):
                await batch(
                    far,
                    [
                        {"kind": "observe", "subject": f"crash {n} {i}", "verdict": "exploitable"}
                        for i in range(1000)
                    ],
                    first % 5,
                )

        await asyncio.gather(*map(publish, range(40)))
        fuzzers = [
            subprocess.Popen(["taskset", "-c", own, "sh", "-c", "while :; do :; done"])
            for _ in range(FUZZERS)
        ]
        try:
            cut_off()
            began, cpu = now(), busy.cpu_seconds()
            while (held := (await busy.status()).get("claims", 0)) < CLAIMS and now() < began + 60:
                await asyncio.sleep(1)
            took, cpu = now() - began, busy.cpu_seconds() - cpu
        finally:
            for fuzzer in fuzzers:
                fuzzer.kill()
        others = sum(s.get("claims") == CLAIMS for s in await lab.statuses()) - 1 - (held == CLAIMS)
        figure = f"{took:.0f} s after the heal, the node beside the fuzzers holds {held} of {CLAIMS} claims, and has used {cpu / took:.0%} of its core; {others} others of its rack have all"
        need(held == CLAIMS or others > 1, f"harness: too few cores: {figure}")
        need(held == CLAIMS, figure)
    return figure


run(main)
