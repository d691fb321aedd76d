"""Three agents import one job's files under its --run, and two of the imports overlap. When the first retracts, the count rises to 2. Right: 1. CONTROL=1: they do not overlap."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def count(node):
    return next(f["count"] for f in (await node.get("/v1/findings"))["findings"] if "load" in f["subject"])


async def main(scratch):
    (scratch / "a.c").write_text("int load(int *p) { return *p; }\nint main(void) { return load(0); }\n")
    subprocess.run("gcc -g -fsanitize=address a.c -o a; ./a 2>1.log; ./a 2>2.log", shell=True, cwd=scratch)
    (scratch / "other.log").write_text((scratch / "1.log").read_text().replace("load", "save"))
    with make(scratch, 1) as lab:
        await lab.up()
        node, job = lab.nodes[0], ["--project", "p", "--run", "job-17", "--json"]
        ada = json.loads(await command(node, "import", scratch / "1.log", *job))["claims"][0]["id"]
        cy = subprocess.Popen(
            [lab.binary, "import", scratch / "other.log", "-", *job],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            env=node.env(2),
        )
        await asyncio.sleep(0.5)
        if CONTROL:
            cy.communicate((scratch / "2.log").read_bytes())
        await command(node, "import", scratch / "1.log", *job, agent=1)
        if not CONTROL:
            cy.communicate((scratch / "2.log").read_bytes())
        before = await count(node)
        await command(node, "retract", ada)
        after = await count(node)
        got = f"one job: count {before}, and {after} once its first importer has retracted"
        need((before, after) == (1, 1), got)
    return got


run(main)
