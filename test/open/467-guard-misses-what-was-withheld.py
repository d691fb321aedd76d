"""MCP's guard still lets recalled evidence count once its claim is withheld, if the URI was read in the body or was cut short.

Promise: docs/agents.md, "Guards" (it compares with "every claim in the finding, withheld ones too, and knows a URI that an answer cut short", and with the URIs in witnesses' bodies).
Steps: an agent reads a finding with `search`. The authority withholds its one witness. The agent observes with the URI that it read:
  (a) a long signed URL, which `search` cut short; (b) one in the witness's body.
Got: both are published, count 2, and the withheld text is in the open again.
Right: refused, as each is with nothing withheld.
Cause: internal/mcpserver/guard.go, trace.follow, asks with an empty `like` for a cut URI, for which query.Evidence lists no withheld claim;
  and bodies come only from explain, which has none. ec6f880 did not cause it: its fixes of 411 and 414 do not combine.
CONTROL=1: nothing is withheld.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


class MCP:
    """`echomem mcp` as one agent of a node."""

    async def open(self, node, agent=0):
        self.p = await asyncio.create_subprocess_exec(
            node.binary,
            "mcp",
            env=node.env(agent),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            limit=1 << 26,
        )
        self.n = 0
        await self.ask(
            "initialize",
            {
                "protocolVersion": "2025-06-18",
                "capabilities": {},
                "clientInfo": {"name": "t", "version": "1"},
            },
        )
        self.p.stdin.write(b'{"jsonrpc":"2.0","method":"notifications/initialized"}\n')
        return self

    async def ask(self, method, params):
        self.n += 1
        self.p.stdin.write(
            json.dumps({"jsonrpc": "2.0", "id": self.n, "method": method, "params": params}).encode() + b"\n"
        )
        return json.loads(await asyncio.wait_for(self.p.stdout.readline(), 90))["result"]

    async def tool(self, name, **arguments):
        """Returns the structured content (None for a refusal) and the first text."""
        self.last = r = await self.ask("tools/call", {"name": name, "arguments": arguments})
        return None if r.get("isError") else r["structuredContent"], r["content"][0]["text"]

    async def close(self):
        self.p.kill()
        await self.p.wait()


async def main(scratch):
    seen = {}
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        m = await MCP().open(node, 1)
        try:
            for subject, more in {
                "cut": {
                    "evidence": [
                        {"uri": "https://logs.example/17/asan.log?X-Amz-Security-Token=" + "Zq81" * 150}
                    ]
                },
                "body": {"body": "The log is at s3://runs/17/asan.log"},
            }.items():
                first = await say(node, kind="observe", subject=subject, verdict="bad", **more)
                found = (await m.tool("search", subject=subject))[0]["findings"][0]
                read = found["claims"][0]["untrusted"]
                if not CONTROL:
                    await command(node, "withhold", first, "--authority", lab.root / "authority.key")
                await m.tool(
                    "observe",
                    finding=found["finding"],
                    evidence=read.get("evidence") or [{"uri": read["body"].split()[-1]}],
                )
                seen[subject] = (await counts(node, subject))["bad"]
        finally:
            await m.close()
    need(set(seen.values()) == {1}, f"counts {seen}")
    return f"counts {seen}"


run(main)
