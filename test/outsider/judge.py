#!/usr/bin/env python3
"""Builds a checkout, records labs that fail under load, and gives a verdict on each promise.

It needs root, nftables and loop devices. It exits with 0 if all promises were kept, 1 if one was broken,
and 2 if it could not tell. Unless all were kept, it leaves the records and the logs in its folder.
"""

import argparse
import os
import random
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from check import check, describe
from doctor import DOCTORINGS, doctored_breaches
from history import load
from machines import build
from scenarios import SCENARIOS
from verdicts import PROMISES, Verdicts

HERE = Path(__file__).resolve().parent


def run(name: str, seed: int, seconds: int, folder: Path) -> Verdicts:
    folder.mkdir()
    # The end of a PID namespace ends every node, and that of the mount namespace frees their loop devices.
    isolated = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
    record = [sys.executable, str(HERE / "record.py"), name, str(seed), str(seconds), str(folder)]
    subprocess.run(isolated + record, check=True, timeout=seconds + 240)
    events = load(folder / "record.jsonl")
    verdicts = check(events)
    sizes = {
        "requests": sum(len(e["requests"]) for e in events["publish"]),
        "201s": verdicts.checks["stored"],
        **{f"{op}s": len(events[op]) for op in ("read", "look", "fault")},
    }
    slowest = max(e["took"] for e in events["waited"])
    summary = ", ".join(f"{n:,} {what}" for what, n in sizes.items())
    print(f"{name}: {summary}; slowest heal {slowest:.1f} s\n{describe(verdicts)}", end="", flush=True)
    return verdicts


def report(found: dict[str, Verdicts], caught: dict[str, bool]) -> set[str]:
    """Prints a line for each promise, and returns the verdicts that it gave."""
    given = set()
    for promise, text in PROMISES.items():
        checks = sum(v.checks[promise] for v in found.values())
        verdict = "kept" if checks and caught.get(promise, True) else "UNKNOWN"
        if any(v.breaches[promise] for v in found.values()):
            verdict = "BROKEN"
        proof = {True: "doctoring caught", False: "DOCTORING MISSED", None: ""}[caught.get(promise)]
        print(f"{verdict:7} {checks:>10,} checks  {proof:16}  {text}")
        given.add(verdict)
    return given


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", nargs="?", type=Path, default=HERE.parent.parent)
    parser.add_argument("--only", nargs="+", choices=SCENARIOS, help="run just these, and doctor no record")
    parser.add_argument(
        "--seed", type=int, default=random.randrange(10**6), help="repeats faults, not timing"
    )
    parser.add_argument("--seconds", type=int, default=120, help="how long the faults last, at least")
    args = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="outsider-"))
    print(f"seed {args.seed}, in {folder}", flush=True)
    build(args.checkout, folder)
    with ProcessPoolExecutor(len(SCENARIOS)) as pool:
        runs = {
            name: pool.submit(run, name, args.seed + 1000 * i, args.seconds, folder / name)
            for i, name in enumerate(SCENARIOS)
            if name in (args.only or SCENARIOS)
        }
    found = {name: job.result() for name, job in runs.items() if not job.exception()}
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        proofs = {
            promise: pool.submit(doctored_breaches, promise, folder)
            for promise, (scenario, _) in DOCTORINGS.items()
            if scenario in found and not args.only
        }
    caught = {
        promise: not job.exception() and job.result() > len(found[DOCTORINGS[promise][0]].breaches[promise])
        for promise, job in proofs.items()
    }
    for jobs in runs, proofs:
        for name, job in jobs.items():
            if job.exception():
                print(f"{name} did not finish: {job.exception()!r}")
    given = report(found, caught)
    if given == {"kept"} and len(found) == len(runs):
        shutil.rmtree(folder)
        return 0
    return 1 if "BROKEN" in given else 2


if __name__ == "__main__":
    sys.exit(main())
