"""A publish with a valid token is closed to make room, if its connection has been in a lane before.

Promise: past the limit a node closes only connections "that are not in a call with a valid token" (docs/api.md).
Steps: on one connection: publish, publish, read, publish, publish, and a publish whose body is slow. Meanwhile idle connections pass the limit.
Got: the connection is closed with no reply.
Right: 201.
Cause: 8ba010b: Keep uses history.conn, which is the *rewound wrapper, while lane.run tracks the unwrapped connection (rewind strips it). So Keep does nothing. Caused by the fix.
CONTROL=1: no read in between.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    binary = scratch / "limited"  # 256 open files give 64 connections, as docs/api.md says
    binary.write_text(f'#!/bin/sh\nulimit -n 256\nexec {build(scratch)} "$@"\n')
    binary.chmod(0o755)
    with Lab(scratch, 1, binary=str(binary)) as lab:
        await lab.up()
        node = lab.nodes[0]
        for step in "PPPP" if CONTROL else "PPGPP":  # one kept-alive connection
            await (observe(node, f"s {random.random()}") if step == "P" else node.get("/v1/status"))
        need(len(node.idle) == 1, "harness: more than one connection")
        reader, writer = node.idle.pop()
        body = json.dumps(dict(kind="observe", subject="last", verdict="v")).encode()
        writer.write(
            f"POST /v1/claims HTTP/1.1\r\nHost: {urlsplit(node.api).netloc}\r\nAuthorization: Bearer {node.agents[0]['token']}\r\n"
            f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n".encode()
            + body[:10]
        )
        await asyncio.sleep(0.5)
        strangers = [await node._dial() for _ in range(100)]
        await asyncio.sleep(0.5)
        writer.write(body[10:])
        try:
            line = await asyncio.wait_for(reader.readline(), 5)
        except DOWN as e:
            line = repr(e).encode()
        figure = f"a publish with a valid token, under way while {len(strangers)} idle connections opened, got {line.decode().strip() or 'its connection closed'}"
        need(b" 201 " in line, figure)
    return figure


run(main)
