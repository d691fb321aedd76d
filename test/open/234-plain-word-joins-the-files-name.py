"""The program's own output is not published, and changes no subject.

Steps: gcc's UBSan with no stack, in a file of the build's own folder. In Bo's run the program has printed "loading" with no line end.
Got: a second finding, "loadingsum.c:3". Right: one finding, or Bo's report refused.
Cause: nothing in the log tells that from a file of that name (internal/sanitizer/undefined.go, mayBeGlued).
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    line = "sum.c:3:30: runtime error: signed integer overflow: 2147483647 + 1 cannot be represented in type 'int'\n"
    with make(scratch, 1) as lab:
        await lab.up()
        for agent, (text, *flags) in enumerate([[line], ["loading" + line]]):
            (scratch / "file").write_text(text)
            await cli(lab.nodes[0], "import", scratch / "file", "--project", "p", *flags, agent=agent)
        got = {f["subject"]: f["count"] for f in (await lab.nodes[0].get("/v1/findings"))["findings"]}
    need(list(got) == ["p signed-integer-overflow sum.c:3"], f"{got}")
    return got


run(main)
