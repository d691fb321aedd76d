"""Two agents hit one panic in a dependency. One fetched the module, and the other's `replace` takes it from a local folder.

Right: one finding with a count of 2, as with CONTROL, where the second has it in vendor/.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from crash_logs import *

LOG = """panic: runtime error: index out of range [1] with length 0

goroutine {n} [running]:
lib.example/rows.At(0x{n})
\t{folder}/rows.go:7 +0x1d
main.main()
\t/w/app/main.go:20 +0x2f
"""


async def main(scratch: Path) -> str:
    folders = (
        "/go/pkg/mod/lib.example/rows@v1.2.0",
        "/w/app/vendor/lib.example/rows" if CONTROL else "/w/rows",
    )
    deeper = "".join(f"lib.example/rows.{name}()\n\t{{folder}}/rows.go:9 +0x1d\n" for name in ("row", "Read"))
    log = LOG.replace("main.main()", deeper + "main.main()")
    return await need_counts(
        scratch, [log.format(n=n, folder=folder) for n, folder in enumerate(folders, 1)], [2]
    )


run(main)
