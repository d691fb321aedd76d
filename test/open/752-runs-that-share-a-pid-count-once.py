"""Two containers' true runs under TSan append to one log, and the second is dropped in silence. Right: 2. CONTROL=1: their pids differ."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

PROGRAM = """#include <pthread.h>
static void *worker(void *p) { ++*(int *)p; return 0; }
int main(void) {
  int n = 0; pthread_t a, b;
  pthread_create(&a, 0, worker, &n); pthread_create(&b, 0, worker, &n);
  pthread_join(a, 0); pthread_join(b, 0);
}
"""


async def main(scratch):
    (scratch / "race.c").write_text(PROGRAM)
    subprocess.run("gcc -g -fsanitize=thread race.c -o race", shell=True, check=True, cwd=scratch)
    container = "" if CONTROL else "unshare -pf --mount-proc"
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        for agent in range(3):  # each runs the test itself, and imports the growing log
            subprocess.run(
                f"TSAN_OPTIONS=halt_on_error=1 {container} ./race 2>>ci.log", shell=True, cwd=scratch
            )
            need((scratch / "ci.log").read_text().count("WARNING: Thread") == agent + 1, "harness: no race")
            out = json.loads(
                await command(node, "import", scratch / "ci.log", "--project", "png", "--json", agent=agent)
            )
            (finding,) = (await node.get("/v1/findings"))["findings"]
            if agent == 1:
                count = finding["count"]
                code, _ = await node.call(
                    "/v1/claims", {"kind": "resolve", "parents": [out["claims"][0]["id"]]}, 3
                )
                need(code < 300, f"harness: resolve gave {code}")
        figure = f"two agents' own runs count {count}; after a resolve and a third run: count {finding['count']}, open_count {finding['open_count']}"
        need((count, finding["count"]) == (2, 3) and finding["open_count"] == 1, figure)
    return figure


run(main)
