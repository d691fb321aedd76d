"""A crash that waits in an import's second pipe while its agent retracts the finding counts again. Right: count 0.

Cause: the import reads its files in turn, so it dates the crash only once the first pipe has closed. CONTROL=1: the crash's pipe is the first.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

CRASH = "=={}==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n    #0 0x51 in main a.c:3\nSUMMARY: AddressSanitizer: SEGV\n"


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        (scratch / "a.log").write_text(CRASH.format(7))
        (first,) = json.loads(await command(node, "import", scratch / "a.log", "--project", "p", "--json"))[
            "claims"
        ]
        out, into = os.pipe()
        os.write(into, CRASH.format(8).encode())
        os.close(into)
        files = [f"/dev/fd/{out}", "-"] if CONTROL else ["-", f"/dev/fd/{out}"]
        arguments = [node.binary, "import", *files, "--project", "p"]
        p = subprocess.Popen(
            arguments, env=node.env(), stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, pass_fds=[out]
        )
        p.stdin.write(CRASH.format(9).replace("a.c", "b.c").encode())
        p.stdin.flush()
        await asyncio.sleep(2)
        await say(node, kind="retract", parents=[first["id"]])
        p.stdin.close()
        need(p.wait() == 0, "harness: the import failed")
        count = (await node.get(f"/v1/findings/{first['finding']}"))["count"]
        need(count == 0, f"the retracted finding has count {count}")
    return count


run(main)
