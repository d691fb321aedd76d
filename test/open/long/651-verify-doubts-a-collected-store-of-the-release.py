"""`verify` says that a sound store of 0.2.0 has lost claims, if it was killed soon after a collection.

Promise: docs/operations.md, "Damage": `verify` "exits with 0 if it is sound"; CHANGELOG.md: but for the index, "everything else opens as it is".
Steps:   a lab of one on 6bb436f takes 200 old claims, restarts, takes 2,000 more, and collects the first. It is killed. Both releases verify it.
Got:     6bb436f's verify says sound. The new one: "the log no longer has the 200 claims that mesh.state says it had", exit 1.
Right:   sound.
Cause:   mesh.VerifyState: the rebuild renumbers claims, and the claim at mesh.state's position has expired, so findAfterUpgrade cannot find it.
         The changelog admits this for a start ("takes its disk for an old one"), but not for verify.
CONTROL=1: no policy."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *


async def main(scratch):
    with Lab(scratch, 1, binary=os.environ.get("OLD") or str(released(scratch) / "echomem")) as lab:
        a = lab.nodes[0]

        def claims(n, age):
            at = (datetime.now(timezone.utc) - timedelta(seconds=age)).isoformat()
            return [dict(kind="observe", subject=f"s {age} {i}", verdict="v", at=at) for i in range(n)]

        async def collected():
            return (await a.status())["claims"] <= 1000

        await lab.up()
        await batch(a, claims(200, 5000))
        a.kill(signal.SIGTERM)
        await lab.up()
        for age in 4000, 3000:
            await batch(a, claims(1000, age))
        if not CONTROL:
            await command(
                a,
                "retain",
                "--claims",
                1000,
                "--at-least",
                "2s",
                "--step",
                "1s",
                "--authority",
                lab.root / "authority.key",
            )
            await until(collected, 40, "harness: a collection")
        await asyncio.sleep(3)
        a.kill()
        a.binary, old = build(scratch), a.binary
        new = await cli(a, "verify", "--dir", a.dir)
        a.binary = old
        figure = f"the new verify gave {new}; the old one {await cli(a, 'verify', '--dir', a.dir)}"
        need(new[0] == 0, figure)
        return figure


run(main)
