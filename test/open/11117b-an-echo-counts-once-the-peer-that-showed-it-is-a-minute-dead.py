"""An agent reads a new finding through its rebuilding node. The two peers that have it crash, and stay down for over a minute. The node becomes ready.
The agent then publishes an observation whose only evidence is that finding's id. It gets 201, and counts as a second witness once the peers are back.

Promise: (such an observation gets 422) and
Cause: internal/api/standin.go waits for a peer that has shown something for a minute only, and the node does not remember which ids it has shown.
With CONTROL the finding has spread before the crash.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from guests import *


async def main(scratch: Path) -> str:
    with make(scratch, 6) as lab:
        guest, a, b, *far = lab.nodes
        await stocked(lab)
        guest.kill(signal.SIGTERM)
        split([guest], far)  # so that it greets the near two first
        shutil.rmtree(guest.dir / "data" / "index")
        disk = SlowDisk(guest)
        need(await passing(lab, guest) in (a, b), "harness: another stand-in")
        await asyncio.sleep(4)
        split(*[] if CONTROL else [[a, b], far])
        claim = await say(
            a, kind="observe", subject="crash", verdict="exploitable", evidence=[{"uri": "file:///crash-1"}]
        )
        code, shown, headers = await ask(guest, f"/v1/claims/{claim}")
        need(code == 200 and "echomem-via" in headers, f"harness: the read gave {code}")
        await asyncio.sleep(1)
        a.kill()
        b.kill()
        split()
        disk.end()
        await all_ready([guest])
        await asyncio.sleep(70)
        read, _, headers = await ask(guest, f"/v1/findings/{shown['finding']}")
        echo = dict(
            kind="observe", subject="crash", verdict="exploitable", evidence=[{"sha256": shown["finding"]}]
        )
        echoed = (await ask(guest, "/v1/claims", echo))[0]
        await serving(a, b)
        await level(lab)
        count = (await counts(a, "crash"))["exploitable"]
    figure = f"the finding that it had shown read {read} at {headers['echomem-connected']}, the echo got {echoed}, and one observation counts {count}"
    need(count == 1, figure)
    return figure


run(main)
