"""With `compress = true`, a policy does not free a full disk: a third of the claims expire, and the node stays full for good.

Promise: docs/expiry.md, "A disk that is already full": "A full node will do, and needs no restart ... It has room to do so because it keeps data/reserve".
docs/operations.md, "A full disk" (S19).
Steps: a node with `compress` fills a 50 MB disk with claims whose text compresses 4 to 1. Two in five are in findings with a count of 2, which stay.
(It also shows with one in five, on 100 MB.) The operator sets a policy that keeps the newest quarter. Later the node is restarted.
Got: `collected` is logged, and about a third of the claims go, but no room comes back. Every publish gets 507, after the restart too.
Right result: a 201 within seconds, as with CONTROL=1, which leaves `compress` off.
Cause: blocklog/reclaim.go writes a compressed file's survivors out plain, which can take more room than the file that they replace. rewriteInPieces gives ENOSPC
for any compressed file, and Compress (compress.go) leaves a file alone unless twice its size is free. So the reserve is too small, or is used up by the first rewrites.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def scenario(lab, a):
    await lab.up()
    began, words, k, refusals = (
        datetime.now(timezone.utc) - timedelta(hours=100),
        [os.urandom(4).hex() for _ in range(300)],
        0,
        0,
    )
    while refusals < 8:
        k += 1
        while (
            not CONTROL
            and shutil.disk_usage(a.dir).free > 10 << 20
            and len(list((a.dir / "data/log").glob("*.log"))) > 4
        ):
            await asyncio.sleep(0.2)  # let the compressor keep up, as it does at a real lab's pace
        full = False
        for agent, n in (k % 2, 160), (2 + k % 3, 40):
            claims = [
                dict(
                    kind="observe",
                    subject=f"{k} {j}",
                    verdict="v",
                    at=(began + timedelta(minutes=k)).isoformat(),
                    body=" ".join(random.choices(words, k=220)),
                )
                for j in range(n)
            ]
            code, reply = await a.call("/v1/claims/batch", {"claims": claims}, agent)
            full |= code != 200 or any(r["status"] == "refused" for r in reply["results"])
        refusals = refusals + 1 if full else 0
        await asyncio.sleep(full)
    held, codes = (await a.status())["claims"], []
    await retain(lab, "--claims", held // 4, "--at-least", "1h")
    for patience in 40, 15:
        for _ in range(patience):
            await asyncio.sleep(1)
            if (code := (await observe(a, "is there room?"))[0]) == 201:
                break
        codes.append(code)
        status = await a.status()
        a.kill(signal.SIGTERM), await lab.up()
    figure = f"the policy took {held} claims to {status['claims']}; {status['disk_free'] >> 20} MiB are free; a publish gets {codes[0]}, and after a restart {codes[1]}"
    need(codes == [201, 201], figure)
    return figure


async def main(scratch):
    with make(scratch, 1) as lab:
        (a,) = lab.nodes
        shutil.copytree(a.dir, scratch / "bundle")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=50m,mode=700", "disk", a.dir], check=True)
        try:
            shutil.copytree(scratch / "bundle", a.dir, dirs_exist_ok=True)
            with open(a.dir / "settings.toml", "a") as settings:
                settings.write("" if CONTROL else "compress = true\n")
            return await scenario(lab, a)
        finally:
            a.kill(), subprocess.run(["umount", a.dir])


run(main)
