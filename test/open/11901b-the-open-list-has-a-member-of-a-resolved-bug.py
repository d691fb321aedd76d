"""Three agents see crash A, and one sees B. A curator joins them, and B is resolved, which closes the sightings of both. `findings --open --min-count 2` still lists A.

Promise: (a resolve closes the sightings in the finding and its group), and `findings --help`: "--open: leave out what is resolved".
Cause: without `joined`, the API's `open` and `min_count` (internal/query) go by a finding's own resolves.
With CONTROL the resolve names A.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def curator(lab):
    node = lab.nodes[0]
    name = node.agents[4]["name"]
    await authority(lab, node, "enrol", "agent", name, "--node", node.name, "--replace", "--curator=true")
    node.agents[4]["token"] = json.loads((node.dir / "agents" / f"{name}.key").read_text())["token"]
    await asyncio.sleep(1)
    return 4


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        node, judge = lab.nodes[0], await curator(lab)
        a = [(await observe(node, "crash-a", agent))[1]["finding"] for agent in range(3)][0]
        b = (await observe(node, "crash-b", 3))[1]["finding"]
        await command(node, "same", "crash-a", "--as", "crash-b", agent=judge)
        await command(node, "resolve", a if CONTROL else b)
        need((await node.get(f"/v1/findings/{a}"))["joined_open_count"] == 0, "harness: the bug is open")
        listed = json.loads(await command(node, "findings", "--open", "--min-count", "2", "--json"))[
            "findings"
        ]
    figure = f"the bug has an open count of 0, and the open list has {[(f['subject'], f['open_count']) for f in listed]}"
    need(not listed, figure)
    return figure


run(main)
