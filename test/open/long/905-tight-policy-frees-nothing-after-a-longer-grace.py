"""After --grace 24h and an undo that lacks room, a policy as tight as the first frees nothing. Right: all ready. CONTROL=1: no 24h."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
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
            leave(n, used(n) * 0.005)
        fill(a)
        await policy(lab, b, "--claims", 10)
        await asyncio.sleep(6)
        for k in range(4):
            await a.call("/v1/claims/batch", {"claims": claims(f"later {k}", False)})
        await asyncio.sleep(3)
        if not CONTROL:
            await policy(lab, b, "--grace", "24h")
        await asyncio.sleep(3)
        await policy(lab, b, "--claims", 1000000)
        await asyncio.sleep(8)
        await show(lab, "the undo lacks room")
        for _ in range(2):
            await policy(lab, b, "--claims", 10)
            await asyncio.sleep(20)
        await show(lab, "as tight, twice")
        got = [(await n.call("/v1/findings?limit=1"))[0] for n in lab.nodes]
        need(got == [200] * 3, f"reads give {got}")
    return got


run(main)
