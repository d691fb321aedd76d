"""With no debug data, a panic of one crate that is inlined into another dependency joins the bugs of that one's callers. Right: two of 1. CONTROL=1: with debug data."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

ROWS = "vendor/rows"
FILES = {
    f"{ROWS}/src/lib.rs": "#[inline]\npub fn at(b: &[u8]) -> u8 { b[7] }\n",
    "vendor/png/src/lib.rs": """#[inline(never)] pub fn width(b: &[u8]) -> u8 { rows::at(b) ^ 1 }
#[inline(never)] pub fn header(b: &[u8]) -> u8 { width(b) ^ 2 }
#[inline(never)] pub fn decode(b: &[u8]) -> u8 { header(b) ^ 4 }
""",
    "viewer.rs": 'fn main() { println!("{}", png::decode(std::hint::black_box(&[1]))) }\n',
    "convert.rs": 'fn main() { println!("{}", png::decode(std::hint::black_box(&[2]))) }\n',
}
STEPS = f"""
r="rustc --edition 2021 -O {"-g" * CONTROL} -Cforce-frame-pointers=yes -L ."
$r --crate-type lib --crate-name rows $PWD/{ROWS}/src/lib.rs; $r --crate-type lib --crate-name png $PWD/vendor/png/src/lib.rs --extern rows
for b in viewer convert; do $r $b.rs --extern png; RUST_BACKTRACE=1 ./$b 2>$b.log || true; done
"""
IMPORTS, RIGHT = ["viewer.log", "convert.log"], [1, 1]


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
