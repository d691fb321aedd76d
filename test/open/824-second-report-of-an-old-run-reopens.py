"""A report of an old run, which says that it ended before the resolve, reopens nothing.

Steps: an agent imports a SARIF report with --run, the finding is resolved, and it imports another report of that job with the same --run.
Got: open_count 1. Right: 0.
Cause: the second file's claim is dated now, and nothing carries its endTimeUtc to the count.
CONTROL=1: the first report is imported again instead.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    ended = (datetime.now(timezone.utc) - timedelta(minutes=1)).strftime("%Y-%m-%dT%H:%M:%SZ")

    async def report(guid):
        results = [{"ruleId": "R", "message": {"text": "m"}}]
        scan = {"automationDetails": {"guid": guid}, "tool": {"driver": {"name": "T"}}, "results": results}
        scan["invocations"] = [{"executionSuccessful": True, "endTimeUtc": ended}]
        file = scratch / "scan.sarif"
        file.write_text(json.dumps({"version": "2.1.0", "runs": [scan]}))
        out = await command(node, "import", file, "--project", "p", "--run", "job-17", "--json")
        return json.loads(out)["claims"][0]["finding"]

    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        finding = await report("a")
        await command(node, "resolve", finding)
        await report("a" if CONTROL else "b")
        count = (await node.get(f"/v1/findings/{finding}"))["open_count"]
        need(count == 0, f"open_count {count}")
    return f"open_count {count}"


run(main)
