"""One repository or image gets two project names, so two true witnesses never meet.

Promise: K27 (an address has one spelling whatever its scheme, user, port, .git, tag or digest, in the flag too), B11.
Steps: case 1: a Git server has HTTPS on 8443 and SSH on 2222, and Ada and Bo cloned one each. Case 2: Podman names a local image
  localhost/billing:1.4; Ada's report has that as its imageName, and Bo gives it as --project.
Got: "git.example:8443/org/png" and "git.example/org/png"; "localhost/billing" and "localhost/billing:1.4". Findings of 1 each.
Right: one finding of 2 in each case.
Cause: sarif/project.go repositoryName keeps any port but SSH's, 80 and 443; ProjectName takes a host with no dot for a plain name.
Control: port 443, and a registry with a dot in its name.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


def place(uri, line=None, **region):
    return {
        "physicalLocation": {
            "artifactLocation": {"uri": uri},
            **({"region": {"startLine": line, **region}} if line else {}),
        }
    }


def result(text, *places, rule="R1", **more):
    return {"ruleId": rule, "message": {"text": text}, "locations": list(places), **more}


def scan(results, rules=(), ended="2026-03-04T10:00:00Z", **more):
    return {
        "tool": {"driver": {"name": "lint", "rules": list(rules)}},
        "invocations": [{"executionSuccessful": True, "endTimeUtc": ended}],
        "results": results,
        **more,
    }


def report(path, *runs):
    path.write_text(json.dumps({"version": "2.1.0", "runs": runs}))
    return path


async def findings(node):
    """Each finding's count, by its subject."""
    return {f["subject"]: f["count"] for f in (await node.get("/v1/findings?limit=1000"))["findings"]}


async def main(scratch):
    image = "registry.example/billing:1.4" if CONTROL else "localhost/billing:1.4"
    clone = lambda uri: {"versionControlProvenance": [{"repositoryUri": uri}]}
    imports = [
        (clone(f"https://git.example:{443 if CONTROL else 8443}/org/png.git"), []),
        (clone("ssh://git@git.example:2222/org/png.git"), []),
        ({"properties": {"imageName": image}}, []),
        ({}, ["--project", image]),
    ]
    with make(scratch, 1) as lab:
        await lab.up()
        for agent, (more, flags) in enumerate(imports):
            await command(
                lab.nodes[0],
                "import",
                report(scratch / "scan.sarif", scan([result("Memory leak", place("a.c", 3))], **more)),
                *flags,
                agent=agent,
            )
        got = await findings(lab.nodes[0])
    need(list(got.values()) == [2, 2], f"two bugs with two witnesses each gave {got}")
    return f"two findings of 2: {list(got)}"


run(main)
