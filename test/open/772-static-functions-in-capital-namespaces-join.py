"""Two bugs are never one finding.

Steps: clang's logs of static Png::get and Gif::get are imported. The lines move, and gcc's log of each is imported.
Got: gcc's two are one finding, "get < main", of 2. Right: they are in two findings.
Cause: Png and Gif are taken for classes, so gcc's get is taken for a third function (internal/sanitizer/twin.go).
CONTROL=1: the namespaces are in lower case.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

SOURCE = """#include <cstdlib>
namespace Png { static int get(char *p) { return p[8]; } }
namespace Gif { static int get(char *p) { return p[9]; } }
int main(int, char **argv) {
  char *p = (char *)malloc(8);
  if (argv[1][0] == 'p') return Png::get(p);
  return Gif::get(p);
}
"""


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        (a,) = lab.nodes
        for compiler, above in ("clang++", ""), ("g++", "\n" * 10):
            (scratch / "read.cc").write_text(above + (SOURCE.lower() if CONTROL else SOURCE))
            subprocess.run(
                f"{compiler} -g -O0 -fsanitize=address read.cc -o read".split(), cwd=scratch, check=True
            )
            for agent, which in enumerate("pg"):
                (scratch / "log").write_bytes(
                    subprocess.run([scratch / "read", which], capture_output=True).stderr
                )
                await command(a, "import", scratch / "log", "--project", "p", agent=agent)
        got = {
            f["subject"].split("read.cc ")[-1]: f["count"] for f in (await a.get("/v1/findings"))["findings"]
        }
    need(set(got.values()) == {1}, f"each bug has one witness: {got}")
    return got


run(main)
