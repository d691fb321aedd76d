"""The page's lineage says "2 independent origins" of one log and its copy.

Steps: import one log with --run, and again as another agent without. Derive from both. CONTROL gives no --run.
Right: the origins are not called independent.
Cause: a guess: markCopies in internal/web/page compares the runs in the lineage, and lacks the claim that ties the log to its job.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from browser import *
from crash_logs import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        log = crash_log(scratch, 711)
        own = await imported(node, log, *(() if CONTROL else ("--run", "job-17")))
        copy = await imported(node, log, agent=1)
        need(copy.get("reason") == "copied", "harness: the second import is no copy")
        both = await say(
            node,
            2,
            kind="derive",
            subject=own["subject"],
            verdict="exploitable",
            parents=[own["id"], copy["id"]],
        )
        with Browser(scratch, node) as browser:
            figure = re.search(
                r"This claim rests on [^.]*", browser.text(f"#/claim?id={both}", "[data-key=lineage]")
            )[0]
        need("2 independent" not in figure, figure)
    return figure


run(main)
