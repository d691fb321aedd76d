"""A pager whose node is down at its first start with `--from now` pages a finding that stood, if a voided retraction precedes a true one.

Promise: docs/commands.md, "Watching": --from now skips what stood when the watch first started, even if its node answers only later.
Steps: a witness retracts, and the authority voids that, so the count is 2. The pager starts while its node is down. A third agent observes, and the witness retracts again.
Got: the finding is paged as a rise. Right: no page.
Cause: a node does not say of a retraction that it is voided, so internal/pager/past.go heeds the first.
CONTROL=1: there is only the second retraction.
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
        if not CONTROL:
            since = datetime.now(timezone.utc).isoformat()
            await say(a, kind="retract", parents=[first["id"]])
            span = "--since", since, "--until", datetime.now(timezone.utc).isoformat()
            await command(
                a, "void", "agent", a.agents[0]["name"], *span, "--authority", lab.root / "authority.key"
            )
        count = (await a.get("/v1/findings/" + first["finding"]))["count"]
        need(count == 2, f"harness: the count is {count}")
        a.kill(signal.SIGTERM)
        watch = [a.binary, "watch", "--from", "now", "--state", scratch / "state", "--limit", "1", "--json"]
        pager = subprocess.Popen(watch, env=a.env(4), stderr=subprocess.DEVNULL)
        await asyncio.sleep(2)
        pager.kill(), pager.wait()
        await lab.up()
        await observe(a, "old", 2)
        await say(a, kind="retract", parents=[first["id"]])
        pager = subprocess.Popen(watch, env=a.env(4), stdout=subprocess.PIPE)
        await asyncio.sleep(2)
        await observe(a, "new"), await observe(a, "new", 1)
        paged = json.loads(pager.communicate(timeout=60)[0])["subject"]
        need(paged == "new", f"only the new finding rose; it paged {paged}")
    return paged


run(main)
