"""Behind two nginx with their defaults, the inner one of 1.29.7 or later and the outer one older, a watch gets no event.

Steps: put two nginx before a node, with nothing but proxy_pass. Since 1.29.7 nginx speaks HTTP/1.1 upstream, and adds no header.
  Start `echomem watch --min-count 1`, and publish an observation.
Right: the watch prints the finding within a few seconds, as it does when both are old.
Promise: "nginx's defaults work, also two in a row." (docs/containers.md)
Cause: internal/api/proxies.go, padding: "nginx by default shows it only by speaking HTTP/1.0", which is no longer so. The inner one
  removes X-Accel-Buffering, and the outer one holds the stream until it has a buffer full.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from behind_nginx import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        async with (
            nginx(scratch, node.api, 7480, OLD if CONTROL else NEW) as inner,
            nginx(scratch, inner, 7481, OLD) as outer,
        ):
            need(
                (await through(outer, node).status()).get("state") == "ready",
                "harness: no answer through the proxies",
            )
            watch = await asyncio.create_subprocess_exec(
                node.binary,
                "watch",
                "--min-count",
                "1",
                env=through(outer, node).env(),
                stdout=subprocess.PIPE,
            )
            try:
                await asyncio.sleep(1)
                await say(node, kind="observe", subject="png_read_row", verdict="exploitable")
                began, line = now(), b""
                async with asyncio.timeout(int(os.environ.get("WAIT", 40))):
                    while b"png_read_row" not in line:
                        line = await watch.stdout.readline()
                        need(line, "the watch ended with no event")
            except TimeoutError:
                raise Short(
                    f"the watch has printed no event {now() - began:.0f} s after the claim was stored"
                )
            finally:
                if watch.returncode is None:
                    watch.kill()
                await watch.wait()
    return f"the event came after {now() - began:.1f} s"


run(main)
