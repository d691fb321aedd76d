"""Makes the calls of the features benchmark through the Python client, a line for a line."""

import json
import sys
from itertools import islice
from typing import Any

from echomem import Claim, Client, Evidence, Request

VERDICT = "seen"
PAGE_SIZE = 10
BATCH_SIZE = 1000


def observation(subject: str) -> Request:
    return Request("observe", subject, VERDICT, evidence=[Evidence(subject)])


def call(node: Client, feature: str, given: dict[str, Any]) -> object:
    """Use a feature, and return the part of its answer that is checked."""
    a, b, subject, min_count = (
        given["a"],
        given["b"],
        given["subject"],
        given["min_count"],
    )
    match feature:
        case "observe":
            return node.publish(observation(subject)).finding
        case "about":
            return node.observe(subject, VERDICT, evidence=[Evidence(subject)], about=[a, b]).finding
        case "resolve":
            return node.resolve(given["finding"]).finding
        case "relay":
            return node.relay(a).finding
        case "derive":
            return node.derive([a, b], subject, VERDICT).finding
        case "batch":
            results = node.publish_batch([observation(f"{subject}{i}") for i in range(BATCH_SIZE)])
            return [result.status for result in results if isinstance(result, Claim)]
        case "show":
            return node.claim(a).finding
        case "roots":
            return {"witnesses": len(node.roots(a).witnesses)}
        case "finding":
            return node.finding(given["finding"]).id
        case "claims":
            claims = node.claims(finding=given["finding"] or None, agent=given["agent"] or None)
            return [[claim.finding, claim.agent] for claim in islice(claims, PAGE_SIZE)]
        case "explain claim":
            return node.explain(a).finding.id
        case "findings":
            found = node.findings(
                subject or None,
                prefix=given["prefix"] or None,
                min_count=min_count or None,
                search=given["search"] or None,
                open=given["open"],
            )
            return [{"id": finding.id, "cited": finding.cited} for finding in islice(found, PAGE_SIZE)]
        case "explain":
            return node.explain(given["finding"]).finding.id
        case "compare":
            return {"relation": node.compare(a, b).relation}
        case "watch":
            with node.watch(min_count) as stream:
                return {"cited": next(stream).cited}
        case "status":
            return node.status().state
    raise ValueError(f"unknown feature {feature}")


def main() -> None:
    with Client() as node:
        print("started", flush=True)
        for line in sys.stdin:
            print(json.dumps(call(node, *json.loads(line))), flush=True)


if __name__ == "__main__":
    main()
