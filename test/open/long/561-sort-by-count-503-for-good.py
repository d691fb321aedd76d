"""After many agents have imported the same reports, `findings?sort=count` answers 503 every time, on an idle node.

Promise: C28 (highest count first with sort=count), H15 (a page is short or empty when a filter has passed over many), H11 (a 503 is to be retried), B8.
The documents name only /roots, /compare and a claim's explanation as calls whose cost grows.
Steps: 70 agents each publish the same 20,000 lines, with `run` and `at` as in docs/import.md: 1.4 million claims, every count 1. Three agents observe one crash.
GET /v1/findings?sort=count&limit=10, three times. It is the page's "highest count" view, and `echomem findings --sort count`.
Got: 503 after 5 s each time, with no cursor to go on from.
Right: a page that starts with the crash, or a short page with `next`.
Cause: internal/store/query/ranking.go, band: a band of several counts cannot be given up halfway, and each of the five bands from 4 up reckons every
finding that has that many signers. The dossiers do not fit the cache in dossier.go, so each is loaded anew each time.
CONTROL=1 leaves the runs out.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *

AGENTS, LINES = 70, int(os.environ.get("LINES_", 20_000))


async def main(scratch):
    at = (datetime.now(timezone.utc) - timedelta(hours=1)).isoformat()
    report = [
        json.dumps(
            dict(
                claims=[
                    dict(
                        kind="observe",
                        subject=f"rule {k}",
                        verdict="reported",
                        at=at,
                        run=None if CONTROL else "job-17",
                    )
                    for k in range(first, first + 1000)
                ]
            )
        ).encode()
        for first in range(0, LINES, 1000)
    ]
    with make(scratch, 1, "--agents-per-node", str(AGENTS)) as lab:
        await lab.up()
        n = lab.nodes[0]

        async def publish(first):
            for agent in range(first, AGENTS, 4):
                for data in report:
                    need(
                        (await raw(n, "/v1/claims/batch", data, agent, keep=False))[0] == 200,
                        "harness: a batch was refused",
                    )

        await asyncio.gather(*map(publish, range(4)))
        for agent in range(3):
            await observe(n, "crash", agent)
        await asyncio.sleep(3)
        got = []
        for _ in range(3):
            began = now()
            code, _ = await n.call("/v1/findings?sort=count&limit=10")
            got.append((code, round(now() - began, 2)))
        figure = f"with {(await n.status())['claims']} claims, sort=count gave (code, seconds) {got}"
        need(any(code == 200 for code, _ in got), figure)
        return figure


run(main)
