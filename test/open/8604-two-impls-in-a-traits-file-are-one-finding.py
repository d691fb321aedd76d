"""Two agents hit two different panics, in the impls of one trait for Png and for Gif. Both impls are in the trait's file.

Right: two findings of 1, as in 0.5.0, and as with CONTROL, where the impls are in a file of another name.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from crash_logs import *

PANIC = """thread 'main' ({pid}) panicked at src/{file}:{line}:36:
index out of bounds: the len is 0 but the index is 4
stack backtrace:
   0: <pic::{owner} as pic::codec::Decode>::header
             at ./src/{file}:{line}:36
   1: pic::load
             at ./src/main.rs:3:35
   2: pic::main
             at ./src/main.rs:6:20
note: Some details are omitted, run with `RUST_BACKTRACE=full` for a verbose backtrace.
"""


async def main(scratch: Path) -> str:
    file = "formats.rs" if CONTROL else "codec.rs"
    png = PANIC.format(pid=653, owner="png::Png", file=file, line=3)
    gif = PANIC.format(pid=661, owner="gif::Gif", file=file, line=6)
    return await need_counts(scratch, [png, gif], [1, 1])


run(main)
