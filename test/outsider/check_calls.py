"""Holds each publish, read and stream of a record against the promises."""

import base64
import hashlib
from collections import defaultdict

from blocks import STATEMENTS, Json, clock, micros, read_record
from counting import Claim, numbers_of, withdrawals
from history import Ack, History, reckon, results, subsets
from scenarios import AT_LEAST
from verdicts import Verdicts

MOST_IN_DOUBT = 7  # a read is compared with every subset of so many claims and records


class Calls:
    def __init__(self, history: History, verdicts: Verdicts) -> None:
        self.history, self.events, self.want = history, history.events, verdicts.want
        self.policy = bool(history.scenario.policy)
        self.records = frozenset(r for e in self.events["look"] for r in e["records"][1])
        self.revoking = min((e["t0"] for e in self.events["command"] if e["args"][0] == "revoke"), default=0)
        self.acks: dict[Claim, list[Ack]] = defaultdict(list)
        for ack in history.acks:
            self.acks[ack.claim].append(ack)

    def check(self) -> None:
        self.blocks()
        self.publishes()
        for e in self.events["publish"] + self.events["read"]:
            if e["code"]:
                self.answer(e)
        for e in self.events["read"]:
            if e["code"] in (200, 202, 404, 410):
                self.read(e, e["path"].split("/")[-1].split("?")[0])
        for e in self.events["stream"]:
            for claim_id, count, _ in e["events"] or []:
                if claim_id in self.history.claims:
                    self.count(self.history.claims[claim_id], count, e["t"])

    def blocks(self) -> None:
        for e in self.events["block"]:
            right = hashlib.sha256(base64.b64decode(e["payload"])).hexdigest() == e["id"][17:]
            self.want("hash", right, "the content does not match", e["id"])
        for claim_id in self.history.shown:
            c = self.history.claims.get(claim_id)
            self.want("hash", c, "nobody sent", claim_id)
            self.want("ancestors", not c or c.finding, "nobody sent an ancestor of", claim_id)

    def publishes(self) -> None:
        named: dict[str, str] = {}
        for e in self.events["publish"]:
            for q, result in zip(e["requests"], results(e), strict=True):
                if "id" in result:
                    self.want("hash", result["id"] in self.history.claims, q, "became", result)
                    first = named.setdefault(e["agent"] + str(q), result["id"])
                    self.want("retry", first == result["id"], e["node"], e["t0"], first, result["id"], q)
        for ack in self.history.acks:
            c, r = ack.claim, ack.result
            self.want("retry", r["copies"] == {"stored": 2, "local": 1}.get(r["status"], r["copies"]), r)
            if r["status"] == "pending":
                self.want("pending", "count" not in r and set(r["missing"]) <= set(c.parent_ids), r)
            elif c.finding:
                self.claim(c, r, ack.call)

    def answer(self, e: Json) -> None:
        self.want("sound", e["code"] != 500 and (e["code"] not in (429, 503) or e["retry"]), e)
        self.want("coverage", e["connected"] and e["synced"], "no headers:", e)
        self.want("horizon", e["code"] != 410 or self.policy or self.overtaken(e), e)

    def overtaken(self, e: Json) -> bool:
        """Tells whether a request predates its node's refill or reboot, and a contrary claim of its agent."""
        if e["op"] != "publish" or e["reply"].get("field") != "default_at":
            return False
        q = e["requests"][0]
        at, sides = micros(q["default_at"]), (STATEMENTS, ("retract",))
        opposite = next((other for own, other in (sides, sides[::-1]) if q["kind"] in own), ())
        rebooted = any(e["node"] in x["nodes"] and at / 1e6 < x["t"] < e["t1"] for x in self.events["reboot"])
        served = (r for r in self.events["read"] if r["node"] == e["node"] and r["code"] == 200)
        ready = max((r["t0"] for r in served if r["t1"] < at / 1e6), default=0)
        own = [c for c in self.history.families[e["families"][0]] if c.origin == e["agent"]]
        attempts = [c for c in own if c.request.get("default_at") == q["default_at"]]
        held = any(
            a.result["status"] == "stored" or not self.history.lost_disk(e["node"], a.call["t0"], e["t1"])
            for c in attempts
            for a in self.acks[c]
            if a.call["t1"] <= e["t0"]
        )
        if held or not (rebooted or self.history.lost_disk(e["node"], ready, e["t1"])):
            return False
        if q["kind"] == "resolve":  # after a refill it needs no contrary claim
            return self.history.lost_disk(e["node"], ready, e["t1"])
        return any(
            c.kind in opposite and c.own_time >= at and self.history.sent[c.id] < e["t1"]
            for c in own
            if c.finding in {attempt.finding for attempt in attempts} and not self.always_refused(c)
        )

    def always_refused(self, c: Claim) -> bool:
        """Tells whether each attempt of a claim got a 4xx, so that no node can have held it."""
        return all(
            400 <= result.get("error", {}).get("status", e["code"] or 0) < 500
            for e in self.events["publish"]
            if e["agent"] == c.origin
            for q, result in zip(e["requests"], results(e), strict=True)
            if q.items() <= c.request.items()
        )

    def count(self, c: Claim, count: int, when: float) -> None:
        origins = {r.origin for r in c.roots}
        revoked = withdrawals(self.records)[0] if when > self.revoking else set()
        self.want("claim count", len(origins - revoked) <= count <= len(origins), c.id, count, origins)

    def claim(self, c: Claim, reply: Json, call: Json) -> None:
        right = c.shown() | {"agent": c.origin, "parents": c.parent_ids, "finding": c.finding, "at": c.at}
        given = reply | {name: micros(reply.get(name)) for name in ("at", "observed_at")}
        wrong = {name: (given.get(name), value) for name, value in right.items() if given.get(name) != value}
        self.want("inherited", not wrong, call["node"], c.id, wrong)
        if "count" in reply:
            self.count(c, reply["count"], call["t1"])

    def may_have_expired(self, claim_id: str, call: Json) -> bool:
        return self.policy and clock(claim_id) / 1e6 < call["t1"] - AT_LEAST

    def stranded(self, c: Claim, e: Json) -> bool:
        """Tells whether a 410 is for a pending claim that waits only for parents which may have expired."""
        missing = e["reply"].get("missing", [])
        gone = all(i in c.parent_ids and self.may_have_expired(i, e) for i in missing)
        return e["reply"]["type"] == "urn:echomem:parent-expired" and bool(missing) and gone

    def owed(self, c: Claim, call: Json) -> bool:
        return any(self.history.owes(call, ack) for ack in self.acks[c])

    def left_out(self, e: Json) -> int:
        """Returns how many nodes `connected` may omit: the refilled, and one of the rebooted.

        It omits none for a fault from before the same node last covered the whole lab.
        """
        whole = f"{len(self.history.permanent)}/{len(self.history.permanent)}"
        earlier = (r for r in self.events["read"] if r["node"] == e["node"] and r["t1"] < e["t0"])
        settled = max((self.history.synced(r) for r in earlier if r.get("connected") == whole), default=0)
        refilled = {n for n in self.history.permanent if self.history.lost_disk(n, settled, e["t1"])}
        rebooted = {n for x in self.events["reboot"] if settled < x["t"] < e["t1"] for n in x["nodes"]}
        return len(refilled) + bool((rebooted & self.history.permanent) - refilled)

    def read(self, e: Json, name: str) -> None:
        connected, roster = map(int, e["connected"].split("/"))
        recent = self.history.synced(e) > e["t0"] - 5.01
        enough = connected >= 0.45 * roster or connected + self.left_out(e) >= 0.45 * roster
        self.want("coverage", enough and recent, "an old view:", e)
        if "findings" in e["path"]:
            self.finding(e, name)
        elif c := self.history.claims.get(name):
            if e["code"] == 200 and c.finding:
                self.claim(c, e["reply"], e)
            if not self.may_have_expired(name, e):
                self.want("horizon", e["code"] != 410 or self.stranded(c, e), e)
                self.want("coverage", e["code"] == 200 or not self.owed(c, e), "an owed claim:", e)

    def finding(self, e: Json, finding: str) -> None:
        """Looks for claims that give the answer, between those that it owed and those that had been sent."""
        history = self.history
        sent = [c for c in history.families[e["family"]] if history.sent[c.id] < e["t1"]]
        if len(sent) > 150 or any(self.may_have_expired(c.id, e) for c in sent):
            return
        must: set[Claim] = set()
        for c in reversed(sent):
            if c in must or self.owed(c, e):
                must.update(c.parents, [c])
        doubts = [c for c in sent if c not in must]
        records = [r for r in self.records if read_record(r)[1][4] in {c.origin for c in sent}]
        earlier = (x for x in reversed(self.events["look"]) if x["node"] == e["node"] and x["t"] < e["t0"])
        heeded = frozenset(next((x["records"][0] for x in earlier), []))
        records = [r for r in records if r not in heeded]
        if len(doubts) + len(records) > MOST_IN_DOUBT:
            return
        states = (some | must for some in subsets(doubts) if all(set(c.parents) <= some | must for c in some))
        right = (
            reckon(held, heeded | more).numbers.get(finding) for held in states for more in subsets(records)
        )
        self.want(
            "count", (numbers_of(e["reply"]) if e["code"] == 200 else None) in right, "no state gives", e
        )
