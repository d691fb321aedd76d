"""A joined bug's row on the page has the group's count beside the messages of one member.

Steps: join two findings, of which the second has three witnesses, and list joined bugs. The group's page also omits a rival verdict on its other member.
Right: the row has at least as many messages as its count.
Cause: withGroupNumbers in internal/web/page/findings.js takes the group's numbers, and those lack `claims`.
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
        for agent in (2, 3):
            await observe(node, "png B", agent)
        with Browser(scratch, node) as browser:
            count, messages = [
                int(browser.text("#/?joined=1&q=png&verdict=exploitable", f"main tbody tr > :nth-child({i})"))
                for i in (1, 3)
            ]
        figure = f"Count {count}, Messages {messages}"
        need(count == 4, f"harness: the row is not joined: {figure}")
        need(messages >= count, figure)
    return figure


run(main)
