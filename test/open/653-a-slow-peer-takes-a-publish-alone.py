"""Publishes get `local` after 2 s beside a healthy peer, if another peer was lately slow and has since gone silent.

Promise: docs/protocol.md, "Second copies": if one peer is late the other is asked too. A 201 needs only one healthy peer.
Steps: three nodes, and C takes 100 publishes a second. A is paused for 3 s and resumes. A is then cut off. B stalls for 0.1 s.
Got: the publishes that come in that 0.1 s wait 2 s and get 202 `local`, while later ones get 201 from B within milliseconds.
Right: 201 as soon as B goes on.
Cause: copies/peers.go ask(). B is late, so A is asked first. The request is next due after A's patience, 2.5 times its usual time, which
  the pause has raised to seconds. Nothing brings that forward when B answers again, so B is never asked.
Control: A is not paused first.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def stall(node, seconds):
    node.process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(seconds)
    node.process.send_signal(signal.SIGCONT)


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        await asyncio.sleep(2)

        async def faults():
            await asyncio.sleep(1)
            # B's short stall makes sure that A is asked something while it is paused.
            await asyncio.gather(stall(b, 0.1), asyncio.sleep(3) if CONTROL else stall(a, 3))
            await asyncio.sleep(0.5)
            split([a], [b, c])
            await asyncio.sleep(0.5)
            await stall(b, 0.1)

        async def later():
            await asyncio.sleep(4.5)
            return await probe(c, 2.5, rate=100)

        _, (first, _, _), (codes, p50, p99) = await asyncio.gather(faults(), probe(c, 4, rate=100), later())
        figure = (
            f"with B healthy but for 0.1 s: {codes}, p50 {p50} ms, p99 {p99} ms; before the split {first}"
        )
        need(set(codes) == {201}, figure)
    return figure


run(main)
