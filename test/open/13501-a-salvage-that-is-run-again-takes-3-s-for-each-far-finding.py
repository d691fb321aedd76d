"""Under a total, a `salvage` that is run again after it was interrupted waits 3 s for each far finding, while the whole lab refuses reads. It then sends them all, and reopens fixed bugs.

Steps: a retired machine holds 12 findings that have since expired whole, and old repeats of a bug that is still live. Its salvage is killed once the lab holds
its reads, and is run again. With 10,000 far findings that would take over eight hours, with no read answered. CONTROL does not interrupt it.
Promise: `salvage --help` (salvaging twice changes nothing), and
Cause: cmd/echomem/salvage.go:mayHold reads each finding with the session's client. The first run's hold makes that read 503, which is retried for `patience`, and then taken for "the lab has it".
Fix (tried: 0.5 s, and nothing reopens): read with s.node.With(client.Stale()), which a hold does not refuse. Better still, end the salvage on any error but 404.
0.6.0 takes 1 s, and reopens the bug as in 12206.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 4) as lab:
        await lab.up()
        *rest, retired = lab.nodes
        a, b, _ = rest
        sighting = await stored(a, "bug")
        await stored(b, "bug")
        await noise(a, 11)
        for turn in range(24):
            await batch(
                a,
                [dict(kind="observe", subject="live", verdict="v", body=f"{turn} {i}") for i in range(1000)],
            )
        await level(lab)
        retired.kill(signal.SIGTERM)
        await authority(lab, a, "retire", retired.name)
        resolve = await say(a, kind="resolve", parents=[sighting])
        await short_policy(lab, "--total", 30, "--reach", claims=10)

        async def gone():
            subject = f"confirmed {now()}"
            await say(a, kind="observe", subject="live", verdict="v", body=subject)
            for agent in (0, 1):
                await observe(a, subject, agent)
            return set(await codes(rest, sighting) + await codes(rest, resolve)) == {410}

        await until(gone, 90, "harness: the expiry of the fixed bug")
        await say(a, kind="observe", subject="live", verdict="v", body="still")
        await asyncio.sleep(6)
        salvage = ["salvage", str(retired.dir), "--dir", str(a.dir)]
        if not CONTROL:
            held = (await a.status())["claims"]
            first = subprocess.Popen([a.binary, *salvage], env=a.env(0))
            while (await a.status())["claims"] <= held:
                need(first.poll() is None, "harness: the salvage ended before it was seen to bring a claim")
            first.kill()
            first.wait()
            need(
                (await a.call("/v1/findings?subject=bug"))[0] == 503,
                "harness: the lab does not hold its reads",
            )
        began = now()
        code, out = await cli(a, *salvage)
        took, worst, end = now() - began, 0, now() + 4
        while now() < end:
            reply = (await b.call("/v1/findings?subject=bug"))[1]
            worst = max([worst, *(f["open_count"] for f in reply.get("findings", []))])
            await asyncio.sleep(0.05)
        figure = f"the salvage of 12 far findings took {took:.1f} s and exited {code}, and the resolved bug's open count was {worst}"
        need(took < 15 and worst == 0, figure)
    return figure


run(main)
