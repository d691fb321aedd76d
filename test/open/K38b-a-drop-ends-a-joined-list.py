"""A drop between two pages ends a joined list, though every item of it is kept.

Steps: under a total, read the first page of the confirmed findings, joined. Let lone claims expire, and read on. CONTROL lets none expire.
Right: the pages give each kept finding once.
Cause: later pages keep the order of the first, and after a drop the node no longer has the groups of that moment.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        a = lab.nodes[0]
        await short_policy(lab, "--total", "10000")
        bugs = [f"bug {i}" for i in range(4)]
        for bug in bugs:
            await observe(a, bug, 0), await observe(a, bug, 1)
        path = "/v1/findings?joined=true&min_count=2&limit=2"
        page = await a.get(path)
        listed = page["findings"]
        if not CONTROL:
            await noise(a, 20)
            await pass_horizon([a])
        while page.get("next"):
            code, page = await a.call(f"{path}&after={quote(page['next'], safe='')}")
            need(code == 200, f"the next page gets {code}: {page.get('detail')}")
            listed += page["findings"]
        subjects = sorted(finding["subject"] for finding in listed)
        need(subjects == bugs, f"the pages gave {subjects}")
    return "the pages gave each finding once"


run(main)
