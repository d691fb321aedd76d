"""Five agents, each within its shares, make several kinds of call at once and read no replies. The node should stay under 1 GiB (S23, S24).

Each call has a header of 60,000 bytes (the node takes 64 KiB), for which no budget pays. Got: about 1,170 MiB. CONTROL=1 sends none.
"""

import os, sys, socket, threading

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *

HEADER = 0 if CONTROL else int(os.environ.get("HEADER", 60000))


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        cap(node, 2.9)
        text = "\x01" * 65536
        largest = dict(
            kind="observe",
            subject="large",
            body=text,
            evidence=[{"uri": f"s3://{i:08187}"} for i in range(64)],
        )
        _, source = await node.call("/v1/claims", largest)
        for a in range(5):
            await batch(
                node,
                [largest] * 8
                + [dict(kind="observe", subject="large", body=f"{a}{i:03}" + text[4:]) for i in range(60)],
                a,
            )
        peak, held, stop = [0], [], threading.Event()

        def watch():
            while not stop.wait(0.02) and node.process.poll() is None:
                peak[0] = max(peak[0], node.private_mib())

        threading.Thread(target=watch, daemon=True).start()
        url = urlsplit(node.api)

        async def call(agent, request, body=b""):
            s = socket.socket()
            s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            s.setblocking(False)
            held.append(s)
            loop = asyncio.get_running_loop()
            try:
                await loop.sock_connect(s, (url.hostname, url.port))
                pad = f"X-Pad: {'p' * HEADER}\r\n" * bool(HEADER)
                await loop.sock_sendall(
                    s,
                    f"{request} HTTP/1.1\r\nHost: x\r\n{pad}Authorization: Bearer {node.agents[agent]['token']}\r\nContent-Length: {len(body)}\r\n\r\n".encode()
                    + body,
                )
            except OSError:
                pass

        relay = json.dumps(dict(kind="relay", parents=[source["id"]])).encode()
        reads = [
            f"/v1/findings/{source['finding']}/explain",
            "/v1/findings?subject=large",
            f"/v1/claims/{source['id']}",
            "/v1/claims",
        ]
        for name, n, one in [
            ("watches", 2000, lambda i: call(i % 5, "GET /v1/watch?min_count=1")),
            ("exports", 30, lambda i: call(i % 5, "GET /v1/blocks")),
            ("reads", 2000, lambda i: call(i % 5, "GET " + reads[i % 4])),
            ("relays", 3400, lambda i: call(i % 5, "POST /v1/claims", relay)),
        ]:
            for k in range(0, n, 200):
                await asyncio.wait(
                    [asyncio.create_task(one(i)) for i in range(k, min(n, k + 200))], timeout=1
                )
            await asyncio.sleep(2)
            print(name, round(peak[0]), "MiB")
        await asyncio.sleep(6)
        stop.set()
        figure = f"peak {peak[0]:.0f} MiB; node {'alive' if node.process.poll() is None else 'dead'}"
        need(peak[0] <= 1024, figure)
        return figure


run(main)
