"""A first start with `--from now` holds back every page while it fetches the ancestors of a conclusion that was withdrawn BEFORE it started.

Steps: an agent's long chain ends in a finding that two others have observed. It retracts the chain's root. Only then the pager starts, while its node is down.
200 unrelated claims are published, and a new finding rises. Nobody retracts during the wait. Right: a page within 5 s.
CONTROL=1: the root is not retracted. SHAPE=inside: the whole chain is in the finding. DEPTH sets its length. PAGER_PROGRAMS lists the pagers to time.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

DEPTH, INSIDE = int(os.environ.get("DEPTH", 30000)), os.environ.get("SHAPE") == "inside"


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        (a,) = lab.nodes
        say_old = dict(subject="old", verdict="exploitable")
        root = last = (await observe(a, "premise"))[1]["id"]
        await observe(a, "old", 1), await observe(a, "old", 3)
        for _ in range(DEPTH):
            last = await say(
                a,
                kind="derive",
                parents=[last],
                **(say_old if INSIDE else dict(subject="notes", verdict="so far")),
            )
        await say(a, kind="derive", parents=[last], **say_old)
        if not CONTROL:
            await say(a, kind="retract", parents=[root])
        await asyncio.sleep(1)
        a.kill(signal.SIGTERM)
        programs = os.environ.get("PAGER_PROGRAMS", a.binary).split()
        watches = [
            [p, "watch", "--from", "now", "--state", scratch / f"state{i}", "--limit", "1", "--json"]
            for i, p in enumerate(programs)
        ]
        for watch in watches:
            pager = subprocess.Popen(watch, env=a.env(4), stderr=subprocess.DEVNULL)
            await asyncio.sleep(1)
            pager.kill(), pager.wait()
        await lab.up()
        for _ in range(1 + INSIDE * DEPTH // 200):
            await batch(
                a,
                [dict(kind="observe", subject=f"other {random.random()}", verdict="v") for _ in range(200)],
                2,
            )
        await observe(a, "new"), await observe(a, "new", 1)
        took = []
        for watch in watches:
            began = now()
            paged = json.loads(
                subprocess.run(watch, env=a.env(4), stdout=subprocess.PIPE, timeout=400).stdout
            )["subject"]
            need(paged == "new", f"it paged {paged}")
            took.append(round(now() - began, 2))
        need(took[0] < 5, f"the first page took {took} s")
    return took


run(main)
