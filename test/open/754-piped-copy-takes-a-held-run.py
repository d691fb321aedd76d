"""A piped copy of one process's log is dated before claims that the node already holds, and counts. Right: 1. CONTROL=1: the copy is a file."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

PROGRAM = """#include <stdio.h>
#include <stdlib.h>
void c(char *p) { p[8] = 1; }
void b(char *p) { c(p); }
void a(char *p) { b(p); }
int main(void) { while (getchar() != EOF) a(malloc(8)); _Exit(0); }
"""


async def main(scratch):
    (scratch / "png.c").write_text(PROGRAM)
    subprocess.run(
        "gcc -g -fsanitize=address -fsanitize-recover=address png.c -o png",
        shell=True,
        check=True,
        cwd=scratch,
    )
    options = {"ASAN_OPTIONS": "halt_on_error=0:suppress_equal_pcs=0"}
    log = subprocess.run(scratch / "png", input="xx", capture_output=True, text=True, env=options).stderr
    need(log.count("ERROR: AddressSanitizer") == 2, "harness: " + log)
    cut = log.rindex("=" * 65)
    with make(scratch, 1) as lab:
        await lab.up()
        node, file = lab.nodes[0], scratch / "png.log"
        arguments = [node.binary, "import", "-", "--project", "png"]
        if not CONTROL:  # agent 1 follows the log, as with tail -f
            p = subprocess.Popen(arguments, env=node.env(1), stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
        for part in log[:cut], log[cut:]:  # agent 0 imports the file whenever it has grown
            with open(file, "a") as f:
                f.write(part)
            if not CONTROL:
                p.stdin.write(part.encode())
                p.stdin.flush()
            await asyncio.sleep(1)
            await command(node, "import", file, "--project", "png")
        need(
            [f["count"] for f in (await node.get("/v1/findings"))["findings"]] == [1], "harness: not 1 before"
        )
        if CONTROL:
            await command(node, "import", file, "--project", "png", agent=1)
        else:
            p.stdin.close()
            need(p.wait() == 0, "harness: the import failed")
        got = {f["subject"]: f["count"] for f in (await node.get("/v1/findings"))["findings"]}
        need(list(got.values()) == [1], f"one run of one process: {got}")
    return got


run(main)
