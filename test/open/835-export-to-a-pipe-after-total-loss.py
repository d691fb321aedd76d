"""After every disk is lost, the node stops counting the loss, and an export to a pipe succeeds with none of the lost claims.

HOW=late (the default): one machine is slow to return, and agents go on publishing. HOW=policy: the lab keeps claims by age.
CONTROL=1 has all machines return at once, with no policy.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

HOW = "none" if CONTROL else os.environ.get("HOW", "late")


def claims(tag, n):
    return [dict(kind="observe", subject=f"{tag} {i}", verdict="v") for i in range(n)]


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        old, backup = await batch(a, claims("old", 500)), scratch / "lab.jsonl"
        await lab.agree(500)
        if HOW == "policy":
            await retain(lab, "--claims", 1, "--at-least", "30d")
        await command(a, "export", backup)
        for n in lab.nodes:  # a clean stop, so this is not 199
            n.kill(signal.SIGTERM)
        for n in lab.nodes:
            wipe(n)
        if HOW == "late":
            a.start(), b.start()
            await until(b.status, 20, "b answers")
            await asyncio.sleep(2)
        else:
            await lab.up()
        new = 1 if HOW == "policy" else 500
        await batch(b, claims("new", new))
        await asyncio.sleep(2)
        await lab.up()
        await lab.agree(new)
        await asyncio.sleep(20 if HOW == "policy" else 0)  # past the grace
        code, out = await cli(a, "export", "-")
        left = sum(i in out for i in old)
        need(code != 0, f"an export to a pipe gave {code}, with {left} of the 500 lost claims")
        return "the export is refused"


run(main)
