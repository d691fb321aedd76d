"""`next` withholds a finding from its only verifier, for up to a whole patience, on behalf of an agent that asked once and left.

Steps: Ann gets the only finding. Just before her patience ends, Bob asks once, gets nothing, and leaves. Ann asks again after it has ended.
Right: she gets it, since nobody holds it, as de97a1f gives. CONTROL leaves Bob out.
Promise: "Nothing is locked" (docs/triage.md).
Cause: owedToAnother in internal/query/next/turns.go takes one empty answer for a wait that lasts a patience, 10 minutes by default.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


def stamp():
    return datetime.now(timezone.utc).isoformat()


def seen(subject, **more):
    return {"kind": "observe", "subject": subject, "verdict": "exploitable", **more}


def write(file, *lines):
    file.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return file


async def numbers(node, finding):
    f = await node.get(f"/v1/findings/{finding}")
    return f["count"], f["open_count"]


async def imported(node, *args, agent=0):
    out = (await cli(node, "import", *args, "--json", agent=agent))[1]
    print(out.strip()[:700])
    return json.JSONDecoder().raw_decode(out[out.index('{"') :])[0]["claims"]


async def main(scratch):
    async def offered(agent):
        return "zebra" in (await cli(node, "next", "--patience", "8s", agent=agent))[1]

    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        await observe(node, "zebra")
        need(await offered(1), "harness: no first offer")
        await asyncio.sleep(6.5)
        need(CONTROL or not await offered(2), "harness: the offer has lapsed already")
        await asyncio.sleep(4)
        need(await offered(1), "nobody holds the finding, and its only verifier gets nothing")
    return "the verifier got the finding again"


run(main)
