"""A Go program calls a C library through cgo. Two agents hit the same call of abort there, which prints nothing. They give two findings of count 1.

Promise: a real second finding is not dismissed;
Cause: Go's report has no frame of C, so internal/tools/importer/crashlog can tell one abort from another only by the line that a failed assert prints.
With CONTROL the library fails an assert.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from crash_logs import *

STOP = "assert(n == 0)" if CONTROL else "abort()"
LIBRARY = f"#include <assert.h>\n#include <stdlib.h>\nint decode(int n) {{ {STOP}; return 0; }}\n"
PROGRAM = """package main

/*
#cgo LDFLAGS: -L${SRCDIR} -lrows
int decode(int n);
*/
import "C"

func Decode(n int) { C.decode(C.int(n)) }

func main() { Decode(1) }
"""


async def main(scratch: Path) -> str:
    (scratch / "main.go").write_text(PROGRAM)
    (scratch / "rows.txt").write_text(LIBRARY)
    library = "gcc -shared -fPIC -o librows.so -x c rows.txt"
    need(subprocess.run(library, shell=True, cwd=scratch).returncode == 0, "harness: it needs gcc")
    built = subprocess.run(
        ["go", "build", "-o", "png", "main.go"], cwd=scratch, env={**os.environ, "CGO_ENABLED": "1"}
    )
    need(built.returncode == 0, "harness: the build needs cgo")
    with make(scratch, 1) as lab:
        await lab.up()
        node, codes = lab.nodes[0], []
        for agent in range(2):
            path = scratch / f"{agent}.log"
            path.write_bytes(
                subprocess.run(
                    [scratch / "png"], env={"LD_LIBRARY_PATH": str(scratch)}, capture_output=True
                ).stderr
            )
            codes.append(
                (await cli(node, "import", path, "--project", "png", "--run", f"job-{agent}", agent=agent))[0]
            )
        found = {f["subject"]: f["count"] for f in (await node.get("/v1/findings"))["findings"]}
    need(codes == [0, 0], f"harness: the imports exited with {codes}")
    figure = f"two runs of one bug gave {found}"
    need(list(found.values()) == [2], figure)
    return figure


run(main)
