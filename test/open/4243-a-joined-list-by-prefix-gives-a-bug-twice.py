"""A joined list by prefix gives one bug twice, if an older member reaches the node between two pages.

Steps: "bug z" is observed on a node that is cut off. On the others "bug a" is confirmed and linked to it. Read the first page of
joined=true&prefix=bug&limit=1, which is "bug a". Heal the split, and read the other pages.
Right: the bug is listed once, or `after` gets 422 (what the fix of 3363 left).
Promise: `joined=true` lists a bug once; "Later pages keep the order and the groups of the first" (docs/reference/api.md).
Cause: selection.measure (query/findings.go) uses the present groups for a finding accepted after the first page, and mayList passes any
leader >= first.Claims, though other members of its group were there to be listed at the first page.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        if not CONTROL:
            split([a, b], [c])
        await observe(c, "bug z", 0)
        await asyncio.sleep(0.2)
        for subject in "bug a", "bug m", "bug n":
            await observe(a, subject, 0), await observe(a, subject, 1)
        for node in a, b:
            await say(node, 3, kind="observe", subject="bug a", same_as="bug z")
        await asyncio.sleep(1)
        path = "/v1/findings?joined=true&prefix=bug&limit=1"
        page = await a.get(path)
        listed = page["findings"]
        split()
        await level(lab)
        while "next" in page:
            code, page = await a.call(f"{path}&after={quote(page['next'])}")
            listed += page.get("findings", [])
        figure = f"listed {[(f['subject'], f['count'], f['joined_count']) for f in listed]}"
        need(code == 422 or sum(f["subject"] in ("bug a", "bug z") for f in listed) == 1, figure)
    return figure


run(main)
