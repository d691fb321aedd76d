"""A new node passes calls to a peer, and that peer's disk hangs. Three other peers are sound. Every caller gives up after 10 s, and no publish is ever taken. It needs loop devices and fsfreeze.

Promise: a new node "passes calls to a ready permanent node", and another peer takes over from one that fails (docs/reference/api.md).
Cause: internal/guest/guest.go leaves a peer only once a call has waited its whole 30 s, and not if the caller has gone before then.
With CONTROL callers wait for 60 s.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from operator_steps import *


def sh(command):
    subprocess.run(command, shell=True, check=True)


def own_disk(scratch, node, mount):
    kept = scratch / f"{node.name}.bundle"
    sh(f"cp -a {node.dir} {kept} && {mount} {node.dir} && cp -a {kept}/. {node.dir}/")


async def stand_in(guest):
    code, reply = await guest.call("/v1/findings?limit=1")
    return code == 200 and reply.get("via")


async def main(scratch: Path) -> str:
    with make(scratch, 5) as lab:
        guest, *peers = lab.nodes
        frozen = None
        try:
            own_disk(scratch, guest, "mount -t tmpfs -o size=400m small")
            for peer in peers:
                image = scratch / f"{peer.name}.img"
                own_disk(
                    scratch, peer, f"truncate -s 2G {image} && mkfs.ext4 -q {image} && mount -o loop {image}"
                )
            await lab.up()
            await observe_many(peers[0], 2000)
            await level(lab)
            # A full disk stands for a long refill.
            wipe(guest)
            split([guest], peers)
            await serving(guest)
            subprocess.run(
                f"fallocate -l $(($(df --output=avail -B1 {guest.dir} | tail -1))) {guest.dir}/filler",
                shell=True,
            )
            split()
            await until(lambda: stand_in(guest), 30, "harness: a passed read")
            name = await stand_in(guest)
            frozen = next(peer for peer in peers if peer.name == name)
            sound = next(peer for peer in peers if peer is not frozen)
            sh(f"fsfreeze -f {frozen.dir}")
            began, answers = now(), []
            while now() - began < 80 and not {201, 202} & set(answers):
                try:
                    answers.append(
                        (
                            await asyncio.wait_for(
                                observe(guest, f"row {len(answers)}"), 60 if CONTROL else 10
                            )
                        )[0]
                    )
                except TimeoutError:
                    answers.append("time-out")
                await asyncio.sleep(0.5)
            took, via, direct = now() - began, await stand_in(guest), (await observe(sound, "direct"))[0]
        finally:
            if frozen:
                subprocess.run(["fsfreeze", "-u", frozen.dir])
            for node in lab.nodes:
                node.kill()
                subprocess.run(["umount", node.dir])
    need(direct == 201, f"harness: a sound peer gave {direct}")
    need(
        {201, 202} & set(answers),
        f"in {took:.0f} s publishes got only {answers}, while a sound peer gives 201; the stand-in was {name} and is {via}",
    )
    return f"a publish was taken after {took:.1f} s"


run(main)
