"""A sweeper imports a shared folder with --copy, as the manual says. The model that ran the fuzzer then calls MCP's `observe` with the hash of its own log.
It is told that this is not its own observation, and to relay the copy. It has given the hash already, so nothing is left to try, and the crash counts 0.

Promise: a real finding is not dismissed as an echo. with docs/reference/counting.md: a copy "is never the first to give a piece of evidence".
Cause: internal/tools/mcp/guard.go:copiedFrom takes a copy for a first giver, since query/givenevidence.go:Evidence does not mark one.
Fix: mark a copy's pieces in that list, and refuse nobody for another agent's copy.
With CONTROL the sweeper comes second.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from crash_logs import *
from mcp_agent import Agent


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        node, log = lab.nodes[0], crash_log(scratch, 4100)
        subject = json.loads(await command(node, "import", log, "--project", "png", "--copy", "--dry-run"))[
            "subject"
        ]
        if not CONTROL:
            await imported(node, log, "--copy", agent=1)
        with Agent(node, scratch) as runner:
            own = [{"uri": log.name, "sha256": hashlib.sha256(log.read_bytes()).hexdigest()}]
            refused = runner.attempt("observe", subject=subject, verdict="reported", evidence=own).get(
                "isError", False
            )
        if CONTROL:
            await imported(node, log, "--copy", agent=1)
        count = (await counts(node, subject))["reported"]
    figure = f"the observation of the one agent that ran the tool was {'refused' if refused else 'taken'}, and the crash counts {count}"
    need(count == 1, figure)
    return figure


run(main)
