"""One report counts once.

Steps: Reader::get and Writer::get are in one anonymous namespace, and the lab is split. On one side Ada imports clang's log of each.
On the other, Bo imports her log of Writer. The split heals.
Got: Reader's finding, "get < main", has 2. Right: every count is 1.
Cause: Bo's node knows neither function, so his copy takes the name that the first report of any such crash takes (internal/sanitizer/twin.go).
CONTROL=1: there is no split.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    for pid, name in enumerate(["Reader", "Writer"]):
        (scratch / name).write_text(
            f"=={pid}==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n"
            f"    #0 0x51 in (anonymous namespace)::{name}::get(int) /w/a.cc:{3 + pid}\n    #1 0x52 in main /w/a.cc:30\n"
        )
    with make(scratch, 4) as lab:
        await lab.up()
        a, b, c, d = lab.nodes
        if not CONTROL:
            split([a, b], [c, d])
        await command(a, "import", scratch / "Reader", scratch / "Writer", "--project", "p")
        if CONTROL:
            await level(lab)
        await command(d, "import", scratch / "Writer", "--project", "p")
        split()
        await level(lab)
        got = {f["subject"]: f["count"] for f in (await a.get("/v1/findings"))["findings"]}
    need(list(got.values()) == [1, 1], f"only Ada ran anything: {got}")
    return got


run(main)
