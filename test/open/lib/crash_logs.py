"""Writes and imports a sanitizer's logs."""

from faults import *

LOG = """=={pid}==ERROR: AddressSanitizer: heap-buffer-overflow on address 0x602000{pid}018 at pc 0x7f11 bp 0x7ffd sp 0x7ffc
WRITE of size 9 at 0x602000{pid}018 thread T0
    #0 0x55f6 in {function} src/read.cc:{line}
    #1 0x55f7 in main src/main.cc:27
"""


def crash_log(scratch, pid, function="read_header", line=9):
    path = scratch / f"{pid}.log"
    path.write_text(LOG.format(pid=pid, function=function, line=line))
    return path


async def imported(node, path, *flags, agent=0):
    """The claim that an import makes of one log."""
    out = await command(node, "import", path, "--project", "png", "--json", *flags, agent=agent)
    return await node.get("/v1/claims/" + json.loads(out.splitlines()[0])["claims"][0]["id"])
