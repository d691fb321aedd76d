"""gcc's report of a crash raises another bug's count, though the node holds its own bug's report at the very line.

Promise: B11; journal 449, "two bugs are never one finding".
Steps: Reader::get and Writer::get are in one anonymous namespace. Three agents import real logs: clang's Reader, clang's Writer, gcc's Writer.
Got: Reader's finding, "get < main", has 2, and "Writer::get < main" has 1. Right: 1 and 2.
Cause: importer/twins.go, subjectOf, returns as soon as a finding has the crash's own name, and never compares lines with the others.
At d75eae1 all three were one finding. CONTROL=1: the third log is clang's.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from twins import *

SOURCE = """#include <cstdlib>
namespace {
struct Reader { int get(char *p) { return p[8]; } };
struct Writer { int get(char *p) { return p[9]; } };
}
int main(int, char **argv) {
  char *p = (char *)malloc(8);
  if (argv[1][0] == 'r') return Reader().get(p);
  return Writer().get(p);
}
"""


async def main(scratch):
    log = crash_logs(scratch, SOURCE)
    with make(scratch, 1) as lab:
        await lab.up()
        n = lab.nodes[0]
        for agent, which in enumerate(
            [("clang++", "r"), ("clang++", "w"), ("clang++" if CONTROL else "g++", "w")]
        ):
            await command(n, "import", log(*which), "--project", "p", agent=agent)
        got = await findings(n)
        need(got == {"get < main": 1, "Writer::get < main": 2}, f"{got}")
    return got


run(main)
