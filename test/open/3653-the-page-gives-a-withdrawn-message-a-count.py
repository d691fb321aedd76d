"""The page shows Count 1 for a retracted observation and its relay, and the relay reads as if the relayer had retracted it.

Steps: observe, relay that as another agent, retract the observation, and open the finding's messages.
Right: no message of a finding with a count of 0 shows a count of 1.
Cause: messageRow in internal/web/page/finding.js shows a claim's own count, which is of its origins whether they stand or not.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from browser import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        seen = (await observe(node, "png"))[1]
        await say(node, 1, kind="relay", parents=[seen["id"]])
        await say(node, kind="retract", parents=[seen["id"]])
        with Browser(scratch, node) as browser:
            browser.text(f"#/finding?id={seen['finding']}", "[data-key=messages]")
            shown = json.loads(
                browser.wait(
                    "JSON.stringify([...document.querySelectorAll('[data-key=messages] tbody tr > :nth-child(5)')].map((c) => c.innerText))"
                )
            )
        need(shown, "harness: the page has no messages")
        figure = f"the messages show the counts {shown}"
        need("1" not in shown, figure)
    return figure


run(main)
