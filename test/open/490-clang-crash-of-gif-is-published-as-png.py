"""Two bugs that clang names apart become one finding, under the name of the first.

Promise: docs/import.md, names lose their scope only "where that cannot join `png::parse` and `gif::parse`"; journal 449, "two bugs are never one finding".
Steps: one file has static png::peek and static gif::peek. Four agents import real logs in turn: clang's png, gcc's png, gcc's gif, clang's gif.
Got: one finding, "png::peek < main", of 4. clang's report of gif::peek is published under png::peek, as every later one will be.
Right: clang's two reports are in two findings, as at d75eae1.
Cause: 13062e6. gcc's gif report joins png's finding as SameFunctions. importer/twins.go, likenessTo, then lets that one report at the same line
outweigh clang's own report of png::peek, which proves OtherFunctions.
CONTROL=1 leaves gcc's gif report out.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from twins import *


async def main(scratch):
    log = crash_logs(scratch, TWO_PEEKS)
    with make(scratch, 1) as lab:
        await lab.up()
        n = lab.nodes[0]
        for agent, which in enumerate(
            [("clang++", "png"), ("g++", "png"), ("g++", "gif"), ("clang++", "gif")]
        ):
            if not (CONTROL and agent == 2):
                await command(n, "import", log(*which), "--project", "p", agent=agent)
        got = await findings(n)
        need("gif::peek < main" in got, f"{got}")
    return got


run(main)
