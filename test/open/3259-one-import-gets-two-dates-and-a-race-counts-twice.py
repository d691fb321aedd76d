"""Two agents that import the same logs, each in one command, count twice if one's node learns the lab's time during its import.

Steps: one host of three is an hour fast. Its node restarts, and reaches its peers a moment later. An agent on that host begins to
import many logs of one crash in that moment, and an agent on another host imports the same logs just after.
Right: the count is 1.
Promise: "Agents that race through several files can each be first with one, and count. One command, with no pipe and under an
hour, prevents that." (docs/import.md)
Cause: the import gives all its claims one default_at (internal/tools/importer/clock.go), but putRight in internal/api/request.go
judges each request alone. It leaves the first ones an hour ahead, and corrects the rest, so each agent is first with some logs.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wrong_clock import *


async def main(scratch: Path) -> str:
    logs = [scratch / f"{pid}.log" for pid in range(1000, 4000)]
    for log in logs:
        log.write_text(
            f"=={log.stem}==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n"
            "    #0 0x51 in main /w/a.c:30\nSUMMARY: AddressSanitizer: SEGV\n"
        )
    fast = 0 if CONTROL else 3600
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        a.kill(signal.SIGTERM)
        split([a], [b, c])
        start_fast(a, fast)
        await until(a.status, 10, "harness: the node's start")
        first = spawn(
            [a.binary, "import", *logs, "--project", "png"],
            fast,
            env=a.env(),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

        async def begun():
            return (await a.status())["claims"]

        try:
            await until(begun, 10, "harness: the import's start")
            first.send_signal(signal.SIGSTOP)  # so that the rest surely come after the heal
            need((await a.status())["claims"] < len(logs), "harness: the import was too quick")
            split()
            await lab.up()
            await asyncio.sleep(2)
            first.send_signal(signal.SIGCONT)
            await command(b, "import", *logs, "--project", "png")
            need(await asyncio.to_thread(first.wait, 60) == 0, "harness: the first import failed")
        finally:
            first.kill()
        await level(lab)
        found = [f["count"] for f in (await b.get("/v1/findings?prefix=png"))["findings"]]
        figure = f"the counts are {found}"
        need(found == [1], figure)
    return figure


run(main)
