"""One process's log counts twice if one agent imports its start, and another then all of it. Right: 1. CONTROL=1: the whole comes first."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

SOURCE = """#include <stdlib.h>
void *volatile kept;
void new_row(int n) { kept = malloc(n); kept = 0; }
void read_row(int n) { new_row(n); }
void decode(int n) { read_row(n); }
void still(void) { decode(64); }
void movie(void) { decode(32); }
int main(void) { still(); movie(); return 0; }
"""


async def main(scratch):
    (scratch / "png.c").write_text(SOURCE)
    subprocess.run(
        "gcc -g -fsanitize=address -fno-omit-frame-pointer png.c -o png && ./png 2>whole.log; head -12 whole.log >part.log",
        shell=True,
        cwd=scratch,
    )
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        for agent, name in enumerate(["whole.log", "part.log"] if CONTROL else ["part.log", "whole.log"]):
            await command(node, "import", scratch / name, "--project", "png", agent=agent)
        got = {f["subject"]: f["count"] for f in (await node.get("/v1/findings"))["findings"]}
        need(list(got.values()) == [1], f"one run of one process: {got}")
    return got


run(main)
