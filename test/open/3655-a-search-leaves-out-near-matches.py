"""A search silently leaves out a finding if a word has punctuation after it, or is only part of its verdict.

Steps: observe three bugs, and search for `CVE-2031-0042:`, `not reproduced` and `overflow`. CONTROL spells each as it was published.
Right: each search finds its bug.
Cause: a guess: internal/query/search wants each word in the subject as typed, and a verdict spelt in full.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        missed = []
        for subject, verdict, typed, exact in [
            ("CVE-2031-0042", "exploitable", "CVE-2031-0042:", "CVE-2031-0042"),
            ("libfoo", "not-reproduced", "not reproduced", "libfoo not-reproduced"),
            ("libbar", "heap-overflow", "overflow", "libbar heap-overflow"),
        ]:
            await observe(node, subject, verdict=verdict)
            found = (await node.get("/v1/findings?q=" + quote(exact if CONTROL else typed)))["findings"]
            missed += [typed] * all(f["subject"] != subject for f in found)
        figure = f"the searches that miss their bug are {missed}"
        need(not missed, figure)
    return figure


run(main)
