"""One crash in ordinary C++ is two findings, one for gcc and one for clang, if its line moves between their first reports.

Promise: K35 (the subject is the same for gcc and clang), B11.
Steps: one source, built with -g -O0 -fsanitize=address by gcc 12 and by clang 22; the frames and headings below are theirs. gcc names a
  function with internal linkage without its scope: a static function in a namespace, a method in an anonymous namespace, a lambda.
  The two also word an out-of-memory report differently.
Got: two findings of 1 for the static function, "peek < ..." and "png::peek < ...".
Right: one finding of 2.
Cause: at another line, nothing says that gcc's peek is not gif::peek (internal/sanitizer/twin.go).
Control: a method with external linkage, which both name in full.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


def asan(pid, kind, access, *frames):
    """A report as AddressSanitizer writes it, in the pieces in which it writes it: the heading, then the stack and the rest."""
    head = f"{'=' * 65}\n=={pid}==ERROR: AddressSanitizer: {kind} on address 0x602000000014 at pc 0x55c25a8f4227 bp 0x7ffc0d7a5930 sp 0x7ffc0d7a5928\n{access} of size 1 at 0x602000000014 thread T0\n"
    frames = [
        *frames,
        "__libc_start_call_main ../sysdeps/nptl/libc_start_call_main.h:58",
        "__libc_start_main_impl ../csu/libc-start.c:360",
    ]
    stack = "".join(f"    #{i} 0x55c25a8f42{i:02x} in {f}\n" for i, f in enumerate(frames))
    return (
        head,
        f"{stack}\n0x602000000014 is located 0 bytes to the right of 4-byte region [0x602000000010,0x602000000014)\nSUMMARY: AddressSanitizer: {kind}\n=={pid}==ABORTING\n",
    )


def log(path, *pieces):
    path.write_text("".join(pieces))
    return path


async def findings(node):
    """Each finding's count, by its subject."""
    return {f["subject"]: f["count"] for f in (await node.get("/v1/findings?limit=1000"))["findings"]}


async def main(scratch):
    cases = {
        "static": ("peek", "png::peek(char*, int)"),
        "anonymous": ("get", "(anonymous namespace)::Reader::get(int)"),
        "lambda": ("operator()", "decode(int)::$_0::operator()(int) const"),
        "memory": ("png::Row::at(int)",) * 2,
    }
    headings = [
        "allocator is out of memory trying to allocate 0xe100000000 bytes",
        "out of memory: allocator is trying to allocate 0xe100000000 bytes",
    ]
    with make(scratch, 1) as lab:
        await lab.up()
        for case, names in cases.items():
            for agent, name in enumerate(("png::Row::at(int)",) * 2 if CONTROL else names):
                column = ":9" * agent
                head, rest = asan(
                    100 + agent,
                    "heap-buffer-overflow",
                    "READ",
                    f"{name} /src/png/read.cc:{18 + agent}{column}",
                    f"decode(int) /src/png/read.cc:20{column}",
                    f"main /src/png/read.cc:58{column}",
                )
                if case == "memory" and not CONTROL:
                    head = f"=={100 + agent}==ERROR: AddressSanitizer: {headings[agent]}\n"
                await command(
                    lab.nodes[0],
                    "import",
                    log(scratch / "test.log", head, rest),
                    "--project",
                    case,
                    agent=agent,
                )
        got = await findings(lab.nodes[0])
    split = [case for case in cases if [n for s, n in got.items() if s.startswith(case)] != [2]]
    figure = f"{len(split)} of {len(cases)} crashes are split between gcc and clang {split}"
    need(not split, figure)
    return figure


run(main)
