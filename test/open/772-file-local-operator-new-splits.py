"""One bug is one finding, whichever compiler built the program.

Steps: a class in an anonymous namespace crashes in its own operator new. clang's log and gcc's are imported.
Got: two findings, "operator new < main" and "main". Right: one.
Cause: gcc prints the frame with no scope, so it is taken for the global allocator and left out (internal/sanitizer/foreign.go).
CONTROL=1: the class is in no anonymous namespace.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

SOURCE = """#include <cstdlib>
%s { struct Row { static void *operator new(size_t) { char *p = (char *)malloc(8); p[8] = 1; return p; } }; }
int main() { return new Row != nullptr; }
"""


async def main(scratch):
    (scratch / "read.cc").write_text(SOURCE % ('extern "C++"' if CONTROL else "namespace"))
    with make(scratch, 1) as lab:
        await lab.up()
        (a,) = lab.nodes
        for agent, compiler in enumerate(("clang++", "g++")):
            subprocess.run(
                f"{compiler} -g -O0 -fsanitize=address read.cc -o read".split(), cwd=scratch, check=True
            )
            (scratch / "log").write_bytes(subprocess.run([scratch / "read"], capture_output=True).stderr)
            await command(a, "import", scratch / "log", "--project", "p", agent=agent)
        got = {
            f["subject"].split("read.cc ")[-1]: f["count"] for f in (await a.get("/v1/findings"))["findings"]
        }
    need(list(got.values()) == [2], f"two agents hit one bug: {got}")
    return got


run(main)
