"""After a policy is loosened, a pager that never moved misses falls for as long as any node is down.

Promise: docs/commands.md, "Watching": a state that "lacks nothing that the report rested on, or only what may have expired" is reported at once.
Steps: two agents have observed X ten times each, all but the last two hours ago. A pager with --open reports it. A policy thins X to 6 claims, and is then loosened,
so the horizon goes back to none. One node of three stops. X is resolved on the pager's node.
Got: no fall. Right: rose, fell.
Cause: 2225dcd, pager/order.go, exceeds. Neither version has a horizon, so the 20 steps of the report pass for proof that the node, with 7, lacks claims.
CONTROL=1 keeps the first policy.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


class Pager:
    def __init__(self, scratch, *flags, then="true"):
        self.state, self.pages, self.process = scratch / "state", scratch / "pages", None
        self.flags = [*flags, "--exec", f"cat >> {self.pages}; {then}"]
        self.pages.touch()

    def start(self, node):
        self.process = subprocess.Popen(
            [node.binary, "watch", "--state", self.state, *self.flags],
            env=node.env(4),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

    def stop(self):
        if self.process:
            self.process.terminate(), self.process.wait()

    def events(self, subject=None):
        reports = {e["report"]: e for e in map(json.loads, self.pages.read_text().split("\n")[:-1])}
        return [e for e in reports.values() if subject in (None, e["subject"])]

    def seen(self, subject=None):
        return ["fell" if e.get("fell") else "rose" for e in self.events(subject)]

    async def hears(self, n, limit, subject=None):
        end = now() + limit
        while len(self.seen(subject)) < n and now() < end:
            await asyncio.sleep(0.05)
        return len(self.seen(subject)) >= n


def ago(seconds):
    return (datetime.now(timezone.utc) - timedelta(seconds=seconds)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        for i in range(20):
            x = (await observe(a, "X", i % 2, at=ago(7200 - i if i < 18 else 0)))[1]
        for i in range(30):
            await observe(a, f"filler {i}", 3, at=ago(6000 - i) if i < 15 else ago(0))
        await level(lab)
        pager = Pager(scratch, "--open")
        try:
            pager.start(a)
            need(await pager.hears(1, 20), "harness: no rise")
            await retain(lab, "--claims", "10", "--at-least", "1h", "--step", "1m", "--keep-count", "0")

            async def thinned():
                return all([(await n.get("/v1/findings/" + x["finding"]))["claims"] < 20 for n in lab.nodes])

            async def no_horizon():
                return not any(s.get("horizon") for s in await lab.statuses())

            await until(thinned, 40, "harness: thinning")
            if not CONTROL:
                await retain(
                    lab, "--claims", "1000000", "--at-least", "24h", "--step", "1m", "--keep-count", "0"
                )
                await until(no_horizon, 20, "harness: no horizon")
            c.kill(signal.SIGTERM)

            async def partial():
                return (await a.get("/v1/findings/" + x["finding"]))["connected"] == 2

            await until(partial, 20, "harness: the stop is noticed")
            await say(a, 2, kind="resolve", parents=[x["id"]])
            await pager.hears(2, 12)
            need(pager.process.poll() is None, "harness: the pager ended")
            f = await a.get("/v1/findings/" + x["finding"])
        finally:
            pager.stop()
        need(
            pager.seen() == ["rose", "fell"],
            f"the pager said {pager.seen()}; open_count is {f['open_count']}, version {f.get('version')}",
        )
    return "rose, fell"


run(main)
