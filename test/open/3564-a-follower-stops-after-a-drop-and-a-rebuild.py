"""`claims --follow --state` stops if the last claim that it printed expires and the index is then rebuilt, though it has missed none.

Steps: follow a lab, and stop. Confirm new bugs, let the printed claims expire, and rebuild the index. CONTROL lets none expire.
Right: started again, it prints the new claims.
Cause: a rebuilt index has a new name, and numbers the claims before a gap anew.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab, open(scratch / "printed", "w") as printed:
        await lab.up()
        node = lab.nodes[0]

        async def confirm(subject):
            return [
                await say(node, agent, kind="observe", subject=subject, verdict="exploitable")
                for agent in (0, 1)
            ]

        async def follow(ids):
            """Whether it prints them, and else why it ends."""
            command = [lab.binary, "claims", "--follow", "--state", scratch / "state"]
            follower = subprocess.Popen(
                command, env=node.env(), stdout=printed, stderr=subprocess.PIPE, text=True
            )
            await asyncio.sleep(2)
            follower.terminate()
            said = follower.communicate()[1]
            return all(id in (scratch / "printed").read_text() for id in ids), said.strip()[:110]

        kept = await confirm("an old bug")
        old = await batch(
            node, [dict(kind="observe", subject=f"noise {i}", verdict="benign") for i in range(50)]
        )
        need((await follow(kept + old))[0], "harness: the first run did not print all")
        new = [id for i in range(5) for id in await confirm(f"bug {i}")]
        await retain(
            lab, "--claims", "100000" if CONTROL else "5", "--at-least", "3s", "--step", "1s", grace="1s"
        )

        async def dropped():
            return CONTROL or (await node.status()).get("claims") == len(kept + new)

        await until(dropped, 40, "harness: the drop")
        node.kill(signal.SIGTERM)
        shutil.rmtree(node.dir / "data" / "index")
        await lab.up()
        need(
            [(await node.call(f"/v1/claims/{id}"))[0] for id in new] == [200] * len(new),
            "harness: a new claim has expired",
        )
        whole, said = await follow(new)
        need(whole, f"all {len(new)} claims that it has not printed are held, and it said: {said}")
    return "it went on"


run(main)
