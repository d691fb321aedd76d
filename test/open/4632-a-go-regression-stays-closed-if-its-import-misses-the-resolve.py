"""A Go panic in code newer than the fix stays resolved if its import does not see the resolve: it came first, or its node was cut off.

Steps: Ann imports a panic. A fix is merged. Bob imports the same panic at other lines, with a --built-at after the fix.
(a) Ann then resolves with --at the fix's time, as docs/triage.md says. (b) She resolved before, but Bob's node was cut off until later.
Right: open count 1, as when the resolve reaches Bob's node first (the control).
Promise: "A panic that prints as it did before its resolve reopens the finding, if its `--built-at` is no older than the resolve, and its frames'
line numbers ... differ" (docs/import.md). "cutting off ... a node may cost time, and never a right answer" (docs/guarantees.md).
Cause: importer/reruns.go, judge, decides once, by a stale read of the resolve at the time of the import. This is what is left of bug 3003.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

LOG = """{date} listening on :8080
panic: runtime error: slice bounds out of range [:2] with capacity 0

goroutine 1 [running]:
lab.example/tlv.Slice(...)
\t/w/tlv.go:{line}
main.main()
\t/w/cmd/main.go:8 +0x4b5
"""
OLD, NEW = LOG.format(date="2027/01/04 10:00:00", line=11), LOG.format(date="2027/01/08 17:31:09", line=14)


def stamp():
    return datetime.now(timezone.utc).isoformat()


async def bug(node, project):
    found = (await node.get(f"/v1/findings?prefix={project}"))["findings"]
    need(len(found) == 1, f"harness: {project} has {len(found)} findings")
    return found[0]


async def main(scratch: Path) -> str:
    seen, old, new = {}, scratch / "old.log", scratch / "new.log"
    old.write_text(OLD)
    new.write_text(NEW)
    with make(scratch, 5) as lab:
        await lab.up()
        ann, bob = lab.nodes[0], lab.nodes[4]
        for how in ["connected"] if CONTROL else ["first", "split"]:
            await command(ann, "import", old, "--project", how, "--built-at", stamp())
            await level(lab)
            resolve = ("resolve", (await bug(ann, how))["id"], "--at", stamp())
            if how == "split":
                split(lab.nodes[:3], lab.nodes[3:])
            if how != "first":
                await command(ann, *resolve)
                await asyncio.sleep(1)
            code, out = await cli(bob, "import", new, "--project", how, "--built-at", stamp())
            need(code == 0, f"harness: {out}")
            if how == "first":
                await command(ann, *resolve)
            split()
            await level(lab)
            seen[how] = (await bug(ann, how))["open_count"]
    need(set(seen.values()) == {1}, f"the regression's open count is {seen}")
    return "the regression is open"


run(main)
