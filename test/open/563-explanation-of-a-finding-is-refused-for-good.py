"""One agent's claims make another's finding impossible to explain, on every node and for good.

Promises: api.md, "Explanations" (a list is cut at 1,000 items or 4 MiB, and "more" says so); H11 and H23 (429 is for what is in flight, so a retry can pass).
Steps: an agent observes a subject with no verdict, and a crashing input of 64 KiB of control bytes as its body. Another publishes 100
other such bodies on that subject, and the same body on 100 spellings of the subject that differ in letter case.
Got: GET /v1/findings/{id}/explain and "echomem explain" give 429 "too many large replies in flight" on every idle node, at every try.
The reply would be 78 MB, over an agent's 64 MiB. With the rivals alone it is sent, at 39 MB, where no list should pass 4 MiB.
Right: 200, with the lists cut and "more": true.
Cause: internal/store/query/kin.go compare cuts rivals and similar at 100 items and never by size. api/call.go send then refuses any reply
over replies.most.
CONTROL=1 leaves the other agent's claims out.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 2) as lab:
        await lab.up()
        a, b = lab.nodes
        subject, body = "libfoocrash", "\x01" * 65536
        claim = await say(a, kind="observe", subject=subject, body=body)
        finding = (await a.get(f"/v1/claims/{claim}"))["finding"]
        if not CONTROL:
            await batch(
                b, [dict(kind="observe", subject=subject, body=f"{i:4}" + body[4:]) for i in range(100)]
            )
            await batch(
                b,
                [
                    dict(
                        kind="observe",
                        subject="".join(c.upper() if i >> j & 1 else c for j, c in enumerate(subject)),
                        body=body,
                    )
                    for i in range(1, 101)
                ],
            )
        await level(lab)
        codes = []
        for _ in range(3):
            codes += [(await node.call(f"/v1/findings/{finding}/explain"))[0] for node in lab.nodes]
            await asyncio.sleep(1.5)
        figure = f"three tries on each of two idle nodes gave {codes}"
        need(set(codes) == {200}, figure)
        return figure


run(main)
