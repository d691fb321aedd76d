"""gcc and clang give two findings for one crash in a static function, though a caller in its namespace is not static.

Promise: docs/import.md, "Which frames name a fault" (they differ on a static function "unless a later frame of the subject is in that namespace and not static").
Steps: two agents build one file, with g++ and clang++, and import (a) a recursion of png::parse and its static helper png::walk,
  (b) an overflow in a static helper of png::Row::It::next, (c) the same below png::detail::load.
Got: six findings of count 1, such as `png::parse < walk` and `parse < png::walk`.
Right: three of count 2, as before ea53585, which caused it. This widens known issue 449.
Cause: internal/sanitizer/scope.go, functionsOf. In (a) `recurring` has sorted the frames by name, so the "outermost" is the static one.
  In (b) and (c) the outermost scope is png::Row or png::detail, which must equal png exactly.
CONTROL=1: the helpers are not static.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


SOURCE = """
int *p;
namespace png {
int parse(int);
STATIC int walk(int n) { volatile char b[100]; b[0] = n; return parse(n + 1) + b[0]; }
int parse(int n) { return walk(n) + 1; }
STATIC int peek() { return p[4]; }
struct Row { struct It { int next() { return peek(); } }; };
namespace detail { int load() { return peek(); } }
}
int main(int, char **v) { p = new int[4]; return *v[1] == 'a' ? png::parse(0) : *v[1] == 'b' ? png::Row::It().next() : png::detail::load(); }
"""


async def main(scratch):
    (scratch / "x.cc").write_text(SOURCE.replace("STATIC", "" if CONTROL else "static"))
    with make(scratch, 1) as lab:
        await lab.up()
        a = lab.nodes[0]
        for agent, compiler in enumerate(("g++", "clang++")):
            subprocess.run(
                [compiler, "-g", "-fsanitize=address", "-fno-omit-frame-pointer", "x.cc", "-o", "x"],
                cwd=scratch,
                check=True,
            )
            for case in "abc":
                (log := scratch / "x.log").write_bytes(
                    subprocess.run([scratch / "x", case], capture_output=True).stderr
                )
                await command(a, "import", log, "--project", "p", agent=agent)
        seen = {f["subject"].split("x.cc ")[1]: f["count"] for f in (await a.get("/v1/findings"))["findings"]}
    need(list(seen.values()) == [2, 2, 2], f"{seen}")
    return f"{seen}"


run(main)
