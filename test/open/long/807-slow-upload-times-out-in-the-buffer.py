"""With the kernel's default socket buffers, a client gives up on an upload that keeps moving.

Right: 1,000 results. CONTROL=1: buffers of 64 KiB. GO=1: the command sends it, and not the Python client.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *

sys.path.insert(0, os.path.abspath("python"))
import echomem

RATE = 50_000  # bytes a second


async def main(scratch):
    # Small socket buffers, as a narrow line would keep them. This is the case's own network namespace.
    for side in "rw" * CONTROL:
        Path(f"/proc/sys/net/ipv4/tcp_{side}mem").write_text("4096 65536 65536")
    with make(scratch, 1) as lab:
        await lab.up()
        node, moved = lab.nodes[0], []

        async def carry(reader, writer, slow):
            try:
                while data := await reader.read(RATE // 10):
                    writer.write(data)
                    await writer.drain()
                    if slow:
                        moved.append(now())
                        await asyncio.sleep(len(data) / RATE)
            except DOWN:
                pass
            writer.close()

        async def tunnel(reader, writer):
            far = await node._dial()
            await asyncio.gather(carry(reader, far[1], True), carry(far[0], writer, False))

        await asyncio.start_server(tunnel, "127.0.0.1", 9000, limit=8192)
        lines = [
            dict(kind="observe", subject=f"bug {i}", verdict="seen", body="x" * 3000) for i in range(1000)
        ]
        began = now()
        if os.environ.get("GO"):
            (scratch / "a.jsonl").write_text("\n".join(map(json.dumps, lines)))
            p = await asyncio.create_subprocess_exec(
                node.binary,
                "import",
                scratch / "a.jsonl",
                env={**node.env(), "ECHOMEM_API": "http://127.0.0.1:9000"},
            )
            said = f"exit {await p.wait()}"
        else:
            client = echomem.Client("http://127.0.0.1:9000", node.agents[0]["token"])
            try:
                said = f"{len(await asyncio.to_thread(client.publish_batch, [echomem.Request(**l) for l in lines]))} results"
            except echomem.EchomemError as error:
                said = repr(error)
        got = (
            f"{said} after {now() - began:.0f} s; the longest pause was {max(b - a for a, b in zip(moved, moved[1:])):.1f} s;"
            f" the node holds {(await node.status())['claims']} of 1000"
        )
        await asyncio.sleep(5)  # so that the tunnel ends
        need((await node.status())["claims"] == 1000 and "Unreachable" not in said, got)
    return got


run(main)
