"""A drain ends before its refilling holder has recorded its refill

Steps: wipe one node of two, and drain the other to it. Kill both, wipe the drained one, and start them. CONTROL kills them only once the holder is ready.
The holder runs a patched program, which waits 5 s before it saves that its disk is trusted. A slow disk holds the drain up too, so it does not show this.
Right: the lab answers reads again, unaided.
Promise: "Run `echomem drain` before you wipe a node" (guarantees.md). No claim is lost, but reads are refused until `found --again`.
Cause: a drain waits for the copies, and not for their holder's record that its disk can be trusted.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


def slow_to_save(scratch):
    source = Path("internal/mesh/state.go").absolute()
    edited, overlay, binary = scratch / "edited.txt", scratch / "overlay", scratch / "slow"
    line = "func (f *savedState) save(state protocol.State) error {\n"
    need(line in source.read_text(), "harness: the source has changed")
    edited.write_text(
        source.read_text().replace(line, line + "if state.Trusted { time.Sleep(5 * time.Second) }\n")
    )
    overlay.write_text(json.dumps({"Replace": {str(source): str(edited)}}))
    subprocess.run(["go", "build", "-overlay", overlay, "-o", binary, "./cmd/echomem"], check=True)
    return binary


async def main(scratch: Path) -> str:
    slow = slow_to_save(scratch)
    with make(scratch, 2) as lab:
        await lab.up()
        leaving, holder = lab.nodes
        await noise(leaving, 20)
        holder.kill()
        shutil.rmtree(holder.dir / "data")
        holder.binary = slow
        holder.start()
        drain = [lab.binary, "drain", "--dir", leaving.dir, "--timeout", "60s"]
        done = subprocess.run(drain, env=leaving.env(), capture_output=True, text=True)
        need(done.returncode == 0, f"harness: the drain failed: {done.stderr}")
        if CONTROL:
            await lab.up()
        leaving.kill()
        holder.kill()
        shutil.rmtree(leaving.dir / "data")
        holder.binary = lab.binary
        try:
            await lab.up(20)
        except Short:
            status = await holder.status()
            raise Short(
                f"20 s after the start, the holder has {status['claims']} of 20 claims, and refuses reads: {status['reason']}"
            ) from None
    return "the lab came back"


run(main)
