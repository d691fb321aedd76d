"""On starved cores, a node receives over 1.5 times the bytes that it lacked in a heal.

Steps: TestHeal/tree, whose 16 nodes want 1.6 cores, runs on one, up to five times.
Right: it passes.
Cause: the heal lasts longer, and meanwhile live claims come by both trees and to keepers. See journal/design/giving-up-on-the-wrong-peer.md.
"""

import os, re, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *


async def main(scratch):
    pin = f"taskset -c {max(os.sched_getaffinity(0))}"
    command = ["go", "test", "./test", "-exec", pin, "-run", "^TestHeal$/^tree$", "-count", "5", "-failfast"]
    ran = subprocess.run(command, capture_output=True, text=True)
    found = re.search(r"a node received [\d.]+ times the bytes", ran.stdout)
    need(not found, found and found[0])
    need(ran.returncode == 0, f"harness: {(ran.stdout + ran.stderr)[-200:]!r}")
    return "five runs pass"


run(main)
