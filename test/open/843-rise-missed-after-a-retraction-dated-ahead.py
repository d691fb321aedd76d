"""A pager with `--from now` misses a rise if a retraction from before its start is dated after it, and its node stays down past that date.

Right: a page. Cause: nothing tells that retraction from one made during the wait, as in 486. CONTROL=1: the retraction has the true time.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        (a,) = lab.nodes
        _, first = await observe(a, "old")
        await observe(a, "old", 1)
        at = datetime.now(timezone.utc) + timedelta(seconds=0 if CONTROL else 4)
        await say(a, kind="retract", parents=[first["id"]], default_at=at.isoformat())
        need(await counts(a, "old") == {"exploitable": 1}, "harness: the count is not 1")
        a.kill(signal.SIGTERM)
        watch = [a.binary, "watch", "--from", "now", "--state", scratch / "state", "--json"]
        pager = subprocess.Popen(watch, env=a.env(4), stderr=subprocess.DEVNULL)
        await asyncio.sleep(1)
        pager.kill(), pager.wait()
        await asyncio.sleep(4)
        await lab.up()
        await observe(a, "old", 2)
        await observe(a, "new"), await observe(a, "new", 1)
        pager = subprocess.Popen(watch, env=a.env(4), stdout=subprocess.PIPE)
        await asyncio.sleep(4)
        pager.kill()
        paged = sorted(json.loads(line)["subject"] for line in pager.communicate()[0].splitlines())
        need(paged == ["new", "old"], f"two findings rose; it paged {paged}")
    return paged


run(main)
