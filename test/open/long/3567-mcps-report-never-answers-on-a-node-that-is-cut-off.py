"""MCP's `report` gives no answer for as long as its node cannot judge a publish, where `observe` says to try again after 15 s.

Steps: enrol a node, and start it behind a firewall that keeps it from its lab. Call `report` through it.
Right: an answer within 50 s: the claim, or an error that says to try again.
Promise: "Both clients retry a call for 15 s when ... the answer is 429, 502, 503, 504 or 507." "While the node catches up, a reading
tool fails after 3 s ..., and publishing works but gives no count." (docs/agents.md)
Cause: publishBatch in internal/tools/importer/publish.go waits out `undecided` and 429 with no limit. The command says so on
standard error, but internal/tools/mcp/report.go gives it an OnWait that does nothing.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *
from mcp_agent import Agent

LOG = """==4711==ERROR: AddressSanitizer: heap-buffer-overflow on address 0x602000000015 at pc 0x55d1 bp 0x7ffc sp 0x7ffd
WRITE of size 1 at 0x602000000015 thread T0
    #0 0x55d1c0de1234 in copy_row /src/png/read.c:16:3
    #1 0x55d1c0de3456 in main /src/png/main.c:9:2

SUMMARY: AddressSanitizer: heap-buffer-overflow /src/png/read.c:16:3 in copy_row
"""


async def main(scratch: Path) -> str:
    (scratch / "asan.log").write_text(LOG)
    with make(scratch, 3) as lab:
        await lab.up()
        flags = "--peer", "127.0.1.9:7501", "--agents", "fuzz", "--authority", lab.root / "authority.key"
        await command(lab.nodes[0], "enrol", "node", "new", *flags)
        key = json.loads((lab.root / "nodes/new/agents/fuzz.key").read_text())
        node = Node(
            lab.binary,
            lab.root,
            dict(
                dir="nodes/new", name="new", api="http://127.0.0.1:7500", peer="127.0.1.9:7501", agents=[key]
            ),
        )
        split([node], lab.nodes)
        lab.nodes.append(node)
        node.start()
        await until(node.status, 10, "harness: the node's start")
        with Agent(node, scratch) as agent:
            if CONTROL:
                call = asyncio.to_thread(
                    agent.attempt,
                    "observe",
                    subject="png",
                    verdict="reported",
                    evidence=[{"uri": "s3://asan.log"}],
                )
            else:
                call = asyncio.to_thread(agent.attempt, "report", file="asan.log", project="png")
            began = now()
            try:
                answer = await asyncio.wait_for(call, 50)
            except TimeoutError:
                raise Short("no answer in 50 s") from None
    return f"after {now() - began:.0f} s: {answer['content'][0]['text'][:100]!r}"


run(main)
