#!/usr/bin/env python3
"""Checks a record again, and prints its breaches: check.py RECORD"""

import sys
from pathlib import Path

from check_audits import Audits
from check_calls import Calls
from check_looks import Looks
from history import Events, History, load
from verdicts import Verdicts


def check(events: Events) -> Verdicts:
    history, verdicts = History(events), Verdicts()
    Calls(history, verdicts).check()
    Audits(history, verdicts).check(Looks(history, verdicts).check())
    return verdicts


def describe(verdicts: Verdicts) -> str:
    lines = [
        f"{name} ({len(all_)}): {text}\n" for name, all_ in verdicts.breaches.items() for text in all_[:4]
    ]
    return "".join(lines)


if __name__ == "__main__":
    found = check(load(Path(sys.argv[1])))
    print(f"{describe(found)}checks: {dict(found.checks)}")
    sys.exit(bool(found.breaches))
