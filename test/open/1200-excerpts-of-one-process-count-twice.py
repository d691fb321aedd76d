"""Two agents each import one of the two reports that one process made of one fault. It was built with -no-pie.

Right: the count is 1, as it is with CONTROL, where the code has a random address.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from crash_logs import *

LOG = """==7==ERROR: AddressSanitizer: heap-buffer-overflow on address 0x60{n}
    #0 0x{base}10{n} in main a.c:{n}
SUMMARY: AddressSanitizer: heap-buffer-overflow
"""


async def main(scratch: Path) -> str:
    return await need_counts(
        scratch, [LOG.format(n=n, base="55aa0000" if CONTROL else "40") for n in (14, 15)], [1]
    )


run(main)
