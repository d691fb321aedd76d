"""One bug is one finding, whichever compiler built the program.

Steps: a class in an anonymous namespace crashes in its conversion to size_t. clang's log and gcc's are imported.
Got: two findings, "operator unsigned long < main" and "operator size_t < main". Right: one.
Cause: gcc prints the type as the source spells it, and the log does not say what it stands for (internal/sanitizer/symbol.go).
CONTROL=1: the source says unsigned long.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

SOURCE = """#include <cstdlib>
namespace { struct Row { char *p; operator %s() { return p[8]; } }; }
int main() { return Row{(char *)malloc(8)}; }
"""


async def main(scratch):
    (scratch / "read.cc").write_text(SOURCE % ("unsigned long" if CONTROL else "size_t"))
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
