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
RELEASES = {"ECHOMEM_BEFORE": "de97a1f", "ECHOMEM_LEVEL_4": "4fc47e43", "ECHOMEM_LEVEL_5": "5da41bdf"}
EXPECTED, HOLDS, BROKEN = "expected failure", "holds this time", "BROKEN"


def programs(scratch: str) -> dict[str, str]:
    """Builds this checkout and the releases, but for those that the environment names."""
    paths = {name: f"{scratch}/{name}" for name in ("ECHOMEM", *RELEASES) if name not in os.environ}
    for name, path in paths.items():
        tree = "."
        if name in RELEASES:
            tree = tempfile.mkdtemp(dir=scratch)
            archive = subprocess.check_output(["git", "archive", RELEASES[name]])
            subprocess.run(["tar", "-x", "-C", tree], input=archive, check=True)
        subprocess.run(["go", "build", "-C", tree, "-trimpath", "-o", path, "./cmd/echomem"], check=True)
    return paths


def outcome(case: Path, env: dict[str, str], limit: int) -> tuple[str, str]:
    with tempfile.TemporaryFile("w+", errors="replace") as out:
        process = subprocess.Popen(
            [*OWN_NETWORK, sys.executable, "-B", case],
            env=env,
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
        return BROKEN, f"no result in {limit} s"
    if code not in (0, 1) or "(seed " not in last or last.startswith("harness"):
        return BROKEN, last
    return EXPECTED if code else HOLDS, last


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bugs", nargs="*", default=[""], help="the starts of the cases' numbers")
    parser.add_argument("--long", action="store_true", help="also run those that take minutes")
    parser.add_argument("-j", type=int, default=4, help="cases at once")
    args = parser.parse_args()
    named = sorted(c for f in (HERE, HERE / "long") for c in f.glob("[0-9K]*.py"))
    named = [case for case in named if case.name.startswith(tuple(args.bugs))]
    cases = [case for case in named if args.long or case.parent == HERE]
    by_verdict = {"left for --long": [case for case in named if case not in cases]}
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(args.j) as pool:
        env = {**os.environ, **programs(scratch)}
        outcomes = pool.map(lambda case: outcome(case, env, 3600 if args.long else 150), cases)
        for case, (verdict, last) in zip(cases, outcomes, strict=True):
            print(f"{verdict} {case.stem}: {last}", flush=True)
            by_verdict.setdefault(verdict, []).append(case)
    for verdict, some in by_verdict.items():
        print(f"{len(some)} {verdict}:", *(case.name.split("-")[0] for case in some))


if __name__ == "__main__":
    main()
