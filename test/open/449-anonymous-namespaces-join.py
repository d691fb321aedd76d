"""Two bugs are never one finding.

Steps: gcc's logs of crashes in Reader::get and Writer::get, both in one file's anonymous namespace and called by main.
Got: one finding of 2, "get < main". Right: two of 1.
Cause: gcc prints both as "get", as it does one function whose line has moved.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    def crash(pid, top):
        return (
            f"=={pid}==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n    #0 0x51 in {top}\n    #1 0x52 in main /w/a.cc:30\n"
            "SUMMARY: AddressSanitizer: SEGV\n"
        )

    with make(scratch, 1) as lab:
        await lab.up()
        for agent, (text, *flags) in enumerate(
            [
                [crash(7, "get /w/a.cc:3")],
                [crash(8, "get /w/a.cc:9")],
            ]
        ):
            (scratch / "file").write_text(text)
            await cli(lab.nodes[0], "import", scratch / "file", "--project", "p", *flags, agent=agent)
        got = {f["subject"]: f["count"] for f in (await lab.nodes[0].get("/v1/findings"))["findings"]}
    need(list(got.values()) == [1, 1], f"{got}")
    return got


run(main)
