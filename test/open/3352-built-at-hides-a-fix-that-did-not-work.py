"""A bug whose fix did not work stays closed however many agents crash the fixed code, if they give --built-at as the manual says.

Steps: two agents report a crash. A fix is committed, and a moment later the bug is resolved. Three agents build that very
commit, still crash, and import their logs with --built-at set to the commit's time.
Right: the open count rises, since none of them ran old code. Or else the resolve or the import says that the fix's own time is
needed, or docs/triage.md's recipe dates the resolve. A resolve is always later than its fix, so the recipe never sees a failed fix,
until some later commit is built; on a release branch that may be never. `next` offers nothing either.
Promise: "In a real lab, give the time of the commit." (docs/tutorial.md). The open count "rises again with each agent that sees the bug
afterwards" (docs/triage.md). "If a real second finding is dismissed as an echo, it misses real exploits." (the project's aims)
The letter of "code from before a resolve reopens nothing" allows it, so the fault is in the rule.
Cause: counting/evaluation.go, settle, compares built_at with when the resolve was published. A resolve has no time for its fix.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

LOG = """=={pid}==ERROR: AddressSanitizer: heap-buffer-overflow on address 0x602000{pid}018 at pc 0x7f11 bp 0x7ffd sp 0x7ffc
WRITE of size 9 at 0x602000{pid}018 thread T0
    #0 0x55f6 in read_header src/read.c:9
    #1 0x55f7 in main src/main.c:27
"""


async def answer(node, *args, agent=0):
    return json.loads((await command(node, *args, "--json", agent=agent)).splitlines()[0])


async def main(scratch: Path) -> str:
    stamp = lambda: datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    with make(scratch, 3) as lab:
        await lab.up()

        async def crash(node, pid, commit):
            (scratch / "run.log").write_text(LOG.format(pid=pid))
            return await command(
                node,
                "import",
                scratch / "run.log",
                "--project",
                "png",
                *["--built-at", commit] * (not CONTROL),
            )

        old = stamp()
        for pid, node in enumerate(lab.nodes[:2], 100):
            await crash(node, pid, old)
        await level(lab)
        finding = (await lab.nodes[0].get("/v1/findings"))["findings"][0]
        need(finding["count"] == 2, "harness: the crash does not count 2")
        fix = stamp()
        said = await command(lab.nodes[0], "resolve", finding["id"], "--body", "fixed in 9f2c1e")
        await level(lab)
        for pid, node in enumerate(lab.nodes, 200):
            said += await crash(node, pid, fix)
        await level(lab)
        finding = await lab.nodes[0].get(f"/v1/findings/{finding['id']}")
        advised = re.search("built|reopen", said) or re.search(
            r"echomem resolve .*--\S*at ", Path("docs/triage.md").read_text()
        )
        need(
            finding["open_count"] == 3 or advised,
            f"three agents crashed the fix, and the open count is {finding['open_count']} of {finding['count']}",
        )
    return "the failed fix shows"


run(main)
