"""198: a whole restore leaves exports refused if most of the lost claims were dated ahead. CONTROL=1 dates a few ahead."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 3) as lab:
        a, backup = lab.nodes[0], scratch / "backup"
        await lab.up()
        await batch(a, [dict(kind="observe", subject=f"s {i}", verdict="v") for i in range(20)])
        ahead = 5 if CONTROL else 30
        for i in range(ahead):
            await observe(
                a, f"ahead {i}", 1, at=(datetime.now(timezone.utc) + timedelta(minutes=2)).isoformat()
            )
        await lab.agree(20 + ahead)
        await command(a, "export", backup)
        for n in lab.nodes:
            n.kill(signal.SIGTERM)
            wipe(n)
        await lab.up()
        await asyncio.sleep(1)
        await command(a, "restore", backup)
        await lab.agree(20 + ahead)
        code, out = await cli(a, "export", backup)
        need(code == 0, f"after a whole restore, export gave {code}: {out.strip().splitlines()[0][:120]}")
        return "it exports"


run(main)
