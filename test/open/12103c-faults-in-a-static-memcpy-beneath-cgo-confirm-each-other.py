"""A statically linked Go program calls C through cgo. Two agents hit two different bugs, in read_palette and in read_title, and each passes a bad pointer to memcpy.
Both fault at one address in memcpy, so they get one subject, and count 2.

Promise: where the bug is in doubt, different bugs do not confirm each other.
Cause: internal/tools/importer/crashlog takes the signal's `PC=` for the top frame, and Go's report has no frame of C by which to tell a library's helper.
With CONTROL each bug faults in its own function.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from crash_logs import *

PROGRAM = """package main

/*
#include <stdlib.h>
#include <string.h>
static char out[4096];
static volatile size_t size = 64;
static int own(void) { return *getenv("FAULT") == 'o'; }
static void read_palette(int n) { if (own()) out[0] = *(volatile char *)8; memcpy(out, (char *)8, size); }
static void read_title(int n) { if (own()) out[1] = *(volatile char *)24; memcpy(out + 64, (char *)24, size); }
int decode(int n) { if (n == 1) read_palette(n); else read_title(n); return 0; }
*/
import "C"
import "os"

func Decode(n int) { C.decode(C.int(n)) }

func main() { Decode(len(os.Args)) }
"""


async def main(scratch: Path) -> str:
    (scratch / "main.go").write_text(PROGRAM)
    built = subprocess.run(
        ["go", "build", "-ldflags", "-extldflags=-static", "-o", "png", "main.go"],
        cwd=scratch,
        env={**os.environ, "CGO_ENABLED": "1"},
    )
    need(built.returncode == 0, "harness: the build needs cgo")
    with make(scratch, 1) as lab:
        await lab.up()
        node, codes = lab.nodes[0], []
        for agent in range(2):
            path = scratch / f"{agent}.log"
            path.write_bytes(
                subprocess.run(
                    [scratch / "png", *["title"] * agent],
                    env={"FAULT": "own" if CONTROL else "memcpy"},
                    capture_output=True,
                ).stderr
            )
            codes.append((await cli(node, "import", path, "--project", "png", "--mine", agent=agent))[0])
        found = {f["subject"]: f["count"] for f in (await node.get("/v1/findings"))["findings"]}
    figure = f"two different bugs gave exits {codes} and {found}"
    need(max(found.values(), default=0) < 2, figure)
    return figure


run(main)
