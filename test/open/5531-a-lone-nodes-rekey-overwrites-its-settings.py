"""The remedy for the lost key of a lone node overwrites its settings.toml, in silence

Steps: a lone node has `metrics` in its settings (tls_cert, api and pending_bytes are in the same file). Damage node.key, and do as the error says.
With CONTROL it is rekeyed by `enrol node --replace`, while its key is whole.
Right: it keeps its settings.
Promise: "Rekey a node ... It keeps its settings", to which the row for node.key links (operations.md).
Cause: a bundle of `cluster init --authority` has settings.toml, where one of `enrol node --replace` has first-settings.toml. The advice is new since de97a1f.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from operator_steps import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        node = lab.nodes[0]
        settings = node.dir / "settings.toml"
        settings.write_text(settings.read_text() + "metrics = '127.0.0.1:7402'\n")
        await lab.up()
        await observe(node, "bug")
        if CONTROL:
            await rekey(lab, node, node, scratch)
        else:
            node.kill(signal.SIGTERM)
            (node.dir / "node.key").write_bytes(b"")
            _, error = await cli(node, "serve", "--dir", node.dir)
            need("cluster init --authority" in error, f"harness: {error}")
            if "settings.toml" in error:
                return "the remedy speaks of the settings"
            with make(scratch, 1, "--authority", lab.root / "authority.key") as new:
                subprocess.run(
                    f"tar -C {new.nodes[0].dir} -c . | tar -C {node.dir} -x", shell=True, check=True
                )
                node.agents = new.nodes[0].agents
        await lab.up()
        try:
            (await asyncio.open_connection("127.0.0.1", 7402))[1].close()
        except OSError:
            raise Short("the rekeyed node has lost its settings, and serves no metrics port") from None
    return "it has kept its settings"


run(main)
