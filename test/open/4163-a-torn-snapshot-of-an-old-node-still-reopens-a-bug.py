"""As 4072, through a node of de97a1f: the torn snapshot is still written. After the advised --assume-expired, a restore exits 0 and reopens the fixed bug.

Steps: those of 4072, with this build's tool and a node of de97a1f. The torn run fails. Do as it says: upgrade the node, and run with --assume-expired. Lose the disk, and restore.
Right: the finding is gone, or its open_count is 0. In the control the drop comes after the run.
Promise: "Ids, origins, counts, revocations and policies come back as they were" (docs/operations.md).
Cause: run.settle mends a tear only if the next pass is proven. Without a bookmark that pass keeps the witnesses as Lacking, and calls the snapshot Steady.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *
from operator_steps import lose_every_disk, step


async def main(scratch: Path) -> str:
    folder, stalled, go_on = scratch / "backups", asyncio.Event(), asyncio.Event()
    with Lab(scratch, 1, binary=os.environ["ECHOMEM_BEFORE"]) as lab:
        await lab.up()
        node = lab.nodes[0]
        first, _ = [
            await say(node, agent, kind="observe", subject="bug", verdict="exploitable") for agent in (0, 1)
        ]
        await noise(node, 6000)
        resolve = await say(node, kind="resolve", parents=[first])

        async def pump(reader, writer):
            try:
                while data := await reader.read(1 << 16):
                    asked = re.match(rb"GET /v1/backup/keys\S*slice=(\w+)", data)
                    if asked and resolve.startswith(asked[1].decode()):
                        stalled.set()
                        await go_on.wait()
                    writer.write(data)
            except OSError:
                pass
            writer.close()

        async def link(reader, writer):
            far = await node._dial()
            await asyncio.gather(pump(reader, far[1]), pump(far[0], writer))

        server = await asyncio.start_server(link, "127.0.0.1", 0)
        env = {**node.env(), "ECHOMEM_API": f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"}
        slow = await asyncio.create_subprocess_exec(
            build(scratch), "backup", folder, env=env, stdout=subprocess.DEVNULL
        )
        await asyncio.wait_for(stalled.wait(), 20)
        if CONTROL:
            go_on.set()
            await slow.wait()
        await short_policy(lab, "--total", "100", claims=20)

        async def gone():
            claims = [
                dict(kind="observe", subject=f"other {random.random()}", verdict="v") for _ in range(10)
            ]
            await asyncio.gather(batch(node, claims, 0), batch(node, claims, 1))
            return await counts(node, "bug") == {}

        await until(gone, 50, "harness: the bug's expiry")
        go_on.set()
        code = await slow.wait()
        node.kill(signal.SIGTERM)
        node.binary = build(scratch)
        await lab.up()
        await step(node, "backup", folder, *["--assume-expired"] * (code != 0 or CONTROL))
        await lose_every_disk(lab)
        await step(node, "restore", folder)
        await all_ready([node])
        found = [
            (f["count"], f["open_count"]) for f in (await node.get("/v1/findings?subject=bug"))["findings"]
        ]
        figure = f"the run exited with {code}, and after a restore the fixed bug's count and open_count are {found}"
        need(all(still_open == 0 for _, still_open in found), figure)
    return figure


run(main)
