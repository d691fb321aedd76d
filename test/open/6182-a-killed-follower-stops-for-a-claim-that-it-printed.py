"""A follower that is killed in the middle of a batch stops with 410, if a claim that it printed then expires before it is back.

Steps: while a follower is stopped, one lone claim and some large confirmed ones come. It prints the lone one, and is killed as it waits for its reader.
The lone one expires, and the others stay. CONTROL lets it finish the batch first.
Right: started again, it goes on.
Cause: the state is saved after each batch, so the follower does not know that it printed the claim.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        a = lab.nodes[0]

        async def follow_until(claim, linger):
            """Runs the follower until it has printed a claim, and kills it. Returns whether it got that far."""
            args = [a.binary, "claims", "--follow", "--state", scratch / "state"]
            with subprocess.Popen(args, env=a.env(), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as p:
                try:
                    reading = asyncio.to_thread(any, (json.loads(line)["id"] == claim for line in p.stdout))
                    printed = await asyncio.wait_for(reading, 30)
                    await asyncio.sleep(linger)
                finally:
                    p.kill()
            return printed

        async def confirm(subject, **more):
            for agent in (0, 1):
                claim = await say(a, agent, kind="observe", subject=subject, verdict="v", **more)
            return claim

        need(await follow_until(await confirm("first"), 2), "harness: the first run")
        lone = await say(a, kind="observe", subject="lone", verdict="v")
        for i in range(10):
            last = await confirm(f"large {i}", body="x" * 30000)
        need(await follow_until(last if CONTROL else lone, 2), "harness: the second run")
        await short_policy(lab, "--keep-count", 2)

        async def expired():
            await confirm(f"later {random.random()}")
            return await codes([a], lone) == [410]

        await until(expired, 60, "harness: the drop")
        went_on = await follow_until(await confirm("sentinel"), 0)
        figure = f"the follower {'went on' if went_on else 'stopped'} after a drop of nothing but a claim that it had printed"
        need(went_on, figure)
    return figure


run(main)
