"""A Go regression stays closed if its frames have the line numbers that they had before the fix.

Steps: import a panic, and resolve it. Import the log of a later build, with a new --built-at, the same frames, and another date in the line before.
Right: the open count is 1, as with CONTROL, where a frame has moved.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


def stamp():
    return datetime.now(timezone.utc).isoformat()


async def numbers(node, finding):
    f = await node.get(f"/v1/findings/{finding}")
    return f["count"], f["open_count"]


async def imported(node, *args, agent=0):
    out = (await cli(node, "import", *args, "--json", agent=agent))[1]
    return json.JSONDecoder().raw_decode(out[out.index('{"') :])[0]["claims"]


PANIC = """panic: runtime error: slice bounds out of range [:2] with capacity 0

goroutine 1 [running]:
lab.example/tlv.Slice(...)
\t/w/tlv.go:11
main.main()
\t/w/cmd/main.go:8 +0x4b5
"""
LINES = {
    "weekday": ("Mon Dec 28 10:00:00 up", "Fri Jan  8 11:00:00 up"),
    "id": ("2027/01/04 10:00:00 req=3fa9c1de", "2027/01/08 11:00:00 req=b07e44af"),
    "path": ("2027/01/04 10:00:00 GET /a", "2027/01/08 11:00:00 GET /users"),
}


async def main(scratch):
    found, file = {}, scratch / "a.log"
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        for name, (old, new) in LINES.items():
            file.write_text(f"{old}\n{PANIC}")
            bug = (await imported(node, file, "--project", name, "--built-at", stamp()))[0]["finding"]
            await command(node, "resolve", bug)
            file.write_text(new + "\n" + (PANIC.replace(":11", ":14") if CONTROL else PANIC))
            await imported(node, file, "--project", name, "--built-at", stamp(), agent=1)
            found[name] = (await numbers(node, bug))[1]
    need(set(found.values()) == {1}, f"the regressions' open counts are {found}")
    return "the regressions are open"


run(main)
