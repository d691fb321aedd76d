"""A reinstalled founder that the lab no longer dials answers as the whole lab for good, with no split and an old bundle.

Promise: docs/promises.md, "No answer from an old view": reinstalled founders "listen for 30 s, so it takes a split, or a bundle that is under 10 minutes old".
Steps: a lab of one founder grows to four, and stores a claim. The founder's disk dies, and it is retired, as the guide says of dead machines.
  It is installed again from its bundle, which is over 10 minutes old. The network is whole.
  MODE=moved, MODE=rekeyed: it is not retired, but had changed its address, or been rekeyed, since the bundle was made.
Got: from 30 s on it is ready at 1 of 1, and gives 404. A publish gets 201 with one copy, and the lab does not get that claim.
Right: 503, or else the limit is stated.
Cause: the wait counts on a dial. Nobody dials a retired node or an old address, and a superseded key makes no link.
CONTROL=1: it is not retired. The case waits 10 minutes, unless AGED is set.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *


async def aged(scratch, size, made=None):
    """A lab that was made over 10 minutes ago, and has never run. AGED names one, from `cluster init --nodes SIZE`, to save the wait."""
    lab = Lab(scratch, size)
    if made := made or os.environ.get("AGED"):
        shutil.rmtree(lab.root), shutil.copytree(made, lab.root)
        lab.nodes = [
            Node(lab.binary, lab.root, e)
            for e in json.loads((lab.root / "cluster.json").read_text())["nodes"]
        ]
    await asyncio.sleep(max(0, (lab.root / "cluster.json").stat().st_mtime + 602 - time.time()))
    return lab


MODE = "plain" if CONTROL else os.environ.get("MODE", "retired")


async def main(scratch):
    with await aged(scratch, 1) as lab:
        (a,), key = lab.nodes, ("--authority", lab.root / "authority.key")
        shutil.copytree(a.dir, scratch / "bundle")
        await lab.up()
        (scratch / "members").write_text(
            "".join(f"j{i} 127.0.2.{i + 1}:{7501 + 2 * i} j{i}-a0\n" for i in range(3))
        )
        out = await command(
            a, "enrol", "node", "--members", scratch / "members", "--out", scratch / "bundles", "--json", *key
        )
        new = [
            Node(lab.binary, lab.root, e) for e in json.loads(out[out.index("{") :].splitlines()[0])["nodes"]
        ]
        lab.nodes += new
        await lab.up()
        code, claim = await observe(new[0], "s")
        need(code == 201, "harness: no 201")
        await level(lab)
        if MODE == "moved":
            a.kill(signal.SIGTERM)
            settings = a.dir / "settings.toml"
            need("127.0.0.1:7401" in settings.read_text(), "harness: no peer setting")
            settings.write_text(settings.read_text().replace("127.0.0.1:7401", "127.0.0.9:7401"))
            await lab.up()
            await asyncio.sleep(3)
        if MODE == "rekeyed":
            (scratch / "members").write_text(
                f"{a.name} 127.0.0.1:7401 {' '.join(x['name'] for x in a.agents)}\n"
            )
            await command(
                new[0],
                "enrol",
                "node",
                "--members",
                scratch / "members",
                "--replace",
                "--out",
                scratch / "again",
                *key,
            )
            a.kill(signal.SIGTERM)
            shutil.copytree(scratch / "again" / a.name, a.dir, dirs_exist_ok=True)
            a.start()
            await asyncio.sleep(8)
        a.kill(), shutil.rmtree(a.dir)  # its disk dies
        await asyncio.sleep(12)
        if MODE == "retired":
            await command(new[0], "retire", a.name, *key)
        shutil.copytree(scratch / "bundle", a.dir)
        await asyncio.sleep(3)
        a.start()
        began = now()
        if MODE == "paused":
            while not await a.status():
                await asyncio.sleep(0.002)
            a.process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(31)
            a.process.send_signal(signal.SIGCONT)
        wrong, last = [], None
        while now() < began + (40 if MODE == "paused" else 75):
            s = await a.status()
            if (
                s
                and (last := (await a.call(f"/v1/claims/{claim['id']}"))[0]) == 404
                and s["connected"] == s["roster"]
            ):
                wrong.append((now() - began, f"{s['connected']} of {s['roster']}"))
            await asyncio.sleep(0.01)
        if wrong:
            code, own = await observe(a, "t")
            await asyncio.sleep(6)
            there = (await new[0].call(f"/v1/claims/{own['id']}"))[0]
            raise Short(
                f"{MODE}: 404 for a stored claim at {wrong[0][1]}, from {wrong[0][0]:.2f} to {wrong[-1][0]:.2f} s after its start, with no split;"
                f" then a publish got {code} with copies={own.get('copies')}, for which the lab gives {there}"
            )
    return f"{MODE}: no read missed the claim; the last gave {last}"


run(main)
