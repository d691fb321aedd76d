"""Watches whose readers are slow each hold a whole encoded event, which no budget pays for, and kill a node with 1 GiB of memory.

Promises: S24 (memory does not follow a slow reader), H23 (at most 64 MiB of unread replies for an agent) and S23 (plan 1 GiB).
Steps: 120 findings have no verdict and a body of 64 KiB of control bytes, as a crashing input has. Two agents each open 1,000
GET /v1/watch?min_count=1, which is within their documented shares, and do not read for 20 s.
Got: each agent's watches hold about 730 MiB, so under a cap of 1 GiB the node dies.
Right: the node lives. It may refuse watches with 429, or drop them.
Cause: internal/api/streams.go sendNext encodes a step into stream.out, a buffer that doubles and never shrinks, and flush waits with it.
query/watch.go batch.full counts raw bytes, which JSON makes 6 times larger. Streams never take from limits.replies.
CONTROL=1 gives the findings short bodies.
"""

import os, socket, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, _ = lab.nodes
        cap(a, 1)
        await batch(
            b,
            [
                dict(kind="observe", subject=f"crash {i}", body="\x01" * (1 if CONTROL else 65536))
                for i in range(120)
            ],
        )
        await lab.agree(120)
        links = []
        try:
            for i in range(2000):
                sock = socket.socket()
                sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
                sock.setsockopt(
                    socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460
                )  # keeps the kernel's buffers small
                links.append(sock)
                sock.connect((urlsplit(a.api).hostname, urlsplit(a.api).port))
                sock.sendall(
                    f"GET /v1/watch?min_count=1 HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {a.agents[i % 2]['token']}\r\n\r\n".encode()
                )
        except OSError:
            pass
        outcomes, _, _ = await probe(a, 20)
        why = re.search(r"fatal error.*", (a.dir.parent / f"{a.name}.log").read_text())
        need(
            a.process.poll() is None,
            f"the node died ({why and why[0]}) of {len(links)} slow watches; another agent's publishes: {outcomes}",
        )
        peak = peak_mib(a)
        need(peak < 700, f"the node took {peak} MiB for {len(links)} slow watches")
        return f"the node lives, with a peak of {peak} MiB for {len(links)} slow watches"


run(main)
