"""One disk of three is full and two are nearly so. After the documented policy the two refuse reads and publishes, for the grace.

Got: reads [200, 503, 503], publishes [202, 507, 507]. Right: all 200 and 201, with the claims still kept for an undo.
Control: the two have 30% free.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *
from contextlib import contextmanager

MIB = 1 << 20


def sh(c):
    return subprocess.check_output(c, shell=True, text=True)


def used(n):
    s = os.statvfs(n.dir)
    return (s.f_blocks - s.f_bfree) * s.f_frsize


def free(n):
    s = os.statvfs(n.dir)
    return s.f_bavail * s.f_frsize


def leave(n, room):
    sh(f"mount -o remount,size={used(n) + int(room)} {n.dir}")


def fill(n):
    leave(n, MIB)
    sh(f"cat /dev/zero >> {n.dir}/filler 2>/dev/null; true")


@contextmanager
def disks(lab):
    try:
        for n in lab.nodes:
            sh(
                f"mv {n.dir} {n.dir}.m; mkdir {n.dir}; mount -t tmpfs -o size=1g,mode=0700 t {n.dir}; mv {n.dir}.m/* {n.dir}"
            )
        yield
    finally:
        for n in lab.nodes:
            n.kill()
            sh(f"umount {n.dir}")


def claims(k, old, n=1000):
    then = {"at": (datetime.now(timezone.utc) - timedelta(hours=48)).isoformat()} if old else {}
    return [dict(kind="observe", subject=f"s {k} {i}", verdict="v", body=str(i), **then) for i in range(n)]


async def load(lab, total, old):
    for k in range(0, total, 1000):
        await batch(lab.nodes[0], claims(k, k < old), k // 1000 % 4)
    await lab.agree(total)
    await asyncio.sleep(2)


async def policy(lab, node, *flags):
    return await command(node, "retain", *flags, "--yes", "--authority", lab.root / "authority.key")


T0 = now()


async def show(lab, what):
    print(
        f"{now() - T0:4.0f} {what}",
        [
            (
                s.get("state"),
                s.get("claims"),
                "FULL" * bool(s.get("disk_full")),
                "undo" * (n.dir / "data/undo").exists(),
                round(free(n) / MIB, 1),
                s.get("reason", "")[:30],
            )
            for n, s in zip(lab.nodes, await lab.statuses())
        ],
        flush=True,
    )


async def main(scratch):
    with make(scratch, 3) as lab, disks(lab):
        a, b, c = lab.nodes
        await lab.up()
        await load(lab, 90000, 67000)
        for n in (b, c):
            leave(n, used(n) * (0.3 if CONTROL else 0.005))
        fill(a)
        await policy(lab, b, "--claims", 10)
        await asyncio.sleep(5)
        for i in range(12):  # an agent goes on publishing, 100 claims each 5 s
            await a.call("/v1/claims/batch", {"claims": claims(f"later {i}", False, 100)})
            await asyncio.sleep(5)
        await show(lab, "end")
        reads = [(await n.call("/v1/findings?limit=1"))[0] for n in lab.nodes]
        publishes = [(await observe(n, "one more"))[0] for n in lab.nodes]
        figure = f"65 s after the policy, reads give {reads} and publishes {publishes}"
        need(reads == [200] * 3 and publishes == [201] * 3, figure)
    return figure


run(main)
