"""Ann sees crash B, and later calls it harmless. Bob sees crash A, and a curator joins the two. MCP's `explain` of A counts Ann as a witness of the bug, and does not say that she has changed her verdict.
The command and the page both do.

Promise: the tool's own schema: `changed` has the "witnesses that have since given the subject an unrelated verdict". Every member of a joined bug should tell the same.
Cause: internal/tools/mcp/explain.go shows the explanation's own `changed`, and not `joined.changed`.
With CONTROL the model asks about B.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *
from mcp_agent import Agent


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
        b = (await observe(node, "crash-b", 0))[1]["finding"]
        await observe(node, "crash-b", 0, verdict="harmless")
        a = (await observe(node, "crash-a", 1))[1]["finding"]
        await command(node, "same", "crash-a", "--as", "crash-b", agent=judge)
        need(
            f"{node.agents[0]['name']}: harmless" in await command(node, "explain", a),
            "harness: the command shows no change",
        )
        with Agent(node, scratch, 2) as model:
            answer = model.call("explain", id=b if CONTROL else a)
    told = "harmless" in json.dumps([answer["changed"], (answer.get("joined") or {}).get("changed")])
    figure = f"one of the bug's two witnesses has since called it harmless, and `changed` {'says so' if told else 'is empty'}"
    need(told, figure)
    return figure


run(main)
