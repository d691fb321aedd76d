"""An agent reads a finding through MCP, and observes it with a log that no run wrote.

Right: the count stays 1, as it does with CONTROL, where the agent gives the log that it read of.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *
from mcp_agent import Agent


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        node, seen = lab.nodes[0], {"subject": "png", "verdict": "crashes"}
        with Agent(node, scratch) as witness, Agent(node, scratch, 1) as reader:
            witness.call("observe", **seen, evidence=[{"uri": "s3://runs/17/asan.log"}])
            reader.call("search", subject="png")
            reader.attempt(
                "observe", **seen, evidence=[{"uri": f"s3://runs/{17 if CONTROL else 18}/asan.log"}]
            )
        found = [f["count"] for f in (await node.get("/v1/findings"))["findings"]]
        figure = f"the counts are {found}"
        need(found == [1], figure)
    return figure


run(main)
