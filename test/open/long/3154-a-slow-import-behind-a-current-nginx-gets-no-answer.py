"""Behind nginx with the defaults of 1.29.7 and later, an upload that takes over 15 s to reach the node gets no answer, however often it is tried.

Steps: put nginx, with nothing but proxy_pass, before a line of 20 KB a second to a node. `echomem import` 200 claims of 2 KB.
Right: the import ends soon after the node has the claims, as it does with nginx's older defaults.
Promise: "nginx's defaults work", and "pass the `Echomem-` headers on" (docs/containers.md).
Cause: internal/api/progress.go, reportProgress: nginx passes Echomem-Progress on, but takes a 100 Continue from upstream for the final
  reply (its log says 100), and the true reply for that one's endless body. Only HTTP/1.0 had spared it.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from behind_nginx import *


async def main(scratch: Path) -> str:
    claims = scratch / "claims.jsonl"
    lines = [
        dict(kind="observe", subject=f"s {i}", verdict="v", body=os.urandom(1000).hex()) for i in range(200)
    ]
    claims.write_text("".join(json.dumps(line) + "\n" for line in lines))
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        async with (
            narrow_line(node.api, 7481, 20_000) as line,
            nginx(scratch, line, 7480, OLD if CONTROL else NEW) as proxy,
        ):
            began = now()
            job = await asyncio.create_subprocess_exec(
                node.binary,
                "import",
                claims,
                env=through(proxy, node).env(),
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
            )
            try:

                async def stored():
                    return job.returncode is not None or (await node.status()).get("claims") == len(lines)

                await until(stored, 50, "harness: the claims on the node")
                at = now()
                out = (await asyncio.wait_for(job.communicate(), int(os.environ.get("WAIT", 25))))[0].decode()
            except TimeoutError:
                raise Short(
                    f"the node had all the claims after {at - began:.0f} s, and the import still waits {now() - at:.0f} s later"
                )
            finally:
                if job.returncode is None:
                    job.kill()
                await job.wait()
    need(job.returncode == 0, f"the import failed after {now() - began:.0f} s: {out.strip()[-150:]}")
    return f"the import ended after {now() - began:.0f} s"


run(main)
