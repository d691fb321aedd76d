#!/usr/bin/env python3
"""Runs one fault on a lab of real nodes and prints its figures. Exits 1 on a miss, and 2 if the run failed.

    ECHOMEM=bin/echomem bench/yardstick/yardstick.py SCENARIO NODES [--rate R | --busy SHARE]

  idle    no load: CPU, bytes, connections and memory for each node
  calm    the load alone, as a control
  roll    nine tenths of the nodes restart, a twentieth of the lab each second, each down for 5 s
  tenth   a tenth are killed, and return 30 s later
  forty   two fifths are killed, and return 15 s later
  slow    the first root's machine runs for 0.1 s in each 0.5, for 20 s
  cut     a policy drops old claims, during bursts
  split   the halves are apart while each takes --backlog claims, and then heal under load
  refill  one wiped node refills on an idle lab: the plain cost of a claim, to set beside a heal's
  zones   in three zones: the share of the bytes between peers that cross, under load and in ten refills

It needs Linux, Python 3.11, ip and nft, and runs in a network namespace of its own. Stores go under
$TMPDIR: use tmpfs. The nodes share --cores, in machines of ten nodes. The load (`echomem load`, with 4x
bursts only in `cut` or with --burst) and this script have --client-cores. --busy finds the rate that keeps
the nodes' cores so busy; pass the same --rate to compare builds.

A node is *sound* unless the scenario has stopped or slowed it and it has not answered a read since. Only
sound nodes are judged. *Delay* is from sending a probe claim until a watch shows it, at p99 on the worst of
16 nodes that are never touched. *Settled* is from the end of the fault until every read is answered at full
coverage, for good. *Agreed* is from the end of the load until all digests are equal. In `split`, *level* is
from the heal until each node has covered the other half, and the heal's CPU is all that was used meanwhile
beyond what the load had needed before.
"""

import argparse
import asyncio
import os
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from disturbances import LIMITS, SCENARIOS, SPLIT_LIMITS
from processes import Lab, args, cpus


async def main() -> int:
    with tempfile.TemporaryDirectory(prefix="yardstick-") as scratch:
        lab = Lab(Path(scratch))
        try:
            await lab.up()
            await SCENARIOS[args.scenario](lab)
        finally:
            for task in list(lab.tasks):
                task.cancel()
            lab.end()
    limits = LIMITS | (SPLIT_LIMITS if args.scenario == "split" else {})
    missed = [name for name, most in limits.items() if lab.figures.get(name, 0) > most]
    figures = {
        k: round(v, 2) if v < 100 else v if v == float("inf") else round(v) for k, v in lab.figures.items()
    }
    print(f"{args.scenario} {args.nodes}:", " ".join(f"{k}={v}" for k, v in figures.items()))
    print("MISSED " + ", ".join(f"{name} (at most {limits[name]})" for name in missed) if missed else "MET")
    return 1 if missed else 0


if __name__ == "__main__":
    mine = sorted(os.sched_getaffinity(0))
    spare = max(1, len(mine) // 6)
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("nodes", type=int)
    parser.add_argument("--rate", type=float, help="claims a second, over the lab")
    parser.add_argument(
        "--busy",
        type=float,
        default=0.5,
        help="without --rate, the share of the cores that the load is to take",
    )
    parser.add_argument("--burst", type=float, default=1, help="as in `echomem load`")
    parser.add_argument(
        "--backlog",
        type=int,
        default=40000,
        help="claims that each half lacks, that are old, or that are refilled",
    )
    parser.add_argument("--cores", default=",".join(map(str, mine[:-spare])))
    parser.add_argument("--client-cores", default=",".join(map(str, mine[-spare:])))
    parser.add_argument(
        "--limit",
        type=float,
        default=75,
        help="seconds to wait for the lab to start, and to settle after the fault",
    )
    parser.add_argument("--stagger", type=float, default=0, help="seconds between two nodes' first starts")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", help="a folder for the nodes' logs and profiles")
    parser.add_argument(
        "--profile",
        type=int,
        nargs=2,
        metavar=("AFTER", "SECONDS"),
        help="with --keep, take CPU profiles of about 64 nodes",
    )
    parser.add_argument("-v", "--verbose", action="store_true", help="print a line for each second")
    parser.parse_args(namespace=args)
    args.echomem = shutil.which(os.environ.get("ECHOMEM", "echomem")) or parser.error(
        "set ECHOMEM to the program"
    )
    if os.environ.get("YARDSTICK_INSIDE") != "1":
        os.execvpe(
            "unshare",
            ["unshare", "-n" if os.geteuid() == 0 else "-rn", sys.executable, *sys.argv],
            {**os.environ, "YARDSTICK_INSIDE": "1"},
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    os.sched_setaffinity(0, cpus(args.client_cores))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if args.keep:
        os.makedirs(args.keep, exist_ok=True)
    try:
        sys.exit(asyncio.run(main()))
    except (RuntimeError, OSError, subprocess.CalledProcessError) as error:
        print("the run failed:", error, file=sys.stderr)
        sys.exit(2)
