"""Once a forget has deleted what a killed restore read, no restore ends its hold, and reads wait for `restore --abandon`.

Steps: a restore through C is killed while C is cut off. The others back up into that folder, and forget. C heals, and the restore is run again.
Right: the lab answers.
Promise: "If a restore stops midway, reads and backups wait until you run it again" (docs/operations.md).
Cause: a forget does not know of an unfinished restore. CONTROL forgets nothing.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from coverage_probe import *
from expiring import *


async def expire(lab):
    """Lets the lone claims expire, and ends the policy."""
    await short_policy(lab)
    await pass_horizon([n for n in lab.nodes if n.process])
    await authority(lab, lab.nodes[0], "retain", "--all")
    await asyncio.sleep(3)


async def killed_restore(node, *args):
    """Runs a restore through a proxy, and kills it once it has sent its first claims."""
    sent = asyncio.Event()

    async def pump(reader, writer, outward):
        try:
            while (data := await reader.read(1 << 16)) and (outward or not sent.is_set()):
                if b"POST /v1/restore/frames" in data:
                    sent.set()
                writer.write(data)
        except OSError:
            pass

    async def link(reader, writer):
        far = await node._dial()
        links.extend([writer, far[1]])
        await asyncio.gather(pump(reader, far[1], True), pump(far[0], writer, False))

    links, server = [], await asyncio.start_server(link, "127.0.0.1", 0)
    env = {**node.env(), "ECHOMEM_API": f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"}
    process = await asyncio.create_subprocess_exec(node.binary, "restore", *args, "--dir", node.dir, env=env)
    await asyncio.wait_for(sent.wait(), 20)
    await asyncio.sleep(0.5)
    process.kill()
    await process.wait()
    for each in server, *links:
        each.close()


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        folder = scratch / "backups"
        await noise(a, 500)
        await step(a, "backup", folder, "--dir", a.dir)
        await expire(lab)
        split([a, b], [c])
        await asyncio.sleep(5)
        await killed_restore(c, folder)
        await noise(a, 1)
        await step(a, "backup", folder, "--dir", a.dir)
        if not CONTROL:
            await asyncio.sleep(2)
            await step(a, "backup", folder, "--forget-older-than", "1s")
        split()
        await asyncio.sleep(10)
        again = [await cli(node, "restore", folder) for node in (c, a)]
        answers = bool(await first_answer(lab.nodes, "/v1/findings", 25))
        figure = f"run again twice, it exits {[code for code, _ in again]}; a node answers within 25 s: {answers}; it says {again[-1][1].strip()!r}"
        need(answers, figure)
    return figure


run(main)
