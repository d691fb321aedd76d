"""Runs the unchanged program on a wall clock that is off, by changing the kernel's clock page (the vDSO) of that one process. For x86-64."""

import ctypes
import struct
from faults import *

PTRACE_TRACEME, PTRACE_DETACH, AT_SYSINFO_EHDR, PR_SET_TIMERSLACK = 0, 17, 33, 29
libc = ctypes.CDLL(None)
libc.getauxval.restype = ctypes.c_ulong


def prepare():
    libc.prctl(
        PR_SET_TIMERSLACK, 10_000_000, 0, 0, 0
    )  # or a node starts itself again to set that, with a new clock page
    libc.ptrace(PTRACE_TRACEME, 0, 0, 0)


def spawn(command, seconds, **options):
    """Popen, for a process whose wall clock is so many seconds fast."""
    place = ctypes.cast(
        ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p
    ).value - libc.getauxval(AT_SYSINFO_EHDR)
    process = subprocess.Popen(command, preexec_fn=prepare, **options)
    os.waitpid(process.pid, 0)  # it stops before its first instruction
    page = next(int(line.split("-")[0], 16) for line in open(f"/proc/{process.pid}/maps") if "[vdso]" in line)
    with open(f"/proc/{process.pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(page + place)
        # the system call; for CLOCK_REALTIME, add the seconds; return
        memory.write(bytes.fromhex("b8e4000000 0f05 85ff 7507 488106") + struct.pack("<i", seconds) + b"\xc3")
    libc.ptrace(PTRACE_DETACH, process.pid, 0, 0)
    return process


def start_fast(node, seconds):
    with open(node.dir.parent / f"{node.name}.log", "ab") as log:
        command = [node.binary, "serve", "--dir", node.dir]
        node.process = spawn(command, seconds, stdout=log, stderr=log, env={"GOMAXPROCS": "2", **os.environ})
