"""Nodes that are taken back by rekeying wait for ever for a machine that was retired long ago, and refuse reads and publishes.

Promise: docs/operations.md, "Retire a machine" (a retired node no longer counts in the size of the lab; "To take one back, rekey it"), and
  "Rekey a node" ("If you rekey half or more at once, start them all before you wait for any. Retire dead machines first").
Steps:   five nodes. One is drained, retired and stopped, by the guide. Later each side of an even split runs `retire --unreachable --yes`
         (155), and the split heals. All four are rekeyed in one command, keep data/, and are started. The network is whole.
Got:     all four hold every claim, stay catching_up, and give 503 to reads and to publishes. They wait for the fifth, which cannot be retired again.
Right:   ready, as at d75eae1.
Cause:   108b95a. A retired name is rekeyed as joining, so identity/view.go puts every retired node that ever had an address back on the
         roster. Only those count (coverage.Follow), and only those can make a node known (fdf94d3, coverage.ListedBy).
CONTROL=1: the lab never had the fifth machine."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 4 if CONTROL else 5) as lab:
        key = ("--authority", lab.root / "authority.key")
        await lab.up()
        a, b, c, d = lab.nodes[:4]
        ids = await batch(a, [dict(kind="observe", subject=f"s {i}", verdict="v") for i in range(100)])
        await level(lab)
        if not CONTROL:
            old = lab.nodes[4]
            await command(old, "drain", "--dir", old.dir)
            await command(a, "retire", old.name, *key)
            lab.nodes.pop().kill(signal.SIGTERM)
            await level(lab)
        split([a, b], [c, d])
        await asyncio.sleep(13)
        for node in a, c:
            await command(node, "retire", "--unreachable", "--yes", *key)
        split()

        async def told():
            return all(s.get("retired") for s in await lab.statuses())

        await until(told, 40, "harness: the retirements spread")
        await level(lab)
        peers = {e["name"]: e["peer"] for e in json.loads((lab.root / "cluster.json").read_text())["nodes"]}
        members = scratch / "members"
        members.write_text(
            "".join(f"{n.name} {peers[n.name]} {' '.join(x['name'] for x in n.agents)}\n" for n in lab.nodes)
        )
        out = await command(
            a, "enrol", "node", "--members", members, "--replace", "--out", scratch / "new", "--json", *key
        )
        entries = {
            e["name"]: e for e in next(json.loads(l) for l in out.splitlines() if l.startswith("{"))["nodes"]
        }
        for n in lab.nodes:
            n.kill(signal.SIGTERM)
        for n in lab.nodes:
            settings = (n.dir / "settings.toml").read_text()  # which d75eae1 would overwrite
            shutil.copytree(scratch / "new" / n.name, n.dir, dirs_exist_ok=True)
            (n.dir / "settings.toml").write_text(settings)
            n.agents = entries[n.name]["agents"]
            n.start()
        await ready(a, 45)
        await ready(d, 3)
        reads = [(await n.call(f"/v1/claims/{ids[0]}"))[0] for n in lab.nodes]
        publishes = [(await observe(n, "later"))[0] for n in lab.nodes]
        s = await a.status()
        figure = f"reads {reads}, publishes {publishes}; {s['state']} at {s['connected']} of {s['roster']} with {s['claims']} claims: {s.get('reason')}"
        if set(reads) != {200}:
            figure += f"; retire --unreachable: {(await cli(a, 'retire', '--unreachable', '--yes', *key))[1].strip()!r}; ready after that: {await ready(a, 8)}"
        need(set(reads) == {200} and 503 not in publishes, figure)
        return figure


run(main)
