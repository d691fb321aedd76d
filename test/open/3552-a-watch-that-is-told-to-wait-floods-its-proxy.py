"""`echomem watch` asks again thousands of times a second if it is told to wait for 3 s or more.

Steps: run `echomem watch` through a proxy. Have the proxy answer 503 with `Retry-After: 5` for 4 s, as for a node that restarts.
Right: it waits, as it does with `Retry-After: 1`, and then goes on.
Promise: "They back off, and respect Retry-After." (docs/agents.md) "It outlasts restarts of the node" (docs/reference/commands.md, watch)
Cause: Client.retry returns at once if the wait is longer than its patience, which is 3 s for a command, and watchOnce in
cmd/echomem/watch.go calls Next again with no pause. It also writes a warning each time.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from http_proxy import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab, open(scratch / "notes", "w") as notes:
        await lab.up()
        async with Proxy(lab.nodes[0]) as proxy:
            watch = await asyncio.create_subprocess_exec(
                lab.binary, "watch", env=proxy.env(), stdout=subprocess.PIPE, stderr=notes
            )
            try:
                need(await watch.stdout.readline(), "harness: the watch did not open")
                refusal = f"HTTP/1.1 503 Service Unavailable\r\nRetry-After: {1 if CONTROL else 5}\r\nContent-Length: 0\r\n\r\n"
                proxy.answer, proxy.heads = lambda head: refusal.encode(), []
                proxy.cut()
                await asyncio.sleep(4)
            finally:
                watch.kill()
                await watch.wait()
        asked = sum("/v1/watch" in head for head in proxy.heads)
        figure = (
            f"in 4 s it asked {asked} times, and wrote {(scratch / 'notes').stat().st_size} bytes of warnings"
        )
        need(asked <= 10, figure)
    return figure


run(main)
