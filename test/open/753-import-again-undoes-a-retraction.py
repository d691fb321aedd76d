"""Importing the same log again brings back a finding that its agent retracted. Right: count 0. CONTROL=1: the first agent imports the whole log too."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

PROGRAM = """#include <stdlib.h>
void *volatile kept;
void c(int n) { kept = malloc(n); kept = 0; }
void b(int n) { c(n); }
void a(int n) { b(n); }
int main(void) {
  a(64);
  a(32);
}
"""


async def main(scratch):
    (scratch / "png.c").write_text(PROGRAM)
    subprocess.run("gcc -g -fsanitize=address png.c -o png", shell=True, check=True, cwd=scratch)
    log = subprocess.run(scratch / "png", capture_output=True, text=True).stderr
    need(log.count("Direct leak") == 2, "harness: " + log)
    (scratch / "whole.log").write_text(log)
    (scratch / "part.log").write_text(log if CONTROL else log[: log.rindex("Direct leak")])
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]

        async def imported(name, agent):
            return json.loads(
                await command(node, "import", scratch / name, "--project", "png", "--json", agent=agent)
            )

        for agent, name in enumerate(["part.log", "whole.log"]):
            (claim,) = (await imported(name, agent))["claims"]
        path = f"/v1/findings/{claim['finding']}"
        for agent in 0, 1:  # each retracts its latest claim, which withdraws all of its claims
            claims = (await node.get(f"/v1/claims?finding={claim['finding']}"))["claims"]
            last = max(c["id"] for c in claims if c["agent"] == node.agents[agent]["name"])
            code, _ = await node.call("/v1/claims", {"kind": "retract", "parents": [last]}, agent)
            need(code < 300, f"harness: retract gave {code}")
        need((await node.get(path))["count"] == 0, "harness: not retracted")
        again = await imported("whole.log", 1)
        count = (await node.get(path))["count"]
        figure = f"the same file again: published {again['published']}, skipped {again['skipped_as']}, count {count}"
        need(count == 0, figure)
    return figure


run(main)
