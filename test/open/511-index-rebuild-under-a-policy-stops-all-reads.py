"""Under a policy, a node that rebuilds its index takes its whole disk for an old one. With one machine of three down, the lab answers no read.

Promise: docs/formats.md: a lost or damaged `index/` is "rebuilt from the log"; docs/promises.md, "No answer from an old view": after a
  start a node refuses reads only "until it is in sync with a ready peer, or with a majority".
Steps: three nodes, and a policy that has dropped some claims. One machine is down. Stop a second cleanly, remove its data/index, and start it.
Got: its log is whole, but it logs "this node's disk is older than it was". Both running nodes give 503 until the third is back.
Right: both are ready again within seconds, as they are if nothing has expired.
Cause: a rebuild gives no numbers to dropped claims, so the position in mesh.state lies past the new head (mesh/state.go, holds()).
  Store.Renumbered (store/log.go) looks for the new position only after an upgrade.
CONTROL=1 sets no policy."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        await observe(a, "old", at=(datetime.now(timezone.utc) - timedelta(hours=30)).isoformat())
        await observe(a, "young")
        if not CONTROL:
            await retain(lab, "--claims", 1)
        await lab.agree(2 if CONTROL else 1)
        c.kill()
        await asyncio.sleep(6)
        need(await ready(a, 5) and await ready(b, 5), "harness: two of three are not ready")
        b.kill(signal.SIGTERM)
        shutil.rmtree(b.dir / "data" / "index")
        b.start()
        back = await ready(b, 70)
        codes = [(await n.call("/v1/findings"))[0] for n in (a, b)]
        need(back, f"70 s after the rebuild, reads give {codes}: {(await b.status()).get('reason')}")
    return f"ready again; reads give {codes}"


run(main)
