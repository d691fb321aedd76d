"""Where bursts nearly fill the processors, a slow disk at the first root delays the other nodes' claims.

Steps: 24 nodes share four cores, under the lab's peak with bursts. The first root's disk is slow for 30 s.
Right: the others refuse no publish, and their worst p99 is within 400 ms.
Cause: not known; see the journal. It wants a quiet machine.
"""

import os, re, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *


async def main(scratch):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
    command = "go test ./test -run ^$ -bench SlowMachine/disk/root -benchtime 1x -nodes 24"
    ran = subprocess.run(command.split(), capture_output=True, text=True)
    found = re.search(r"counted p99 ([\d.]+)(m?s) .*\((\d+) with 429\)", ran.stdout)
    need(found, f"harness: {(ran.stdout + ran.stderr)[-200:]!r}")
    need(found[2] == "ms" and float(found[1]) <= 400 and found[3] == "0", found[0])
    return found[0]


run(main)
