"""The hold of a restore that has finished comes back and stops every node's reads, once the lab has gone back a release and forward again.

Steps: a lab of de97a1f is upgraded. One node of three dies during a restore, which is run again and finishes. The two others go back to de97a1f,
and are upgraded again. The third is repaired and starts. With CONTROL the two only restart.
Right: the lab answers.
Promise: "you can go back in the same way" (docs/operations.md); restarting a node may cost time only.
Cause: de97a1f saves the manifest without Holds, so the end is forgotten, and the node that returns tells all of an open hold.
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
    before, new = os.environ["ECHOMEM_BEFORE"], build(scratch)

    async def roll(nodes, binary):
        for node in nodes:
            node.kill(signal.SIGTERM)
            node.binary = binary
            await serving(node)
            await all_ready(nodes)

    with Lab(scratch, 3, "--hosts", "127.0.1.1,127.0.1.2,127.0.1.3", binary=before) as lab:
        await lab.up()
        a, b, c = lab.nodes
        await roll(lab.nodes, new)
        await noise(a, 500)
        await step(a, "backup", scratch / "backups", "--dir", a.dir)
        await expire(lab)
        await killed_restore(a, scratch / "backups")
        c.kill()
        await step(a, "restore", scratch / "backups")
        await all_ready([a, b])
        await roll([a, b], new if CONTROL else before)
        await roll([a, b], new)
        await serving(c)
        await asyncio.sleep(8)
        answers = bool(await first_answer(lab.nodes, "/v1/findings", 40))
        figure = f"a node answers within 40 s: {answers}; {(await a.call('/v1/findings'))[1].get('reason')}"
        need(answers, figure)
    return figure


run(main)
