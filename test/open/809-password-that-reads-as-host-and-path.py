"""Secrets are published where their URL also reads as something else, or has no scheme. Right: masked. CONTROL=1: the like URLs that read one way."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

SECRET = "quince"
ADDRESSES = [  # each with its control
    ("https://deploy:ab@c.example/quince@db", "https://deploy:ab@c/quince@db"),  # a host and a path
    ("db://app:12/quince/@db", "db://app:12%2Fquince%2F@db"),  # a port and a path
    ("//ann:ab/quince@db", "//ann:ab%2Fquince@db"),  # a path
    ("//ann:quince@127.1", "//ann:quince@127.0.0.1"),  # a label and a version
    ("[//ann:quince[@db]", "[//ann:quince%5B@db]"),  # an XPath
    ('"//ann:quince","a@db"', '"//ann:quince%22,%22a@db"'),  # two strings
    (r"https:\/\/(a\.)?Zq81xKquince9aa", r"https:\/\/a?Zq81xKquince9aa"),  # a regular expression
    ("//ann:ab quince@db", "https://ann:ab quince@db"),
    ("https://ann:quince /@db", "https://ann:quince%20%2F@db"),
    ("a|//ann:quince@db", "a //ann:quince@db"),
    ("//a.example/?x=Zq81xKquince9aa", "https://a.example/?x=Zq81xKquince9aa"),
    ("//a.example/hooks/Zq81xKquince9aa", "https://a.example/hooks/Zq81xKquince9aa"),
]


async def main(scratch):
    results = [
        {
            "ruleId": "unpinned-download",
            "message": {"text": f"Fetches {pair[CONTROL]} with no checksum"},
            "locations": [
                {
                    "physicalLocation": {
                        "artifactLocation": {"uri": "composer.json"},
                        "region": {"startLine": i + 1},
                    }
                }
            ],
        }
        for i, pair in enumerate(ADDRESSES)
    ]
    report = {"version": "2.1.0", "runs": [{"tool": {"driver": {"name": "lint"}}, "results": results}]}
    (scratch / "scan.sarif").write_text(json.dumps(report))
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        await command(node, "import", scratch / "scan.sarif", "--project", "p")
        got = [c["body"] for c in (await node.get("/v1/claims"))["claims"]]
        need(SECRET not in str(got), f"{sum(SECRET in body for body in got)} of {len(got)} published: {got}")
    return got


run(main)
