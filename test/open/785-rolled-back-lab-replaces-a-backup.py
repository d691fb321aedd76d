"""199: a lab goes back to an old image, and its horizon passes what it lost before the next export. That replaces the only copy of a finding which the policy keeps.

CONTROL=1 sets no policy.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 1) as lab:
        a, backup = lab.nodes[0], scratch / "backup"

        async def confirm(subject):
            return [await say(a, agent, kind="observe", subject=subject, verdict="v") for agent in (0, 1)]

        async def collected():
            return (await a.status())["expired"] > 0

        await lab.up()
        await confirm("in the image")
        a.kill(signal.SIGTERM)
        shutil.copytree(a.dir, scratch / "image")
        await lab.up()
        lost = await confirm("in the backup alone")
        await command(a, "export", backup)
        a.kill(signal.SIGTERM)
        shutil.rmtree(a.dir)
        shutil.copytree(scratch / "image", a.dir)
        await lab.up()
        for i in range(3):
            await asyncio.sleep(1.5)
            await observe(a, f"later {i}")
        if not CONTROL:
            await retain(lab, "--claims", 1, "--at-least", "0s", "--step", "1s", grace="1s")
            await until(collected, 40, "harness: a collection")
        code, _ = await cli(a, "export", backup)
        kept = sum(id in backup.read_text() for id in lost)
        need(kept == 2, f"the export gave {code}, and the backup has {kept} of the finding's 2 claims")
        return "the backup is kept"


run(main)
