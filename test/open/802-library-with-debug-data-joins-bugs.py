"""Two callers' bugs that fault deep in a shared library with debug data are one finding of 2. Right: two of 1. CONTROL=1: the library has none."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

LIBRARY = """int byte(char *p) { return *p; }
int header(char *p) { return byte(p); }
int parse(char *p) { return header(p); }
"""
PROGRAM = """int parse(char *);
int load_image(void) { return parse(0); }
int load_font(void) { return parse(0); }
int main(int n, char **args) { return args[1][0] == 'i' ? load_image() : load_font(); }
"""


async def main(scratch):
    (scratch / "rows.c").write_text(LIBRARY)
    (scratch / "app.c").write_text(PROGRAM)
    subprocess.run(
        f"gcc {'-s' if CONTROL else '-g'} -shared -fPIC rows.c -o librows.so"
        " && gcc -g -fsanitize=address app.c ./librows.so -o app",
        shell=True,
        check=True,
        cwd=scratch,
    )
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        for agent, bug in enumerate(["image", "font"]):
            subprocess.run(f"./app {bug} 2>crash.log", shell=True, cwd=scratch)
            await command(node, "import", scratch / "crash.log", "--project", "p", agent=agent)
        got = {f["subject"]: f["count"] for f in (await node.get("/v1/findings"))["findings"]}
        need(list(got.values()) == [1, 1], f"two bugs, each seen once: {got}")
    return got


run(main)
