"""`verify` calls a collected store of 0.2.0 sound, though it has lost whole records from its end.

Steps: a node of 0.2.0 drops some claims, takes two more, and stops. Its log loses the last. Verify it with this program.
Right: `verify` fails.
Promise: `verify` reports a log that lacks claims which it had flushed.
Cause: that release saves only a position in its own index, which a rebuild cannot find once claims have been dropped. CONTROL sets no policy.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


def second_release(scratch: Path) -> str:
    tree = scratch / "0.2.0"
    tree.mkdir()
    subprocess.run(
        ["tar", "-x", "-C", tree], input=subprocess.check_output(["git", "archive", "6bb436f"]), check=True
    )
    subprocess.run(["go", "build", "-C", tree, "-trimpath", "-o", "echomem", "./cmd/echomem"], check=True)
    return str(tree / "echomem")


async def main(scratch: Path) -> str:
    with Lab(scratch, 1, binary=second_release(scratch)) as lab:
        await lab.up()
        node = lab.nodes[0]
        for day in range(1, 9):
            await noise(node, 1, at=f"2020-01-0{day}T00:00:00Z")

        async def dropped():
            return (await node.status())["claims"] < 8

        if not CONTROL:
            await authority(lab, node, "retain", "--claims", "4", "--at-least", "48h", "--step", "1s")
            await until(dropped, 30, "harness: the drop")
        await noise(node, 1)
        log = max((node.dir / "data" / "log").glob("*.log"))
        before = log.read_bytes()
        await noise(node, 1)
        node.kill(signal.SIGTERM)
        need(log.read_bytes() != before, "harness: the last claim went to another file")
        log.write_bytes(before)
        done = subprocess.run([build(scratch), "verify", "--dir", node.dir], capture_output=True, text=True)
        figure = f"verify exits with {done.returncode}: {' '.join(done.stdout.split())}"
        need(done.returncode != 0, figure)
    return figure


run(main)
