"""One agent's small relays of one large claim kill its node, with 1 GiB of memory.

Promises: H23 (each agent's share bounds what is in flight), S24 (memory does not follow a reader) and S23 (plan 1 GiB).
Steps: an agent on another node publishes one legal claim of about 580 KB (a 64 KiB body and 64 URIs of 8,000 bytes). An agent
then has 2,500 relays of it in flight, 130 bytes each, which is within its documented share of about 3,000. It reads every reply at once.
Got: the node takes about 1.7 GiB, so under a cap of 1 GiB it dies of "out of memory", and every other agent there loses it.
Right: the node lives, and answers each relay with 201, 202 or 429.
Cause: internal/api/limits.go bodyCost charges a publish for its request alone. publish.go classify loads each single publish's whole
source into p.held, call.go send builds the whole reply, and route.go handle leaves c.replies nil for a publish, so none of it is paid for.
CONTROL=1 relays a small claim.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

RELAYS = 2500


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, _ = lab.nodes
        cap(a, 1)
        text = (
            {}
            if CONTROL
            else dict(body="x" * 65536, evidence=[{"uri": f"s3://runs/{i}/" + "x" * 8000} for i in range(64)])
        )
        source = await say(b, kind="observe", subject="large", verdict="exploitable", **text)
        await lab.agree(1)
        data = json.dumps({"kind": "relay", "parents": [source]}).encode()
        request = (
            f"POST /v1/claims HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {a.agents[0]['token']}\r\nContent-Length: {len(data)}\r\n\r\n".encode()
            + data
        )
        codes = defaultdict(int)

        async def read(reader, writer):
            try:
                async with asyncio.timeout(40):
                    first, *rest = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                    async for _ in chunks(reader, dict(line.lower().split(": ", 1) for line in rest)):
                        pass
                codes[first.split()[1]] += 1
            except DOWN:
                codes["no answer"] += 1
            writer.close()

        for _ in range(3):
            links = [await a._dial() for _ in range(RELAYS)]
            for _, writer in links:
                writer.write(request)
            await asyncio.gather(*(read(*link) for link in links))
            await asyncio.sleep(1)
            why = re.search(r"fatal error.*", (a.dir.parent / f"{a.name}.log").read_text())
            need(
                a.process.poll() is None,
                f"the node died ({why and why[0]}) of {RELAYS} relays of one claim: {dict(codes)}",
            )
        return f"the node lives, with a peak of {peak_mib(a)} MiB: {dict(codes)}"


run(main)
