"""A job pipes JSON Lines into `import - --mine` while the node is away. It writes one sighting, two more a few seconds later, and ends with no error.
The import saves the first line in a file, and exits with 3, "worth retrying". The two lines that waited in the pipe are gone, and nothing says so.

Promise: (exit 3 means that a retry is worth it), and docs/import.md: what the node does not take from a pipe is saved in a temporary file.
Cause: internal/tools/importer/publish.go:Publish stops reading a stream of JSON Lines at the first round that fails, since such a stream may never end.
With CONTROL the job writes all three lines at once.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    subjects = [f"crash-{i}" for i in range(3)]
    with make(scratch, 1) as lab:
        await lab.up()
        node, work = lab.nodes[0], scratch / "work"
        work.mkdir()
        node.kill(signal.SIGTERM)
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        importer = subprocess.Popen(
            [node.binary, "import", "-", "--mine"], env={**node.env(), "TMPDIR": str(work)}, cwd=work, **pipes
        )
        lines = [
            json.dumps(dict(kind="observe", subject=subject, verdict="reported")) + "\n"
            for subject in subjects
        ]
        for part in [lines] if CONTROL else [lines[:1], lines[1:]]:
            importer.stdin.write("".join(part))
            importer.stdin.flush()
            await asyncio.sleep(4)
        out = importer.communicate(timeout=120)[0]
        saved = "".join(p.read_text() for p in work.rglob("*") if p.is_file() and p.name in out)
    kept = sum(subject in saved for subject in subjects)
    figure = f"the pipe took 3 lines, and the import exited with {importer.returncode} and saved {kept}"
    need(kept == 3, figure)
    return figure


run(main)
