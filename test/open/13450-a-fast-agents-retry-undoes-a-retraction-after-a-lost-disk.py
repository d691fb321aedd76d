"""After a lost disk, a late retry from an agent whose clock is fast still undoes that agent's retraction, at a stand-in and at home. So it does in 0.6.0.

Steps: an agent's clock is 2 minutes ahead. Its node is cut off, takes an observation, and loses its disk. During the refill the agent retracts, and then a late retry of the observation arrives.
It gets 201 and is ordered after the retraction, so the agent counts again on every node. With AT_HOME=1 both come once the node is ready. CONTROL gives the agent a right clock, and the retry is refused.
Promise: api.md, Retries: a possible retry from before a refill is refused. d7282694 made that hold "by any clock" only for a rebuild.
Cause: internal/publish/guest.go:predatesGuest, and order.go:predatesRefill and predatesProcess, compare the agent's default_at with a time of the node's. It may be up to 10 minutes ahead.
Fix to try: where a claim would be moved past its agent's opposite one (afterOf), add MaxAhead to the refill's time, as api/passing.go:passedUntil now does. That refuses more for 10 minutes.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from guests import *

AHEAD = 0 if CONTROL else 120
AT_HOME = os.environ.get("AT_HOME") == "1"


async def main(scratch: Path) -> str:
    with make(scratch, 3, "--one-site") as lab:
        own, *peers = lab.nodes
        await (lab.up() if AT_HOME else stocked(lab))
        seen = dict(kind="observe", subject="crash", verdict="exploitable")
        earlier = await say(own, **seen, body="first run")
        await level(lab)
        split([own], peers)
        request = dict(seen, body="second run", default_at=stamp(-AHEAD))
        await say(own, **request)
        wipe(own)
        split()
        await asyncio.sleep(2)
        narrow(*[own] * (not AT_HOME))
        own.start()
        await (all_ready([own]) if AT_HOME else passing(lab, own))
        await say(own, kind="retract", parents=[earlier], default_at=stamp(-AHEAD))
        code, _, headers = await ask(own, "/v1/claims", request)
        narrow()
        await level(lab, 120)
        after = [(await counts(n, "crash"))["exploitable"] for n in lab.nodes]
    figure = f"the retry got {code} from {headers.get('echomem-via', 'its own node')}; after the retraction the counts are {after}"
    need(not any(after), figure)
    return figure


run(main)
