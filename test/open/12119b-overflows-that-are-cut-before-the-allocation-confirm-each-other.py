"""Two different overflows have the same reader, and differ in the code that allocated too little, so whole logs give two findings. Each log ends after its first stack, as when its output is capped.
Both are imported with no warning, under one subject. So the two bugs confirm each other.

Promise: where the bug is in doubt, different bugs do not confirm each other.
Cause: internal/tools/importer/crashlog/name.go:cutShort asks for the freeing stack, and not for the allocating one, though memory.go:history names a crash by that too.
With CONTROL the logs are whole.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

SOURCES = {
    "tab.c": "#include <stdlib.h>\nchar *new_palette(void) { return malloc(8); }\nchar *new_title(void) { return malloc(6); }\n",
    "row.c": "char *new_palette(void), *new_title(void);\nint at(char *p) { return p[9]; }\n"
    "int main(int n, char **v) { return at(n > 1 ? new_palette() : new_title()); }\n",
}


async def main(scratch: Path) -> str:
    for name, text in SOURCES.items():
        (scratch / name).write_text(text)
    need(
        subprocess.run("gcc -g -fsanitize=address row.c tab.c -o png".split(), cwd=scratch).returncode == 0,
        "harness: it needs gcc with ASan",
    )
    with make(scratch, 1) as lab:
        await lab.up()
        node, said = lab.nodes[0], ""
        for agent in range(2):
            log = subprocess.run(
                [scratch / "png", *["palette"] * agent], capture_output=True, text=True
            ).stderr
            (scratch / "asan.log").write_text(log if CONTROL else log[: log.index("\n\n") + 1])
            said += (
                await cli(node, "import", scratch / "asan.log", "--project", "png", "--mine", agent=agent)
            )[1]
        found = {f["subject"]: f["count"] for f in (await node.get("/v1/findings"))["findings"]}
    warned = bool(re.search("warning:|refused", said))
    figure = f"two different bugs gave {found}, with {'a' if warned else 'no'} warning"
    need(len(found) == 2 or warned, figure)
    return figure


run(main)
