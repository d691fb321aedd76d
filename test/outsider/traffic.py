"""What agents and operators do while the faults last.

Claims come in families. No parent, run or link leaves its family, so the numbers of a family that
stood still during a look can be checked exactly, however busy the node was with others.
"""

import asyncio
import contextlib
import random
import time
from collections.abc import Coroutine
from dataclasses import dataclass, field

from blocks import STATEMENTS, Json, Signer, finding_id, id_of, stamp
from recorder import Recorder, Refused, call
from scenarios import AT_LEAST

SINGLES = 100  # a second, and as many reads
KINDS = {"observe": 40, "link": 12, "relay": 20, "derive": 16, "retract": 3, "resolve": 3}
ODD_TEXT = ["", 'a "quoted" \\ <b>&amp;</b>', "naïve 日本語 \U0001f41b", "\x00\x1b\x7f\u2028\ufffd\r\n\t"]


@dataclass
class Family:
    number: int
    agents: list[Signer]
    subjects: int
    turns: int = 0  # claims until it rests
    claims: list[tuple[str, Signer, Json]] = field(default_factory=list)


class Traffic:
    def __init__(self, lab: Recorder, signers: list[Signer], rng: random.Random) -> None:
        self.lab, self.signers, self.rng = lab, signers, rng
        self.nodes = {n.name: n for n in lab.nodes}
        self.on = True
        self.calls = asyncio.TaskGroup()
        self.in_flight = 0
        self.families: list[Family] = []
        self.active = [self.new_family() for _ in range(12)]

    def new_family(self) -> Family:
        rng = self.rng
        agents = rng.sample(self.signers, rng.choice([1, 2, 3, 5, len(self.signers)]))
        agents += [s for s in self.signers if s.curator and rng.random() < 0.3]
        self.families.append(Family(len(self.families), agents, rng.randint(2, 5)))
        return self.families[-1]

    def next_family(self) -> Family:
        """Picks a family. A few come back again and again, and others once, at any age."""
        rng, place = self.rng, self.rng.randrange(len(self.active))
        if self.active[place].turns <= 0:
            earlier = rng.choice([[], [], [], self.families[:30], self.families[-400:], self.families])
            self.active[place] = rng.choice(earlier) if earlier else self.new_family()
            self.active[place].turns = rng.choice([1, 1, 2, 4, 8, 16, 30])
        self.active[place].turns -= 1
        return self.active[place]

    def statement(self, family: Family, kind: str) -> Json:
        rng = self.rng
        subject, other = (f"lib{family.number} read_row_{i}" for i in rng.sample(range(family.subjects), 2))
        frames = (
            f"#{i} 0x{rng.getrandbits(32):x} in decode_{rng.randrange(40)} src/png.c\n" for i in range(6)
        )
        q: Json = {"kind": "observe" if kind == "link" else kind, "subject": subject}
        if kind == "link":
            q["same_as"] = other
        elif rng.random() < 0.05:
            q["body"] = "it crashes"
        else:
            q["verdict"] = "exploitable" if rng.random() < 0.8 else "benign"
            q["body"] = "heap-buffer-overflow\n" + "".join(frames) + rng.choice(ODD_TEXT)
        extras: list[tuple[str, float, object]] = [
            ("evidence", 0.5, [{"uri": f"s3://crashes/{rng.getrandbits(40):x}"}]),
            ("confidence", 0.5, rng.randrange(10001) / 10000),
            ("method", 0.3, rng.choice(["asan", "fuzzer", "model"])),
            ("key", 0.1, f"job-{family.number}-{rng.randrange(4)}"),
            ("run", 0.3 * (kind != "derive"), f"job-{family.number}-{rng.randrange(4)}"),
            ("built_at", 0.05 * (kind != "derive"), stamp(time.time() - rng.uniform(2, 4) * AT_LEAST)),
        ]
        return q | {name: value for name, share, value in extras if rng.random() < share}

    def compose(self, family: Family, signer: Signer) -> Json:
        rng = self.rng
        kind = rng.choices(list(KINDS), list(KINDS.values()))[0]
        own = kind == "retract" or (kind == "derive" and rng.random() < 0.6)
        citable = (*STATEMENTS, {"retract": "resolve", "resolve": ""}.get(kind, "relay"))
        parents = [i for i, s, q in family.claims[-60:] if q["kind"] in citable and (s is signer or not own)]
        if kind in ("observe", "link") or not parents:
            q = self.statement(family, "link" if kind == "link" else "observe")
        elif kind == "derive":
            q = self.statement(family, kind) | {"parents": rng.choices(parents, k=rng.randint(1, 3))}
        else:
            q = {"kind": kind, "parents": [rng.choice([parents[-1], rng.choice(parents)])]}
            if kind == "relay":
                q |= rng.choice([{}, {"drop": rng.sample(["confidence", "body", "evidence"], 2)}])
        if rng.random() < 0.15:
            return q | {"at": stamp(time.time() - rng.uniform(0, 1.8 * AT_LEAST))}
        return q | {"default_at": stamp(time.time())}

    async def publish(self, signer: Signer, items: list[tuple[Family, Json]], delay: float = 0) -> None:
        """Sends one claim or a batch. It retries as a client would, and now and then for no reason."""
        await asyncio.sleep(delay)
        node, requests = self.nodes[signer.node], [q for _, q in items]
        self.lab.explained.update(id_of(q, signer) for q in requests)
        path, body = (
            ("/v1/claims/batch", {"claims": requests}) if len(items) > 1 else ("/v1/claims", requests[0])
        )
        for _ in range(3):
            event = await call(node, path, body, signer.name)
            families = [family.number for family, _ in items]
            self.lab.log("publish", **event, agent=signer.name, requests=requests, families=families)
            if event["code"] in (200, 201, 202):
                for (family, q), result in zip(
                    items, event["reply"].get("results", [event["reply"]]), strict=True
                ):
                    if "id" in result:
                        family.claims.append((result["id"], signer, q))
                        await self.lab.explain(node, result["id"])
            if not self.on or self.rng.random() > (0.5 if event["code"] in (0, 429, 503) else 0.03):
                return
            await asyncio.sleep(self.rng.uniform(0, 3))

    def single(self) -> Coroutine[None, None, None]:
        """Publishes a claim. A few are cited first, and sent late or never."""
        family = self.next_family()
        signer = self.rng.choice(family.agents)
        if self.rng.random() > 0.02:
            return self.publish(signer, [(family, self.compose(family, signer))])
        q = self.statement(family, "observe") | {"at": stamp(time.time())}
        family.claims.append((id_of(q, signer), signer, q))
        if self.rng.random() < 0.3:
            return asyncio.sleep(0)
        return self.publish(signer, [(family, q)], self.rng.uniform(0, 8))

    async def read(self) -> None:
        rng = self.rng
        family = rng.choice(rng.choice([self.active, self.families[-200:], self.families]))
        if family.claims:
            claim_id, _, q = rng.choice(family.claims)
            path = (
                f"findings/{finding_id(q)}" if "subject" in q and rng.random() < 0.7 else f"claims/{claim_id}"
            )
            query = "?fresh=true" if rng.random() < 0.05 else ""
            self.lab.log(
                "read", **await call(rng.choice(self.lab.nodes), f"/v1/{path}{query}"), family=family.number
            )

    async def counted(self, work: Coroutine[None, None, None]) -> None:
        self.in_flight += 1
        await work
        self.in_flight -= 1

    async def agents(self, batched: int) -> None:
        async with self.calls:
            while self.on:
                await asyncio.sleep(5 / SINGLES)
                if self.in_flight > 1500:
                    continue
                work = [job for _ in range(5) for job in (self.single(), self.read())]
                if self.rng.random() < 0.25:
                    signer = self.rng.choice(self.signers)
                    families = [self.next_family() for _ in range(batched * 20 // SINGLES)]
                    work.append(self.publish(signer, [(f, self.compose(f, signer)) for f in families]))
                for job in work:
                    self.calls.create_task(self.counted(job))

    async def authority(self, void_every: int) -> None:
        """Voids a few seconds of an agent now and then, and revokes one agent."""
        turn = 0
        while self.on:
            await asyncio.sleep(1)
            turn += 1
            node, signer = self.rng.choice(self.lab.permanent), self.rng.choice(self.signers)
            if turn == 50:
                name = self.rng.choice([s.name for s in self.signers if s.name != self.nodes[s.node].reader])
                await self.lab.command(node, "revoke", "agent", name, self.lab.authority, "--stale")
            elif turn % void_every == 0:
                since = time.time() - self.rng.uniform(5, 30)
                span = f"--since={stamp(since)}", f"--until={stamp(since + 5)}", "--dated-only", "--stale"
                await self.lab.command(node, "void", "agent", signer.name, *span, self.lab.authority)

    async def looks(self) -> None:
        while self.on:
            began = time.time()
            with contextlib.suppress(Refused, TimeoutError):
                async with asyncio.timeout(6):
                    await self.lab.look(self.rng.choice(self.lab.nodes), stale=self.rng.random() < 0.25)
            await asyncio.sleep(min(2, 0.1 + time.time() - began))

    async def backups(self) -> None:
        """Backs up through any node, and kills some of the runs."""
        while self.on:
            node, limit = self.rng.choice(self.lab.nodes), self.rng.choice([20, 20, self.rng.uniform(0, 0.2)])
            await self.lab.command(node, "backup", str(self.lab.folder / "backup"), kill_after=limit)
            await asyncio.sleep(self.rng.uniform(0, 5))
