"""An asyncio agent that verifies crashes as they are published.

    python verifier.py PROJECT PROGRAM

It runs the program on each new finding's attached inputs, a few at a time, and imports the log of
any run that fails. So it confirms a finding only if it gets the same crash. Ctrl-C stops it.
"""

import asyncio
import contextlib
import sys
import tempfile
import uuid
from asyncio.subprocess import PIPE

from echomem import BadAttachment, Client, Finding


async def verify(memory: Client, finding: Finding, project: str, program: str) -> None:
    """Run one finding's inputs. The client blocks, so its calls go to a thread."""
    with tempfile.TemporaryDirectory() as folder:
        try:
            inputs = await asyncio.to_thread(memory.fetch, finding.id, folder)
        except BadAttachment as error:
            inputs = error.paths
        for path in inputs:
            run = await asyncio.create_subprocess_exec("timeout", "60", program, path, stderr=PIPE)
            _, log = await run.communicate()
            if run.returncode != 0:
                command = ("echomem", "import", "-", "--project", project, "--run", uuid.uuid4().hex)
                report = await asyncio.create_subprocess_exec(*command, stdin=PIPE)
                await report.communicate(log)


async def main(project: str, program: str) -> None:
    """Follow the project's findings. Closing the stream wakes the thread that waits on it."""
    slots = asyncio.Semaphore(4)
    with Client() as memory, memory.watch(1, prefix=f"{project} ", verdict="reported", open=True) as watch:
        async with asyncio.TaskGroup() as tasks:
            while finding := await asyncio.to_thread(next, watch, None):
                if finding.open_count == 1:
                    await slots.acquire()
                    task = tasks.create_task(verify(memory, finding, project, program))
                    task.add_done_callback(lambda _: slots.release())


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(main(sys.argv[1], sys.argv[2]))
