"""Two agents hit one overflow in sum.c. One's program had printed `loading` with no line end.

Right: one finding with a count of 2, as with CONTROL, where the line has its end.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from crash_logs import *

REPORT = (
    "sum.c:3:30: runtime error: signed integer overflow: 2147483647 + 1 cannot be represented in type 'int'\n"
)


async def main(scratch: Path) -> str:
    return await need_counts(scratch, [REPORT, "loading" + "\n" * CONTROL + REPORT], [2])


run(main)
