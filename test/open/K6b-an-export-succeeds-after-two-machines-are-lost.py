"""After two machines of three lose their stores and their manifests, an export to a new name succeeds without a claim that only they held.

Right: the export fails, or the lab has the claim, as with CONTROL, where there is no split.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        node = lab.nodes[0]
        lost, rest = lab.nodes[:2], lab.nodes[2:]
        if not CONTROL:
            split(lost, rest)
        code, request, end = 0, {"default_at": datetime.now(timezone.utc).isoformat()}, now() + 20
        while code != 201 and now() < end:
            code, claim = await observe(node, "png", **request)
        if code != 201:
            return f"the publish gets {code}"
        if CONTROL:
            await level(lab)
        for each in lost:
            wipe(each)
            (each.dir / "manifest").unlink()
        rest[0].kill(signal.SIGTERM)  # which ends its links, with what they held
        split()
        for each in lab.nodes:
            each.start()
        await ready(rest[0], 30)
        exit_code, _ = await cli(rest[0], "export", scratch / "export")
        code, _ = await rest[0].call(f"/v1/claims/{claim['id']}?stale=true")
        figure = f"the export exits with {exit_code}, and the claim gets {code}"
        need(exit_code != 0 or code == 200, figure)
    return figure


run(main)
