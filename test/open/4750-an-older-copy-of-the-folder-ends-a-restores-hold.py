"""4710 remains: a restore from an older copy of the folder ends a killed restore's hold. A fixed bug is open, with exit 0 and no warning.

Steps: back up, and copy the folder elsewhere. A bug gets three witnesses, 70,000 other claims follow, and then its resolve. Back up again.
The lab loses its disk. A restore of the folder is killed after its first request, and the restore is run again from the copy.
CONTROL brings the copy up to date first.
Right: the fixed bug is not served as open, unless the operator says --abandon. No snapshot has it open.
Promise: "If a restore stops midway, reads and backups wait until you run it again"; it is --abandon that "has the lab answer with the part that
came, in which fixed bugs may be open" (docs/operations.md).
Cause: 8b5781f3: holdNames goes by the oldest snapshot alone, which the copy shares. So a run that lacks the newer ones ends the hold.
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
    await asyncio.sleep(8)
    process.kill()
    await process.wait()
    for each in server, *links:
        each.close()


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        [a], folder, offsite = lab.nodes, scratch / "backups", scratch / "offsite"

        async def open_counts():
            reply = await first_answer([a], "/v1/findings?subject=bug", 8)
            return reply and [f["open_count"] for f in reply["findings"]]

        await noise(a, 10)
        await step(a, "backup", folder, "--dir", a.dir)
        shutil.copytree(folder, offsite)
        witnesses = [
            await say(a, agent, kind="observe", subject="bug", verdict="exploitable") for agent in (0, 1, 2)
        ]
        await noise(a, 70000)
        await say(a, kind="resolve", parents=witnesses[:1])
        await step(a, "backup", folder, "--dir", a.dir)
        if CONTROL:
            shutil.copytree(folder, offsite, dirs_exist_ok=True)
        await lose_every_disk(lab)
        await killed_restore(a, folder)
        code, out = await cli(a, "restore", offsite)
        counts = await open_counts()
        figure = f"the fixed bug's open_count is {counts}, with {(await a.status()).get('claims')} of 70014 claims; the second run exits {code} with {out.strip()!r}"
        need(not any(counts or []), figure)
    return figure


run(main)
