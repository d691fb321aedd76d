"""A program leaks a cycle of shared_ptr, which LeakSanitizer lists only as indirect leaks. One agent imports that. A second agent's run has the same cycle, and an unrelated direct leak beneath the same caller.
Its import leaves the cycle out, with a warning, so the cycle keeps a count of 1 after two true runs.

Promise: a real second finding is not dismissed. docs/reference/imports.md states this limit.
Cause: internal/tools/importer/crashlog leaves out every indirect leak beside a direct one. The log does not say what points to what.
With CONTROL the second run has no direct leak.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from crash_logs import *

PROGRAM = """#include <cstdlib>
#include <memory>
struct Node { std::shared_ptr<Node> peer; };
void link_peers() { auto a = std::make_shared<Node>(), b = std::make_shared<Node>(); a->peer = b; b->peer = a; }
void read_name() { volatile char *p = (char *)malloc(40); p[0] = 1; }
void load(int n) {
  for (int i = 0; i < 20; i++) { link_peers(); if (n > 1) read_name(); }
}
int main(int n, char **) { load(n); }
"""


async def main(scratch: Path) -> str:
    (scratch / "leak.cc").write_text(PROGRAM)
    need(
        subprocess.run("g++ -g -fsanitize=address leak.cc -o leak".split(), cwd=scratch).returncode == 0,
        "harness: it needs g++ with ASan",
    )
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        for agent in range(2):
            path = scratch / f"{agent}.log"
            path.write_bytes(
                subprocess.run(
                    [scratch / "leak", *["name"] * (agent and not CONTROL)], capture_output=True
                ).stderr
            )
            need("link_peers" in path.read_text(), "harness: the log lacks the cycle")
            code, out = await cli(node, "import", path, "--project", "png", "--mine", agent=agent)
        count = max(
            f["count"] for f in (await node.get("/v1/findings"))["findings"] if "link_peers" in f["subject"]
        )
    named = bool(re.search("warning:|refused|[Ss]kipped", out))
    figure = f"two logs report the cycle, and its count is {count}; the second import exited with {code}, and named {'a' if named else 'no'} line"
    need(count == 2, figure)
    return figure


run(main)
