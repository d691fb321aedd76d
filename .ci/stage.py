#!/usr/bin/env python3
"""Runs one stage of .ci/run, and prints each failure as soon as it is known.

usage: stage.py TITLE COMMAND...

Stages run side by side, so each report is written in one piece. The command may print plain lines, or the
events of `go test -json`. The names of a failed stage and its tests are added to the file $CI_FAILURES.
"""

import json
import os
import resource
import subprocess
import sys
import time
from collections import Counter, defaultdict
from typing import Any

SLOWEST = 5


def pressure() -> str:
    """Says how short of processors the machine is."""
    runnable = subprocess.check_output(["ps", "-eLo", "state="], text=True).count("R")
    waiting = subprocess.getoutput("head -1 /proc/pressure/cpu")
    return f"CPU pressure: {runnable} busy threads, {os.cpu_count()} cores; {waiting}\n"


class Stage:
    def __init__(self, title: str) -> None:
        self.title = title
        self.began = time.monotonic()
        self.lines: list[str] = []
        # By package and test. What a package prints outside its tests has the test "".
        self.output: defaultdict[tuple[str, str], list[str]] = defaultdict(list)
        self.verdicts: Counter[str] = Counter()
        self.failed: list[str] = []
        self.durations: list[tuple[float, str]] = []

    def report(self, state: str, text: str) -> None:
        heading = f"\n== {self.title}: {state} ({time.strftime('%T')})\n"
        os.write(sys.stdout.fileno(), (heading + text).encode(errors="replace"))

    def read(self, line: str) -> None:
        if line.startswith(('{"Time":', '{"ImportPath":')):
            self.take(json.loads(line))
        else:
            self.lines.append(line)

    def take(self, event: dict[str, Any]) -> None:
        action, package, test = event["Action"], event.get("Package", ""), event.get("Test", "")
        if action == "build-output":
            self.output[event["ImportPath"], "build"].append(event["Output"])
        elif action == "build-fail":
            self.report("FAILING to build", "".join(self.output.pop((event["ImportPath"], "build"), [])))
        elif action == "output":
            self.output[package, test].append(event["Output"])
        elif action in ("pass", "fail", "skip") and test:
            self.end_test(action, package, test, event["Elapsed"])
        elif action in ("pass", "fail"):
            self.end_package(action, package)

    def end_test(self, verdict: str, package: str, test: str, seconds: float) -> None:
        output = self.output.pop((package, test), [])
        self.verdicts[verdict] += 1
        self.durations.append((seconds, test))
        if verdict == "fail":
            self.failed.append(test)
            self.report(f"FAILING in {package}", "".join(output) + pressure())

    def end_package(self, verdict: str, package: str) -> None:
        own = self.output.pop((package, ""))
        self.lines.append(own[-1])
        if verdict == "fail":
            # A crash or a time-out leaves tests without a verdict, and its trace is in their output.
            unfinished = [line for (of, _), lines in self.output.items() if of == package for line in lines]
            self.report(
                f"FAILING in {package}", "".join(line for line in unfinished + own if line[:4] != "=== ")
            )

    def end(self, status: int) -> None:
        used = resource.getrusage(resource.RUSAGE_CHILDREN)
        cost = f"{time.monotonic() - self.began:.0f} s, with {used.ru_utime + used.ru_stime:.0f} s of CPU"
        text = "".join(self.lines)
        if self.verdicts:
            slowest = sorted(self.durations, reverse=True)[:SLOWEST]
            text += "Slowest: " + ", ".join(f"{test} {seconds:.0f} s" for seconds, test in slowest) + "\n"
            text += "{pass} passed, {fail} failed, {skip} skipped\n".format_map(self.verdicts)
        if status == 0:
            self.report(f"passed in {cost}", text)
            return
        self.report(f"FAILED in {cost}", text + pressure())
        with open(os.environ["CI_FAILURES"], "a") as failures:
            failures.write(f"{self.title}\n" + "".join(f"    --- FAIL: {test}\n" for test in self.failed))


def main() -> None:
    stage = Stage(sys.argv[1])
    with subprocess.Popen(
        sys.argv[2:],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        errors="replace",
    ) as command:
        for line in command.stdout or ():
            stage.read(line)
    stage.end(command.returncode)


if __name__ == "__main__":
    main()
