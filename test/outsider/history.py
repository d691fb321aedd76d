"""A record, read back: the claims that were sent, and what each node said that it held."""

import base64
import json
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import lru_cache
from itertools import combinations
from pathlib import Path
from typing import TypeVar

from blocks import UNLISTED, Json, Listing, Signer, clock, decode, id_of, micros, stamp
from counting import Claim, Reckoning
from scenarios import SCENARIOS

T = TypeVar("T")
Events = dict[str, list[Json]]  # by op


def load(path: Path) -> Events:
    events: Events = defaultdict(list)
    with path.open() as file:
        for event in map(json.loads, file):
            events[event["op"]].append(event)
    return events


def subsets(items: list[T]) -> Iterator[frozenset[T]]:
    return (frozenset(some) for size in range(len(items), -1, -1) for some in combinations(items, size))


def results(publish: Json) -> list[Json]:
    """Returns the answer to each request of a publish, which is empty if there was none."""
    if publish["code"] not in (200, 201, 202):
        return [{} for _ in publish["requests"]]
    return list(publish["reply"].get("results", [publish["reply"]]))


@lru_cache(maxsize=30000)
def reckon(claims: frozenset[Claim], records: frozenset[str]) -> Reckoning:
    return Reckoning(claims, records)


@dataclass
class Ack:
    """A 201 or a 202."""

    claim: Claim
    call: Json
    result: Json
    excused: bool  # all the disks that it was promised may have been lost


@dataclass
class Look:
    """What a node held and counted at one time."""

    event: Json
    ids: set[str]
    findings: Json
    families: dict[int, frozenset[Claim]]
    moving: set[int]  # the families that changed during the look
    records: frozenset[str]
    still: bool  # no drop or record came during the look
    horizon: int
    far_horizon: int


class History:
    def __init__(self, events: Events) -> None:
        self.events = events
        lab = events["lab"][0]
        self.scenario = SCENARIOS[lab["scenario"]]
        self.wrong_clocks = self.scenario.wrong_clocks
        self.permanent = set(lab["permanent"])
        self.signers = {s.name: s for s in map(Signer, lab["enrolments"])}
        self.claims: dict[str, Claim] = {}
        self.sent: dict[str, float] = {}
        self.acks: list[Ack] = []
        self.shown = {i for e in events["look"] for i in e["ids_changed"] + e["ids_changed_meanwhile"]}
        for e in events["stream"]:
            if e["path"] == "/v1/feed":
                self.shown.update(event[0] for event in e["events"] or [])
        self._rebuild()
        self.shown.update(a.claim.id for a in self.acks if a.result["status"] != "pending")
        self.families: dict[int, list[Claim]] = defaultdict(list)
        for _, c in sorted(self.claims.items()):
            if all(p in self.claims and self.claims[p].finding for p in c.parent_ids):
                c.link([self.claims[p] for p in c.parent_ids])
                self.families[c.family].append(c)

    def _rebuild(self) -> None:
        """Makes claims of the requests. A node chooses `after` and a listing, and may move a default time."""
        chosen: dict[tuple[bytes, int], set[tuple[int, int, Listing]]] = defaultdict(set)
        for block in self.events["block"]:
            items = decode(base64.b64decode(block["payload"]))[0]
            chosen[items[3], items[4] % 10**6].add((items[4], sum(items[15:16]), Listing(*items[25:27])))
        exported = {block["id"] for block in self.events["block"]}
        for e in self.events["publish"]:
            signer = self.signers[e["agent"]]
            for q, family, result in zip(e["requests"], e["families"], results(e), strict=True):
                given = micros(q.get("at") or q["default_at"])
                tried = chosen[signer.id, given % 10**6] | {(given, 0, UNLISTED)}
                if "id" in result and result["id"] != id_of(q, signer):
                    tried |= {
                        (micros(result["at"]), after, UNLISTED) for after in (0, clock(result["id"]) - 1)
                    }
                movable = self.wrong_clocks and "at" not in q
                # Only its block tells a resolve's id. One whose block no node gave is in no look either.
                unread = q["kind"] == "resolve" and "id" in result and result["id"] not in exported
                for at, after, listing in {(micros(result["at"]), 0, UNLISTED)} if unread else tried:
                    if at != given and not (movable and (at - given) % 10**6 == 0):
                        continue
                    dated = q if at == given else q | {"at": stamp(at / 1e6)}
                    claim_id = result["id"] if unread else id_of(dated, signer, after, listing)
                    c = self.claims.setdefault(claim_id, Claim(claim_id, dated, signer, after, family))
                    c.listing = listing
                    self.sent[c.id] = min(e["t0"], self.sent.get(c.id, e["t0"]))
                    if result.get("id") == c.id:
                        self.acks.append(Ack(c, e, result, self._excused(e, result)))

    def _excused(self, call: Json, result: Json) -> bool:
        if result["status"] == "stored":
            return False
        losses = [x for x in self.events["loss"] if x["t"] > call["t0"] and self.permanent & set(x["nodes"])]
        own = [x for x in losses if call["node"] in x["nodes"] or call["node"] not in self.permanent]
        if result["status"] == "pending":
            return bool(own) and len(losses) >= result["copies"]
        return any(
            not any(call["t1"] + 5 < w["whole_at"] < x["t0"] for w in self.events["waited"]) for x in own
        )

    def lost_disk(self, node: str, since: float, until: float) -> bool:
        if any(since < x["t"] < until for x in self.events["emptied"]):
            return True
        return any(node in x["nodes"] and x["t"] > since and x["t0"] < until for x in self.events["loss"])

    def synced(self, call: Json) -> float:
        """Returns the time before which an answer has all that its connected nodes acknowledged."""
        if call["synced"] == "never":
            return 0
        return float(call["t0"] - 5) if self.wrong_clocks else micros(call["synced"]) / 1e6

    def owes(self, call: Json, ack: Ack) -> bool:
        """Tells whether an answer must reflect a claim, expiry aside."""
        if ack.result["status"] == "pending" or ack.call["t1"] > call["t0"]:
            return False
        if ack.call["node"] == call["node"] and not self.lost_disk(call["node"], ack.call["t0"], call["t1"]):
            return True
        connected, roster = call["connected"].split("/")
        return connected == roster and ack.call["t1"] < self.synced(call) and not ack.excused

    def by_family(self, ids: Iterable[str]) -> dict[int, set[Claim]]:
        families: dict[int, set[Claim]] = defaultdict(set)
        for c in (self.claims[i] for i in ids if i in self.claims):
            if c.finding:
                families[c.family].add(c)
        return families

    def looks(self) -> Iterator[Look]:
        last: dict[str, Look] = {}
        for e in self.events["look"]:
            old, (before, after) = last.get(e["node"]), e["statuses"]
            families = dict(old.families) if old else {}
            for family, changed in self.by_family(e["ids_changed"]).items():
                families[family] = families.get(family, frozenset()) ^ changed
            findings = (old.findings if old else {}) | e["findings_changed"]
            last[e["node"]] = Look(
                event=e,
                ids=(old.ids if old else set()) ^ set(e["ids_changed"]),
                findings={f: numbers for f, numbers in findings.items() if numbers},
                families=families,
                moving=set(self.by_family(e["ids_changed_meanwhile"])),
                records=frozenset(e["records"][0]),
                still=e["records"][0] == e["records"][1] and before["expired"] == after["expired"],
                horizon=micros(after["horizon"]),
                far_horizon=micros(after.get("far_horizon")),
            )
            yield last[e["node"]]
