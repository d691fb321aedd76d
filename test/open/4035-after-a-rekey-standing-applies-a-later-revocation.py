"""After a rekey, /v1/standing applies a revocation that came later than `as_of`, and forgets a void that came before.

Steps: two bugs are each confirmed by two agents. A witness of the first is voided. Note the time. A witness of the second is then
revoked. The node is rekeyed by the guide, and keeps `data/`. Ask it which findings stood at a count of 2 at that time.
Right: the second alone, as it said before the rekey.
Promise: "the findings that stood at a threshold on this node at a past time". with `data/` kept a rekey loses nothing.
Cause: arrivals.Point keeps only how many withdrawals were applied, with no stamp, and View.earlierAt takes the first so many. The
new bundle's records/bundled is read before records/learned, and has them in another order. For the same reason a watch that
resumes from between the two gets 410 after a rekey, where a restart gives it the fall. CONTROL only restarts it.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        node, other, _ = lab.nodes
        key = ("--authority", lab.root / "authority.key")
        for agent, subject in (1, "voided before"), (2, "revoked after"):
            await stored(node, subject)
            await stored(other, subject, agent)
        await asyncio.sleep(1)
        await step(other, "void", "agent", other.agents[1]["name"], "--since", "1h", "--until", "now", *key)
        await asyncio.sleep(2)
        path = f"/v1/standing?min_count=2&as_of={quote(datetime.now(timezone.utc).isoformat())}"
        await asyncio.sleep(2)
        await step(other, "revoke", "agent", other.agents[2]["name"], *key)
        await level(lab)
        before = [f["subject"] for f in (await node.get(path))["findings"]]
        need(before == ["revoked after"], f"harness: {before} stood")
        node.kill(signal.SIGTERM) if CONTROL else await rekey(lab, node, other, scratch)
        await lab.up()
        after = [f["subject"] for f in (await node.get(path))["findings"]]
        need(after == before, f"it said that {before} stood then, and now says {after}")
    return "it gives the same answer"


run(main)
