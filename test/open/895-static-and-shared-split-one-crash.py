"""One crash in a project's own library without -g is two findings if one build links it statically. Right: one of 2. CONTROL=1: both are shared."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

FILES = {
    "rows.c": "int byte(char *p) { return *p; }\nint header(char *p) { return byte(p); }\nint parse(char *p) { return header(p); }\n",
    "app.c": "int parse(char *);\nint main(void) { return parse(0); }\n",
}
STEPS = f"""
gcc -c rows.c; gcc -shared -fPIC rows.c -o librows.so
gcc -fsanitize=address app.c ./librows.so -o a; clang -fsanitize=address app.c {"./librows.so" if CONTROL else "rows.o"} -o b
./a 2>1.log || true; ./b 2>2.log || true
"""
IMPORTS, RIGHT = ["1.log", "2.log"], [2]


async def main(scratch):
    for name, text in FILES.items():
        (scratch / name).parent.mkdir(parents=True, exist_ok=True)
        (scratch / name).write_text(text)
    subprocess.run(["bash", "-ec", STEPS], check=True, cwd=scratch)
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        for agent, name in enumerate(IMPORTS):
            await command(node, "import", scratch / name, "--project", "p", agent=agent)
        got = {f["subject"]: f["count"] for f in (await node.get("/v1/findings"))["findings"]}
        need(sorted(got.values()) == RIGHT, f"wanted counts {RIGHT}: {got}")
    return got


run(main)
