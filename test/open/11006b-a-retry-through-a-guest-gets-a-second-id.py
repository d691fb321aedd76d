"""An observation that was ordered after its agent's retraction gets a second id if it is retried on a node that is refilling and passes its calls, while the holder of both is down.

Steps: five nodes hold a bug. Two are cut off. On one its agent retracts, and observes again with a `default_at` from a clock that is 1 s slow: two 201s. Both nodes stop,
the first loses its disk, and the split heals. While the first refills, the agent sends the observation again, as after a lost reply. Then the second node returns.
CONTROL has it return before the retry.
Right: the retry gets the first id or is refused.
Promise: The count stays right, but the id that the agent holds is withdrawn, and one request has made two claims.
Cause: a passed request is judged by what the stand-in holds (internal/publish/order.go), and the stand-in does not know that the guest's node still owes.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from guests import *


async def main(scratch: Path) -> str:
    with make(scratch, 5, "--one-site") as lab:
        await stocked(lab, 3000)
        own, keeper, *rest = lab.nodes
        request = {"kind": "observe", "subject": "bug", "verdict": "exploitable"}
        crash = await say(own, **request)
        await level(lab)
        split([own, keeper], rest)
        await asyncio.sleep(7)
        await say(own, kind="retract", parents=[crash])
        request["default_at"] = (datetime.now(timezone.utc) - timedelta(seconds=1)).isoformat()
        code, first = await own.call("/v1/claims", request)
        need(code == 201, f"harness: the observation gave {code}")
        keeper.kill()
        wipe(own)
        split()
        if CONTROL:
            await serving(keeper)
            await all_ready([keeper])
            await asyncio.sleep(7)
        narrow(own)
        own.start()
        await passing(lab, own)
        await asyncio.sleep(5)
        code, second, headers = await ask(own, "/v1/claims", request)
        need((await own.status())["state"] != "ready", "harness: the refill has ended")
        narrow()
        await lab.up()
        await level(lab)
        given = second.get("id", first["id"])
        stands = (await own.get(f"/v1/claims/{given}")).get("stands")
        figure = f"the retry gave {code} and {'no other' if given == first['id'] else 'a second'} id, whose `stands` is now {stands}"
        need(given == first["id"], figure)
    return figure


run(main)
