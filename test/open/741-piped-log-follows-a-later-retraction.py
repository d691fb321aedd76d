"""A crash that an open pipe had before its agent retracted the finding counts again when the pipe closes. Right: count 0."""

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
        arguments = [node.binary, "import", "-", "--project", "p"]
        p = subprocess.Popen(arguments, env=node.env(), stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
        p.stdin.write(CRASH.format(8).encode())
        p.stdin.flush()
        await asyncio.sleep(2)
        await say(node, kind="retract", parents=[first["id"]])
        p.stdin.close()
        need(p.wait() == 0, "harness: the import failed")
        count = (await node.get(f"/v1/findings/{first['finding']}"))["count"]
        need(count == 0, f"the retracted finding has count {count}")
    return count


run(main)
