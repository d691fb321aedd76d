"""MCP's `fetch` leaves out a file of a standing claim, with no word, if another claim is retracted between two of its pages.

Steps: two agents attach 10 inputs each to one finding. Fetch the first page, of 16. The first agent retracts. Fetch with `next`.
Right: all the second agent's 10 files are written, or the call is refused so that it is begun again.
Promise: "If there is more, the answer gives next, to pass as after." (docs/agents.md) "If a list cannot go on without a gap, after gets 422" (docs/reference/api.md)
Cause: saveSome in internal/tools/mcp/fetch.go pages by offset, in a list from which withdrawn claims vanish.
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
        node, claims = lab.nodes[0], []
        for agent in (1, 2):
            files = [scratch / f"crash-{agent}-{i}" for i in range(10)]
            for file in files:
                file.write_text(file.name)
            flags = [part for file in files for part in ("--attach", file)]
            claims.append(
                json.loads(
                    await command(
                        node, "observe", "libpng png_read_row", "exploitable", "--json", *flags, agent=agent
                    )
                )
            )
        with Agent(node, scratch) as model:
            page = model.call("fetch", id=claims[0]["finding"], out="inputs")
            need("next" in page, "harness: there is one page")
            if not CONTROL:
                await say(node, 1, kind="retract", parents=[claims[0]["id"]])
            last = model.attempt("fetch", id=claims[0]["finding"], out="inputs", after=page["next"])
        written, said = (
            len(list((scratch / "inputs").glob("crash-2-*"))),
            last["content"][0]["text"].splitlines()[0],
        )
        figure = f"{written} of the standing claim's 10 files were written, and the last page said {said!r}"
        need(written == 10 or last.get("isError"), figure)
    return figure


run(main)
