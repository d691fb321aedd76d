"""A triage agent: runs a target on its inputs, and shares what happens through echomem.

    ECHOMEM_API=http://127.0.0.1:7400 ECHOMEM_TOKEN=... python triage.py '[1,' '[[[[[[' '{}'

The target is a toy parser with a planted bug. The agent observes only the crashes that it got itself.
With --hearsay it runs nothing, and relays what others found. Either way it escalates on a finding's
count, which no relay can raise.
"""

import argparse
import hashlib
import itertools

from echomem import Client, Evidence, Status

PREFIX = "toy-parser/"
ESCALATE_AT = 2


def parse_brackets(text: str) -> None:
    """The target: its stack has room for four open brackets."""
    stack = [""] * 4
    for depth, bracket in enumerate(c for c in text if c in "[{"):
        stack[depth] = bracket


def run(memory: Client, text: str) -> None:
    try:
        parse_brackets(text)
    except IndexError as crash:
        claim = memory.observe(
            PREFIX + type(crash).__name__,
            "crashes",
            body=f"{crash}, on the input {text!r}",
            evidence=[Evidence(sha256=hashlib.sha256(text.encode()).hexdigest())],
        )
        print(f"observed {claim.subject!r}: {claim.status}")
        if claim.status is not Status.STORED:
            print("  only this node has it so far; keep the input")


def pass_on(memory: Client) -> None:
    for finding in memory.findings(prefix=PREFIX, verdict="crashes"):
        for original in itertools.islice(memory.claims(finding.id), 1):
            claim = memory.relay(original.id)
            print(f"relayed {claim.subject!r} from {claim.asserted_by}: {claim.status}")


def report(memory: Client) -> None:
    for finding in memory.findings(prefix=PREFIX, verdict="crashes"):
        action = "ESCALATE" if finding.count >= ESCALATE_AT else "wait"
        print(f"{action} {finding.subject!r}: count {finding.count}, messages {finding.claims}")
        if finding.partial:
            print(f"  this node sees {finding.connected} of {finding.roster} nodes, so that may be wrong")


def main() -> None:
    parser = argparse.ArgumentParser(description="Triage a toy parser's crashes through echomem.")
    parser.add_argument("inputs", nargs="*", help="texts to run the parser on")
    parser.add_argument("--hearsay", action="store_true", help="relay the crashes that others found")
    arguments = parser.parse_args()
    with Client() as memory:
        for text in arguments.inputs:
            run(memory, text)
        if arguments.hearsay:
            pass_on(memory)
        report(memory)


if __name__ == "__main__":
    main()
