"""Two nodes of five are cut off, and one gives a 201. It stops cleanly, the other is wiped and started with --assume-ready, and the split heals.
The first then rebuilds its index, and says 404 for its own 201, which its disk holds.

Promise: a restart never causes a wrong answer. docs/reference/api.md has a rebuild pass calls only if no other node may have lost its disk.
Cause: a node that is assumed ready owes nothing, so internal/mesh/coverage/verdict.go:WouldAdmit sees no disk that may have been lost.
With CONTROL the wiped node starts without that flag.
"""

import os
import sys
import urllib.request

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from guests import *


async def main(scratch: Path) -> str:
    with make(scratch, 5) as lab:
        guest, holder, *rest = lab.nodes
        await stocked(lab)
        split([guest, holder], rest)
        for attempt in range(10):  # until it has made the other its keeper
            code, claim = await observe(guest, f"crash {attempt}")
            if code == 201:
                break
        need(code == 201, "harness: no 201 in the split")
        await until(lambda: has_second_copies(guest), 30, "harness: second copies")
        guest.kill(signal.SIGTERM)
        holder.kill()
        wipe(holder)
        flags = [] if CONTROL else ["--assume-ready"]
        holder.process = subprocess.Popen(
            [holder.binary, "serve", "--dir", holder.dir, *flags],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        rest.append(holder)
        split()
        await all_ready(rest)
        shutil.rmtree(guest.dir / "data" / "index")
        disk = SlowDisk(guest)
        await listening(guest)
        seen, end = defaultdict(int), now() + 12
        while now() < end:
            code, _, headers = await ask(guest, f"/v1/claims/{claim['id']}")
            seen[f"{code} at {headers['echomem-connected']}" if code != 503 else "503"] += 1
            await asyncio.sleep(0.3)
        disk.end()
        await all_ready([guest])
        need(await held(guest, claim["id"]), "the claim is lost")
    figure = f"during the rebuild its own 201 read {dict(seen)}, and afterwards 200"
    need(not any(answer.startswith("404") for answer in seen), figure)
    return figure


async def has_second_copies(node):
    text = await asyncio.to_thread(lambda: urllib.request.urlopen(f"{node.api}/metrics").read().decode())
    return "echomem_one_copy_claims 0\n" in text


async def listening(node):
    async def answers():
        try:
            return await ask(node, "/healthz")
        except DOWN:
            return None

    await until(answers, 30, "harness: the start")


run(main)
