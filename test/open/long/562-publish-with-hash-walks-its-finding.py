"""Once the busy findings hold 1.7 million claims, each observation whose evidence is a hash walks its whole finding before it is signed.

Promise: B8 (fan-in echo stays fast), B13 (1,333 claims a second), H28 (1,000 publishes take 38 ms).
Steps: 40 crashes are each relayed 50,000 times. An agent then publishes 200 observations of them in one batch, each with the sha256 of its own input.
Got: the batch takes about 14 s, every time: 14 claims a second.
Right: about as long as with a URI in place of the hash.
Cause: internal/api/echo.go, isOwnID, asks query/hashes.go, HasHash, which lists every claim of the finding. tagLists forgets all its lists each time that
16 MiB (1.7 million claims) have been added, so with more than that in use each publish makes its list anew.
CONTROL=1 gives URIs as evidence.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *

CRASHES, RELAYS = 40, 50_000


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        n = lab.nodes[0]
        roots = await batch(
            n, [dict(kind="observe", subject=f"crash {k}", verdict="reproduced") for k in range(CRASHES)]
        )
        echoes = json.dumps(
            dict(claims=[dict(kind="relay", parents=[roots[k % CRASHES]]) for k in range(1000)])
        ).encode()

        async def relay(agent):
            for _ in range(CRASHES * RELAYS // 4000):
                need(
                    (await raw(n, "/v1/claims/batch", echoes, agent, keep=False))[0] == 200,
                    "harness: a batch was refused",
                )

        await asyncio.gather(*map(relay, range(1, 5)))
        took = []
        for _ in range(2):
            evidence = lambda: (
                dict(uri=f"s3://inputs/{random.random()}") if CONTROL else dict(sha256=os.urandom(32).hex())
            )
            data = json.dumps(
                dict(
                    claims=[
                        dict(
                            kind="observe",
                            subject=f"crash {k % CRASHES}",
                            verdict="reproduced",
                            evidence=[evidence()],
                        )
                        for k in range(200)
                    ]
                )
            ).encode()
            began = now()
            need(
                (await raw(n, "/v1/claims/batch", data, keep=False))[0] == 200, "harness: a batch was refused"
            )
            took.append(round(now() - began, 2))
        figure = f"with {(await n.status())['claims']} claims, batches of 200 observations took {took} s"
        need(min(took) < 1, figure)
        return figure


run(main)
