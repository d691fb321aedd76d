"""docs/api.md, "Explanations": lists are cut at `limit`, with `more`, and the counts are still exact. An explanation of a finding of two claims should be cheap.

Steps: one node. Two agents observe a verdict on a subject. Agents also leave 1,000,000 notes on that subject, each with a body of its own and no verdict, and so
each a finding. Ask for the first finding's explanation with limit=1, three times.
Got: 2.4 s for each call, against 0.01 s before the fix. No limit lowers it. By extrapolation, about twice as many notes would pass the 5 s deadline.
Right: 200 within a second, as before the fix.
Cause: internal/store/query/kin.go, eachKin, lost its bound of 1,000, and works out the numbers of every finding on the subject.
Caused by the fix: yes, 59dbe19.
CONTROL=1: the notes are on another subject.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        (a,) = lab.nodes
        finding = (await observe(a, "libfoo"))[1]["finding"]
        await observe(a, "libfoo", 1)
        for k in range(1000):
            await batch(
                a,
                [
                    dict(kind="observe", subject="libbar" if CONTROL else "libfoo", body=f"note {k} {j}")
                    for j in range(1000)
                ],
                k % 4,
            )
        await asyncio.sleep(3)
        answers = []
        for _ in range(3):
            began = now()
            code, _ = await a.call(f"/v1/findings/{finding}/explain?limit=1")
            answers.append((code, round(now() - began, 2)))
        need(
            any(code == 200 and took < 1 for code, took in answers),
            f"explaining a finding of two claims gave (code, seconds) {answers}",
        )
    return f"explained: {answers}"


run(main)
