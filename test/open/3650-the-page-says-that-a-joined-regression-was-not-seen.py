"""The page says "not seen since" of a resolved bug that was seen again under a joined subject.

Steps: join A and B, resolve A, observe B again, and open A's page. CONTROL observes A again instead.
Right: the page does not say that nobody has seen it.
Cause: resolution in internal/web/page/finding.js goes by the finding's own open count.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from browser import *


async def main(scratch: Path) -> str:
    with make(scratch, 2) as lab:
        await lab.up()
        node = lab.nodes[0]
        a, b = [
            (await observe(node, subject, agent))[1]["finding"]
            for agent, subject in enumerate(("png A", "png B"))
        ]
        await level(lab)
        for each in lab.nodes:
            await command(each, "same", a, "--as", b)
        await level(lab)
        await command(node, "resolve", a)
        await observe(node, "png A" if CONTROL else "png B", 2)
        with Browser(scratch, node) as browser:
            figure = browser.text(f"#/finding?id={a}", "#resolved")
        need("not seen since" not in figure, figure)
    return figure


run(main)
