""" "Copy the new bundle over its folder" overwrites settings.toml, so a 201 then has both copies on one machine.

Promise: the second copy of a 201 is on another host if the roster has one (docs/api.md).
Steps: two of three nodes have host = 'machine-1'. One is rekeyed by "Rekey a node". The only other machine stops.
Got: 201 stored. tls_cert, api, listen and the rest go the same way, being in the same file.
Right: 202 local.
Cause: a bundle always has a default settings.toml (cluster/bundle.go, write). b2a064e's guide, help and 401 all say to copy it over, and to keep only data/.
CONTROL=1: the bundle's settings.toml is not copied.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 3) as lab:
        a, b, c = lab.nodes
        for node in (a, b):  # two nodes of one machine
            text = re.sub(r"(?m)^host\b.*\n", "", (node.dir / "settings.toml").read_text())
            (node.dir / "settings.toml").write_text(text + "\nhost = 'machine-1'\n")
        await lab.up()
        await command(
            c,
            "enrol",
            "node",
            b.name,
            "--peer",
            f"{b.host}:{urlsplit(b.api).port + 1}",
            "--agents",
            ",".join(x["name"] for x in b.agents),
            "--replace",
            "--out",
            scratch / "new",
            "--authority",
            lab.root / "authority.key",
        )
        b.kill(signal.SIGTERM)
        if CONTROL:
            (scratch / "new" / b.name / "settings.toml").unlink()
        subprocess.run(["cp", "-a", f"{scratch}/new/{b.name}/.", b.dir], check=True)
        for agent in b.agents:
            agent["token"] = json.loads((b.dir / "agents" / f"{agent['name']}.key").read_text())["token"]
        b.api = "http://" + re.search(r"(?m)^api = ['\"](.*)['\"]", (b.dir / "settings.toml").read_text())[1]
        await lab.up()
        await level(lab)
        await asyncio.sleep(3)
        hosts = {n["name"]: n["host"] for n in (await a.get("/v1/roster"))["nodes"]}
        c.kill()
        await asyncio.sleep(4)
        code, claim = await observe(a, "s")
        figure = f"hosts are {hosts}; with the only other machine down, a publish gets {code} {claim.get('status')}"
        need(code == 202, figure)
    return figure


run(main)
