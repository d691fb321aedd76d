"""A joined pager works for half a millisecond or more on each claim of a linked subject, so one import holds up every other page.

Steps: two findings are linked. The pager of docs/triage.md runs. One command imports 20,000 past runs of them, each with its `at`,
newest first. Then two agents report a new bug. CONTROL leaves the link out. ORDER=oldest sorts the file the other way.
Right: the new bug pages within 5 s.
Promise: `watch` reports each bug that reaches the threshold; 3745 and 5033 are this stall for findings that are not joined.
Cause: followSome, in internal/query/watch/watch.go, ends its stride and starts a scan at each claim of a linked subject, and that
evaluates the group before and after. It has nothing like `quiet` or `changesNothing`.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from pagers import *


async def main(scratch):
    with make(scratch, 2) as lab:
        await lab.up()
        node, began = lab.nodes[0], datetime.now(timezone.utc)
        ages = range(20_000)[:: -1 if os.environ.get("ORDER") == "oldest" else 1]
        lines = [
            dict(
                kind="observe",
                subject="AB"[i % 2],
                verdict="reported",
                run=f"job-{i}",
                at=(began - timedelta(seconds=i)).isoformat(),
            )
            for i in ages
        ]
        file = scratch / "history.jsonl"
        file.write_text("".join(json.dumps(line) + "\n" for line in lines))
        async with Pager(scratch, "--verdict", "reported", "--joined", "--open", "--min-count", "2") as pager:
            await pager.start(node)
            for subject in "A", "B":
                for agent in 1, 2:
                    await say(node, agent, kind="observe", subject=subject, verdict="reported")
            await pager.tells("A")
            for each in [] if CONTROL else lab.nodes:
                await say(each, 4, kind="observe", subject="A", same_as="B")
            await level(lab)
            used = node.cpu_seconds()
            await command(node, "import", file)
            for agent in 1, 2:
                await say(node, agent, kind="observe", subject="new bug", verdict="reported")
            asked = now()
            await pager.tells("new bug", limit=180)
            figure = f"a new bug paged after {now() - asked:.1f} s, and the node used {node.cpu_seconds() - used:.1f} s of CPU"
            need(now() - asked < 5, figure)
            return figure


run(main)
