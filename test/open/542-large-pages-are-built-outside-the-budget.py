"""A read-only token's lists kill its node, with 1 GiB of memory: replies are encoded outside the agent's turn and before its budget is asked.

Promises: H23 (at most 64 MiB of unread replies for an agent), H24 (one agent's lists take at most half of the cores), S24 and S23 (plan 1 GiB).
Steps: 120 claims have a body of 64 KiB of control bytes, as a crashing input has, so one page of them is 25 MB of JSON. A read-only token
has 1,000 GET /v1/claims in flight, which is within its documented share of 1,024, while another agent publishes.
Got: the node takes about 1.2 GiB, so under a cap of 1 GiB it dies. With no cap, the other agent's p99 is 2.7 s.
Right: the node lives, and answers with 200, 429 or 503.
Cause: internal/api/route.go answer calls c.reply after inTurn has ended, and call.go send encodes the whole reply into a buffer before
replies.take. So any number of pages are being encoded at once. query/page.go bounds a page by its raw bytes, which JSON makes 6 times larger.
CONTROL=1 gives the claims short bodies.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, _ = lab.nodes
        cap(a, 1)
        await command(
            a,
            "enrol",
            "agent",
            "pager",
            "--node",
            a.name,
            "--read-only",
            "--out",
            a.dir / "agents",
            "--authority",
            lab.root / "authority.key",
        )
        token = json.loads((a.dir / "agents" / "pager.key").read_text())["token"]
        await batch(
            b,
            [
                dict(
                    kind="observe",
                    subject=f"crash {i}",
                    verdict="exploitable",
                    body="\x01" * (100 if CONTROL else 65536),
                )
                for i in range(120)
            ],
        )
        await lab.agree(120)
        codes, end = defaultdict(int), now() + 20

        async def reader():
            while now() < end and a.process.poll() is None:
                try:
                    r, w = await a._dial()
                except DOWN:
                    return
                try:
                    async with asyncio.timeout(40):
                        w.write(
                            f"GET /v1/claims HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
                        )
                        first, *rest = (await r.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                        async for _ in chunks(r, dict(line.lower().split(": ", 1) for line in rest)):
                            pass
                    codes[first.split()[1]] += 1
                except DOWN:
                    codes["no answer"] += 1
                w.close()
                await asyncio.sleep(1)

        (outcomes, _, p99), *_ = await asyncio.gather(probe(a, 20), *(reader() for _ in range(1000)))
        why = re.search(r"fatal error.*", (a.dir.parent / f"{a.name}.log").read_text())
        need(
            a.process.poll() is None,
            f"the node died ({why and why[0]}) of one read-only token's lists: {dict(codes)}; another agent's publishes: {outcomes}",
        )
        peak = peak_mib(a)
        need(
            peak < 700,
            f"the node took {peak} MiB for one read-only token's lists; another agent's p99 was {p99} ms",
        )
        return f"the node lives, with a peak of {peak} MiB: {dict(codes)}; another agent's p99 was {p99} ms"


run(main)
