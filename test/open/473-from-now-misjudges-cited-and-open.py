"""docs/commands.md, "Watching": --from now skips what stood when the watch first started, even if its node answers only later.

Steps: two pagers with --from now start while their node is down: one with --min-cited 2, and one with --open --min-count 2. Before that, finding R was seen by two
agents, resolved, and seen by both again, so it is open at 2. During the wait an agent derives a new finding D from two origins, and one witness of R repeats itself. The node starts.
Got: D, which did not exist at the start, is never reported. R, which stood at the start, is paged.
Right: D is reported, and R is not.
Cause: internal/pager/fromnow.go. It looks again only if `last_at` is after the start, and a borrowed derivation sets no `last_at`. asOf works out `open_count`
from the witnesses, which are the first claims of their origins, and so are from before the resolve.
Caused by the fix: D is bug 401, left for --min-cited. The false page of R is new in d56955b.
CONTROL=1: the node is up when the pagers start.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


def ago(seconds):
    return (datetime.now(timezone.utc) - timedelta(seconds=seconds)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


class Pager:
    def __init__(self, scratch):
        self.state, self.pages, self.process = scratch / "state", scratch / "pages", None
        self.pages.touch()

    def start(self, node, *flags, then="true"):
        self.process = subprocess.Popen(
            [node.binary, "watch", "--state", self.state, "--exec", f"cat >> {self.pages}; {then}", *flags],
            env=node.env(4),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

    def stop(self):
        if self.process:
            self.process.terminate(), self.process.wait()

    def seen(self):
        reports = {e["report"]: e for e in map(json.loads, self.pages.read_text().splitlines())}
        return ["fell" if e.get("fell") else "rose" for e in reports.values()]

    async def hears(self, n, limit):
        end = now() + limit
        while len(self.seen()) < n and now() < end:
            await asyncio.sleep(0.1)
        return len(self.seen()) >= n


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        r = (await observe(b, "R", 0))[1]["id"]
        await observe(b, "R", 1)
        await say(b, 2, kind="resolve", parents=[r])
        await observe(b, "R", 0), await observe(b, "R", 1)
        x, y = (await observe(b, "x", 0))[1]["id"], (await observe(b, "y", 1))[1]["id"]
        await level(lab)
        if not CONTROL:
            a.kill()
        (scratch / "1").mkdir(), (scratch / "2").mkdir()
        cited, opened = Pager(scratch / "1"), Pager(scratch / "2")
        try:
            (
                cited.start(a, "--from", "now", "--min-cited", "2"),
                opened.start(a, "--from", "now", "--open", "--min-count", "2"),
            )
            await asyncio.sleep(5)
            await say(b, 2, kind="derive", parents=[x, y], subject="D", verdict="exploitable")
            await observe(b, "R", 0)
            await lab.up(), await level(lab), await asyncio.sleep(8)
            need(cited.process.poll() is None and opened.process.poll() is None, "harness: a pager ended")
        finally:
            cited.stop(), opened.stop()
        need(
            (cited.seen(), opened.seen()) == (["rose"], []),
            f"--min-cited said {cited.seen()}, where one rise is right; --open said {opened.seen()}, where nothing is right",
        )
    return "only the new finding was paged"


run(main)
