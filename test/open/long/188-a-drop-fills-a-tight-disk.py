"""A follower with 2% free fills its own disk with the drop's index write, and so deletes what it was to keep for the grace.

Promise: docs/expiry.md: "A looser policy within that time brings it all back."
Steps: 90,000 claims, three quarters old. One disk is full, two have FREE (1%). `retain --claims 10`, then `retain --all`, and all disks get room.
Got: about 27,100 claims are left. Right: all.
Control: 30% free. KILLS=8 also kills the followers during the undo.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *

E = os.environ.get
ALL = int(E("ALL", 90000))
OLD = ALL * 3 // 4
FREE = float(E("FREE", 0.3 if CONTROL else 0.01))
KILLS = int(E("KILLS", 0))
R = random.Random(SEED)


def sh(c):
    return subprocess.check_output(c, shell=True, text=True)


def used(n):
    s = os.statvfs(n.dir)
    return (s.f_blocks - s.f_bfree) * s.f_frsize


async def main(scratch):
    with make(scratch, 3) as lab:
        full, *others = lab.nodes
        a, key = others[0], lab.root / "authority.key"
        try:
            for n in lab.nodes:
                sh(
                    f"mv {n.dir} {n.dir}.m; mkdir {n.dir}; mount -t tmpfs -o size=1g,mode=0700 t {n.dir}; mv {n.dir}.m/* {n.dir}"
                )
            await lab.up()
            then = {"at": (datetime.now(timezone.utc) - timedelta(hours=48)).isoformat()}
            ids = []
            sample = []
            for k in range(0, ALL, 1000):
                cs = []
                for i in range(k, k + 1000):
                    c = dict(
                        kind="observe",
                        subject=f"s {i if i % 50 else i % 5000}",
                        verdict="v",
                        body=str(i),
                        **(then if i < OLD else {}),
                    )
                    if ids and i % 5 == 1:
                        c.update(kind="derive", parents=R.sample(ids[-3000:] if i % 25 != 1 else ids, 2))
                    cs.append(c)
                ids += await batch(a, cs, k // 1000 % 4)
            await lab.agree(ALL)
            await asyncio.sleep(3)
            sample = R.sample(ids, 300)

            async def see(n):
                out = []
                for i in sample:
                    c = await n.get(f"/v1/claims/{i}")
                    f = await n.get("/v1/findings/" + c["finding"])
                    out.append((c["count"], c["parents"], f["count"], f["claims"], f.get("cited")))
                return (await n.status())["claims_digest"], out

            before = await see(a)
            for n in others:
                sh(f"mount -o remount,size={int(used(n) / (1 - FREE))} {n.dir}")
            sh(
                f"mount -o remount,size={used(full) + (1 << 20)} {full.dir}; cat /dev/zero > {full.dir}/filler 2>/dev/null; true"
            )
            await command(a, "retain", "--claims", 10, "--yes", "--authority", key)

            async def dropped():
                return all(s.get("claims", ALL) < ALL for s in await lab.statuses())

            await until(dropped, 60, "harness: the drop")
            await asyncio.sleep(3)

            async def show(w):
                print(
                    w,
                    [(s.get("state"), s.get("claims"), s.get("disk_full")) for s in await lab.statuses()],
                    [(n.dir / "data/undo").exists() for n in others],
                    flush=True,
                )

            await show("dropped")
            for n in others:
                print(
                    n.name,
                    [
                        l[16:200]
                        for l in (n.dir.parent / f"{n.name}.log").read_text().splitlines()
                        if "cannot write" in l
                    ][:1],
                )
            sh(f"mount -o remount,size=1g {full.dir}")
            await command(a, "retain", "--all", "--authority", key)

            async def killer(n):
                for j in range(KILLS):
                    await asyncio.sleep(R.uniform(0.02, 0.4) if j == 0 else R.uniform(0.2, 1.8))
                    n.kill()
                    n.start()
                    if j == KILLS // 2:
                        sh(f"mount -o remount,size=1g {n.dir}")
                        await show("room")

            await asyncio.gather(*map(killer, others))
            await show("after kills")
            for n in others:
                sh(f"mount -o remount,size=1g {n.dir}")
            try:
                t = await lab.agree(ALL, int(E("LIMIT", 40)))
            finally:
                await show("end")
            for n in lab.nodes:
                need(await see(n) == before, f"{n.name} answers differently")
                n.kill(signal.SIGTERM)
            for n in others:
                print(await cli(n, "verify", "--dir", n.dir))
            return f"all back, same answers, {t:.0f} s"
        finally:
            for n in lab.nodes:
                n.kill()
                sh(f"umount {n.dir}")


run(main)
