"""An agent's clock is 5 minutes ahead. It observes on one of two nodes that are cut off, and gets 201. The other stops, and its own is wiped, and refills while it passes calls.
The agent retracts, and a late retry of the first request arrives. That gets a second id, ordered after the retraction, so the agent counts again on every node, for good.

Promise: all attempts with one default_at name one claim, however late.
Cause: internal/publish/guest.go:predatesGuest compares the agent's default_at with a node's clock, so a request from before the wipe looks new to the stand-in.
With CONTROL the agent's clock is right.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from guests import *

AHEAD = 0 if CONTROL else 300


async def main(scratch: Path) -> str:
    with make(scratch, 5) as lab:
        guest, keeper, *rest = lab.nodes
        await stocked(lab, 3000)
        seen = dict(kind="observe", subject="crash", verdict="exploitable")
        earlier = await say(guest, **seen, body="first run")
        request = dict(seen, body="second run")
        await level(lab)
        split([guest, keeper], rest)
        await asyncio.sleep(7)
        request["default_at"] = stamp(-AHEAD)
        code, first = await guest.call("/v1/claims", request)
        need(code == 201, f"harness: the observation gave {code}")
        first = first["id"]
        keeper.kill()
        guest.kill()
        split()
        await refill(lab, guest)
        await asyncio.sleep(5)
        await passed_publish(guest, kind="retract", parents=[earlier], default_at=stamp(-AHEAD))
        code, retry, _ = await ask(guest, "/v1/claims", request)
        need((await guest.status())["state"] != "ready", "harness: the refill has ended")
        narrow()
        await lab.up()
        await level(lab)
        after = [(await counts(n, "crash"))["exploitable"] for n in lab.nodes]
    same = code not in (201, 202) or retry["id"] == first
    figure = f"the retry got {code}, with {'no other' if same else 'a second'} id; after the retraction and the heal the counts are {after}"
    need(same and not any(after), figure)
    return figure


run(main)
