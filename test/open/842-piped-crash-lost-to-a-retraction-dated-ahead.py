"""A piped crash that comes after a retraction which is dated ahead is stored as retracted, in silence. Right: count 1. CONTROL=1: the retraction has the true time."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

CRASH = "=={}==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n#0 0x51 in main a.c:3\nSUMMARY: AddressSanitizer: SEGV\n\n"


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        (a,) = lab.nodes
        (scratch / "log").write_text(CRASH.format(7))
        (first,) = json.loads(await command(a, "import", scratch / "log", "--project", "p", "--json"))[
            "claims"
        ]
        at = datetime.now(timezone.utc) + timedelta(seconds=0 if CONTROL else 4)
        await say(a, kind="retract", parents=[first["id"]], default_at=at.isoformat())
        p = subprocess.Popen(
            [a.binary, "import", "-", "--project", "p"],
            env=a.env(),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        await asyncio.sleep(1)
        p.stdin.write(CRASH.format(8))
        p.stdin.flush()
        await asyncio.sleep(5)
        said = p.communicate()[0].strip()
        (scratch / "log").write_text(CRASH.format(8))
        await command(a, "import", scratch / "log", "--project", "p")
        count = (await a.get("/v1/findings/" + first["finding"]))["count"]
        need(
            count == 1,
            f"a new crash followed the retraction, and was imported twice; the count is {count}. The pipe said: {said}",
        )
    return count


run(main)
