"""Rekeying over about 150 nodes in one command stops part way, with the rest still on their old keys.

Promise: "If you rekey all at once..." (Rekey a node); "--replace ends the old node at once".
Steps: `enrol node --members --replace` with 203 members, through the first of them, as the guide's ECHOMEM_API is.
Got: exit 1, saying that the node did not take the enrolments. It took the first 1,000 records: it is dead, and later members' old tokens still give 201 (until a new bundle runs).
Right: all are replaced, or none.
Cause: AddAllRecords sends 1,000 at a time, and the first call ends the caller's own token. The caller's node should go last. Since b2a064e no token of that node survives.
CONTROL=1: the caller's node is last in the file.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        key = ("--authority", lab.root / "authority.key")
        line = lambda n: (
            f"{n.name} {n.host}:{urlsplit(n.api).port + 1} {' '.join(x['name'] for x in n.agents)}\n"
        )
        others = "".join(
            f"m{i} 127.0.2.{1 + i}:7401 {' '.join(f'm{i}-{j}' for j in range(5))}\n" for i in range(200)
        )
        (scratch / "m.txt").write_text(
            others + line(b) + line(c) + line(a) if CONTROL else line(a) + others + line(b) + line(c)
        )
        code, out = await cli(
            a, "enrol", "node", "--members", scratch / "m.txt", "--replace", "--out", scratch / "new", *key
        )
        print(out[-420:])
        await asyncio.sleep(5)
        codes = [(await observe(n, "s"))[0] for n in lab.nodes]
        figure = f"enrol exited {code}; the old tokens get {codes}"
        need(code == 0 and codes == [401] * 3, figure)
    return figure


run(main)
