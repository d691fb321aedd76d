#!/usr/bin/env python3
"""Runs the cases of the open bugs, each of which is expected to fail. Start it in the checkout, as root.

A case asserts the right result on real processes. It exits with 0 if it got that, and with 1 if its bug
showed. One that crashes or runs out of time has shown nothing, and is reported as broken.
"""

import argparse
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).absolute().parent
OWN_NETWORK = ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]


def outcome(case: Path, program: str, limit: int) -> str:
    with tempfile.TemporaryFile("w+", errors="replace") as out:
        process = subprocess.Popen(
            [*OWN_NETWORK, sys.executable, "-B", case],
            env={**os.environ, "ECHOMEM": program},
            stdin=subprocess.DEVNULL,
            stdout=out,
            stderr=out,
            start_new_session=True,
        )
        try:
            code = process.wait(limit)
        except subprocess.TimeoutExpired:
            code = None
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(5)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        out.seek(0)
        last = out.read().strip().rsplit("\n", 1)[-1]
    if code is None:
        return f"BROKEN {case.stem}: no result in {limit} s"
    if code not in (0, 1) or "(seed " not in last or last.startswith("harness"):
        return f"BROKEN {case.stem}: {last}"
    return f"{'expected failure' if code else 'holds this time'} {case.stem}: {last}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bugs", nargs="*", default=[""], help="the starts of the cases' numbers")
    parser.add_argument("--long", action="store_true", help="also run those that take minutes")
    parser.add_argument("-j", type=int, default=4, help="cases at once")
    args = parser.parse_args()
    folders = [HERE, HERE / "long"] if args.long else [HERE]
    cases = sorted(c for f in folders for c in f.glob("[0-9]*.py") if c.name.startswith(tuple(args.bugs)))
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(args.j) as pool:
        program = f"{scratch}/echomem"
        subprocess.run(["go", "build", "-o", program, "./cmd/echomem"], check=True)
        for line in pool.map(lambda case: outcome(case, program, 3600 if args.long else 150), cases):
            print(line, flush=True)


if __name__ == "__main__":
    main()
