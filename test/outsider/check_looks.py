"""Holds what nodes listed, during the faults and after them, against the promises."""

from collections import defaultdict

from blocks import clock
from check_drops import check_drops
from counting import Reckoning
from history import Ack, History, Look, reckon
from scenarios import AT_LEAST, KEPT_CLAIMS, KEPT_IN_ALL
from verdicts import Verdicts

JOINED = ("holds", "joined_count", "joined_open_count")


class Looks:
    def __init__(self, history: History, verdicts: Verdicts) -> None:
        self.history, self.verdicts, self.want = history, verdicts, verdicts.want
        self.acks: dict[str, list[Ack]] = defaultdict(list)
        for ack in history.acks:
            if ack.result["status"] != "pending":
                self.acks[ack.claim.id].append(ack)
        self.clocks = sorted(map(clock, history.shown))

    def check(self) -> dict[str, list[Look]]:
        """Returns the looks of each audit, by its name."""
        names = {e["purpose"]: e["name"] for e in self.history.events["audit"]}
        audits: dict[str, list[Look]] = defaultdict(list)
        last: dict[str, Look] = {}
        for look in self.history.looks():
            e = look.event
            if e["purpose"] in names:
                audits[names[e["purpose"]]].append(look)
            self.horizon(look)
            if not e["purpose"].startswith("restored"):
                self.coverage(look)
            if look.still and look.ids <= self.history.claims.keys():
                self.counts(look)
                old = last.get(e["node"])
                if old and not self.history.lost_disk(e["node"], old.event["t0"], e["t"]):
                    check_drops(old, look, self.verdicts)
                last[e["node"]] = look
        return audits

    def horizon(self, look: Look) -> None:
        e = look.event
        latest = (
            min((e["t"] - AT_LEAST) * 1e6, self.clocks[-KEPT_CLAIMS:][0])
            if self.history.scenario.policy
            else 0
        )
        self.want("horizon", look.far_horizon <= look.horizon <= latest, e["node"], e["t"], look.horizon)
        if look.far_horizon and look.still and "stale=true" not in e["path"]:
            enough = len(look.ids) >= 0.8 * KEPT_IN_ALL
            self.want("far horizon", enough, e["node"], e["t"], e["purpose"], "keeps", len(look.ids))

    def coverage(self, look: Look) -> None:
        history, e = self.history, look.event
        uncovered, owed = set(), []
        for claim_id in self.acks.keys() - look.ids:
            if clock(claim_id) < look.horizon:
                continue
            for ack in self.acks[claim_id]:
                node = ack.call["node"]
                if history.owes(e, ack):
                    owed.append((claim_id, node, ack.call["t1"], ack.result["status"]))
                if ack.call["t1"] < history.synced(e) and not history.lost_disk(node, ack.call["t0"], e["t"]):
                    uncovered.add(node)
        where = e["node"], e["t0"], e["path"], e["connected"], e["synced"]
        self.want("coverage", not owed, *where, "lacks", len(owed), owed[:3])
        covered = len(history.permanent - uncovered)
        self.want(
            "coverage", covered >= int(e["connected"].split("/")[0]), *where, "lacks claims of", uncovered
        )

    def counts(self, look: Look) -> None:
        e = look.event
        where = e["node"], e["t0"], e["path"]
        unexpected, listed = set(look.findings), set(e["joined"])
        for family in look.moving:
            unexpected -= {c.finding for c in self.history.families[family]}
        for family, held in look.families.items():
            if family in look.moving or not held:
                continue
            right = reckon(held, look.records)
            self.want("ancestors", not right.orphans, *where, "lacks parents of", right.orphans)
            unexpected -= right.numbers.keys()
            for group in right.groups:
                self.group(look, right, group, (*where, "family", family))
                paged = [f for f in group[:1] if right.stands_at(f, "joined_count", 2)]
                self.want(
                    "joined",
                    [f for f in group if f in listed] == paged,
                    *where,
                    "lists wrongly",
                    family,
                    group,
                )
        self.want("count", not unexpected and not e["repeats"], *where, "lists too much:", unexpected)

    def group(self, look: Look, right: Reckoning, group: list[str], where: tuple[object, ...]) -> None:
        for f in group:
            numbers, given = right.numbers[f], look.findings.get(f, {})
            wrong = (
                {}
                if given == numbers
                else {k: (given.get(k), v) for k, v in numbers.items() if given.get(k) != v}
            )
            self.want("count", not wrong or wrong.keys() <= set(JOINED), where, f, "given and right:", wrong)
            if wrong or len(group) > 1:
                self.want("joined", wrong.keys().isdisjoint(JOINED), where, f, "given and right:", wrong)
            if numbers["holds"] and numbers["nodes"] == 1:
                self.want("curator", given.get("holds"), where, f)
