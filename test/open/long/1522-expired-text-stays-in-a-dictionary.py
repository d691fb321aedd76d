"""Once a drop has rewritten the log's files, no dictionary may still hold the text of the claims that went.

Steps: one node takes 9,000 claims, of which three in ten are old and have a password each. A policy drops those. TENTHS sets another share."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        node, rng = lab.nodes[0], random.Random(SEED)
        await lab.up()
        phrases = [rng.randbytes(16).hex() for _ in range(500)]
        then = (datetime.now(timezone.utc) - timedelta(hours=48)).isoformat()

        def request(old: bool) -> dict[str, str]:
            words = rng.choices(phrases, k=25)
            words[10:10] = [f"password={rng.randbytes(10).hex()}"] * old
            claim = dict(kind="observe", subject=rng.randbytes(8).hex(), verdict="v", body=" ".join(words))
            return claim | {"at": then} if old else claim

        def passwords() -> int:
            files = list((node.dir / "data" / "log").glob("*.dictionary"))
            text = subprocess.run(["zstd", "-dc", *files], input=b"", capture_output=True).stdout
            return len(set(re.findall(rb"password=[0-9a-f]{20}", text)))

        async def dropped() -> bool:
            return bool((await node.status()).get("expired"))

        for _ in range(10):
            await batch(node, [request(i % 10 < int(os.environ.get("TENTHS", 3))) for i in range(900)])
        await asyncio.sleep(5)
        before = passwords()
        await retain(lab, "--claims", 10, "--at-least", "1h", "--step", "1s", grace="1s")
        await until(dropped, 60, "harness: a drop")
        await asyncio.sleep(10)
        left = passwords()
        figure = f"dictionaries hold {left} expired passwords, and held {before} before the drop"
        need(left == 0, figure)
    return figure


run(main)
