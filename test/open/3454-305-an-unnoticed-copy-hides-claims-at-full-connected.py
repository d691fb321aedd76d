"""While a copy of a node's folder runs unnoticed, an answer at full `connected` lacks a claim that it acknowledged (305 rest).

Steps: a node is moved by the guide, and its old folder is not yet deleted. The old machine then boots while it is cut off
(DOOR=boot). Or the node's folder is copied while it runs, it is cut off by a firewall that resets, and the copy starts (DOOR=reset).
The process that is cut off acknowledges a claim, and a peer is asked for it.
Right: a refusal of the publish, the claim, or less than full `connected`.
Promise: "At 5/5 an answer, even a 404, reflects every `stored` and `local` that was given anywhere before `synced_at`."
(docs/reference/api.md, which goes on to except these cases; docs/guarantees.md does not)
Cause: a process that has reached no peer since its start acknowledges claims all the same. DOOR=reset holds.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *


DOOR = os.environ.get("DOOR", "boot")


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        old, *rest = lab.nodes
        await stored(old, "before")
        await lab.agree(1)
        if DOOR == "boot":
            old.kill(signal.SIGTERM)
        copy = twin(old, scratch / "copy", "127.0.1.9", 7500)
        try:
            if DOOR == "reset":
                nft(
                    f"table inet r {{\nchain o {{\ntype filter hook output priority 0\ntcp flags & rst != 0 accept\n"
                    f"ip daddr {old.host} meta l4proto tcp reject with tcp reset\nip saddr {old.host} meta l4proto tcp reject with tcp reset\n}}\n}}\n"
                )
            if not CONTROL:
                copy.start()
                await ready(copy, 30)
            if DOOR == "boot":
                split([old], [copy, *rest])
                await serving(old)
            code, reply = await observe(old, "on the old machine")
            if code not in (201, 202):
                return f"the publish got {code}"
            acknowledged, end = time.time(), now() + 12
            while now() < end:
                code, connected, roster, synced, _ = await look(rest[0], f"/v1/claims/{reply['id']}")
                need(
                    code != 404 or connected < roster or synced <= acknowledged,
                    f"404 at {connected}/{roster} for a claim that got 202 {reply['status']} before synced_at",
                )
                await asyncio.sleep(0.2)
        finally:
            copy.kill()
    return "no answer at full coverage lacked it"


run(main)
