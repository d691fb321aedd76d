"""Upgraded commands cannot publish through a proxy that routes only /v1 and gives 503 for the rest. The changelog does not say so.

Steps: put a proxy before a node that passes on /v1 alone, and answers 503 where it has no route, as HAProxy does.
Run `observe` of the last release through it, and then this release's.
Right: both are stored, as they are if the proxy answers 404, or the changelog says that clients now need /healthz.
Promise: CHANGELOG.md lists the breaks. The last release's clients called nothing outside /v1 to publish.
Cause: compareClocks in client/clock.go takes a 502, 503 or 504 of GET /healthz for the node's absence, so Publish never sends the
claim. NodeClock._compare in python/echomem/clock.py does the same.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from http_proxy import *


async def main(scratch: Path) -> str:
    old = os.environ.get("ECHOMEM_RELEASED") or released(scratch) / "echomem"
    with make(scratch, 1) as lab:
        await lab.up()
        async with Proxy(lab.nodes[0]) as proxy:
            no_route = f"HTTP/1.1 {404 if CONTROL else 503} No Route\r\nContent-Length: 0\r\n\r\n".encode()
            proxy.answer = lambda head: not head.split()[1].startswith("/v1/") and no_route
            before, after = [
                await asyncio.to_thread(
                    subprocess.run,
                    [program, "observe", "bug", "exploitable"],
                    env=proxy.env(),
                    capture_output=True,
                )
                for program in (old, lab.binary)
            ]
    need(before.returncode == 0, "harness: the last release could not publish")
    told = "/healthz" in Path("CHANGELOG.md").read_text().split("\n## 0.3.0")[0]
    figure = f"the last release ended with 0, this one with {after.returncode}, and the changelog {'tells' if told else 'says nothing'} of /healthz"
    need(after.returncode == 0 or told, figure)
    return figure


run(main)
