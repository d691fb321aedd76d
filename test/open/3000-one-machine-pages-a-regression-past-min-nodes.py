"""After a resolve, two agents of one machine page a pager that has --min-nodes 2.

Steps: the triage page's pager runs with --min-nodes 2. Agents on two nodes see a bug, it pages, and it is resolved.
Two agents of a third node, and nobody else, then report it again.
Right: no page, since all that has been seen since the resolve comes from one machine. Once a second machine sees it, it pages.
Promise: "Add `--min-nodes 2` so that one broken machine cannot page anybody, or `--min-methods 2` to wait for a second tool." (docs/triage.md)
Cause: under open=true only the count is the open one. `nodes` and `methods` still count the witnesses from before the resolve
(internal/tools/notify/state.go, selection.reachedBy, and the node's threshold and list filter alike).
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, broken = lab.nodes
        pages = scratch / "pages"
        pages.touch()
        flags = "watch --joined --open --min-count 2 --min-nodes 2 --state pager.state --exec".split()
        pager = subprocess.Popen(
            [a.binary, *flags, "cat >>pages"], cwd=scratch, env=a.env(4), stdout=subprocess.DEVNULL
        )

        def events():
            return ["fell" if json.loads(l).get("fell") else "page" for l in pages.read_text().splitlines()]

        async def reaches(n, what):
            async def enough():
                return len(events()) >= n

            await until(enough, 20, what)

        try:
            first = (await observe(a, "png overflow"))[1]
            await observe(b, "png overflow")
            await reaches(1, "harness: the first page")
            await command(a, "resolve", first["finding"])
            await reaches(2, "harness: the fall")
            await level(lab)
            await observe(broken, "png overflow", 0)
            if not CONTROL:
                await observe(broken, "png overflow", 1)
            await level(lab)
            await asyncio.sleep(3)
            need(
                events() == ["page", "fell"], f"one machine alone saw it again, and the pager sent {events()}"
            )
            await observe(b, "png overflow")
            await reaches(3, "a page once a second machine has seen it again")
        finally:
            pager.terminate()
            pager.wait()
    return f"the pager sent {events()}"


run(main)
