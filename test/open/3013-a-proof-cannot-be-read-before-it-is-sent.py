"""The manual says to read a proof before sending it, and nothing shows what is in one.

Steps: an agent concludes a finding about one vendor's code from its crash in another vendor's. Export the proof, and read it.
Right: the file, `export`, or `verify` with any of its switches, shows the other vendor's subject and body, which the proof holds. Or the manual gives a way.
The file is base64 of CBOR, `export` gives a number of blocks, and `verify` prints the finding's subject and the witnesses' ids.
So the sender cannot see what leaks, and the vendor cannot read the stack or get the attached input.
Promise: "Read a proof before you send it. It holds the finding's claims and all their ancestors, with their bodies and evidence" (docs/triage.md)
Cause: cmd/echomem/proof.go prints no claim.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    proof = scratch / "proof.jsonl"
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        root = await say(
            node, kind="observe", subject="acme-vpn overflow", verdict="reported", body="embargoed until May"
        )
        await say(node, kind="derive", parents=[root], subject="libpng overflow", verdict="exploitable")
        bug = (await node.get("/v1/findings?prefix=libpng"))["findings"][0]["id"]
        shown = await command(node, "export", "--finding", bug, proof) + proof.read_text()
        held = b"".join(
            base64.b64decode(json.loads(line).get("payload", "")) for line in proof.read_text().splitlines()
        )
        need(
            b"embargoed until May" in held or "embargoed until May" in shown,
            "harness: the proof lacks the ancestor",
        )
        key = (await node.status())["authority"]
        switches = re.findall(r"^ +(?:-\w, )?(--[\w-]+)  ", await command(node, "verify", "--help"), re.M)
        for switch in [[], *([s] for s in switches)]:
            shown += (await cli(node, "verify", proof, "--trust", key, *switch))[1]
    wanted = ["libpng overflow"] if CONTROL else ["acme-vpn overflow", "embargoed until May"]
    hidden = [text for text in wanted if text not in shown]
    figure = f"in the proof, and shown by nothing: {hidden}"
    need(not hidden or "base64" in Path("docs/triage.md").read_text(), figure)
    return figure


run(main)
