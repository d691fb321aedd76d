"""A run with --latest leaves the lab held, though it has read all that the killed restore did: the folder has one snapshot.

Steps: back up once, and lose the disk. A restore is killed, and run again with --latest. CONTROL leaves the flag out.
Right: the lab answers reads.
Promise: reads "wait until you run it again"; "The second run must read all that the first did" (docs/operations.md), which it does.
Cause: holdNames gives a run with --latest only the name SERIES-latest, even where that snapshot is also the oldest.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *
from expiring import *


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
    await asyncio.sleep(1)
    process.kill()
    await process.wait()
    for each in server, *links:
        each.close()


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        [a], folder = lab.nodes, scratch / "backups"
        await noise(a, 100)
        await step(a, "backup", folder, "--dir", a.dir)
        await lose_every_disk(lab)
        await killed_restore(a, folder)
        out = await step(a, "restore", folder, *["--latest"] * (not CONTROL))
        need(await first_answer([a], "/v1/findings", 8), f"the lab answers no read after {out.strip()!r}")
    return "the lab answers"


run(main)
