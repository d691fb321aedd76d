"""Holds the quiet lab, after the faults and after a restore, against the promises."""

from blocks import Json, clock
from history import Ack, History, Look, reckon
from verdicts import Verdicts


class Audits:
    def __init__(self, history: History, verdicts: Verdicts) -> None:
        self.history, self.events, self.want = history, history.events, verdicts.want

    def check(self, audits: dict[str, list[Look]]) -> None:
        for e in self.events["waited"]:
            self.want("agreement", e["took"] < 60, e)
        for e in self.events["unsettled"]:
            self.want("agreement", False, "the digests did not stay equal:", e)
        self.soundness()
        for looks in audits.values():
            self.agreement(looks)
        if "final" in audits:
            self.survival(audits["final"][0])
            for look in audits["final"]:
                self.streams(look)
        if "restored" in audits:
            self.restore(audits["restored"][0], audits["final"][0])

    def soundness(self) -> None:
        for node, deaths in self.events["end"][0]["deaths"].items():
            self.want("sound", not deaths, node, "exited with", deaths)
        damaged = {node for e in self.events["loss"] if e["how"] == "damage" for node in e["nodes"]}
        for e in self.events["command"]:
            if e["args"][0] == "verify" and e["node"] not in damaged:  # the sweep may not have come by yet
                self.want("sound", e["code"] == 0, e)

    def exports(self, look: Look) -> list[Json]:
        return [e for e in self.events["export"] if e["purpose"] == look.event["purpose"]]

    def agreement(self, looks: list[Look]) -> None:
        for look, export in zip(looks, self.exports(looks[0]), strict=True):
            node = look.event["node"]
            self.want("agreement", look.ids == looks[0].ids, node, "differs by", look.ids ^ looks[0].ids)
            self.want("agreement", look.findings == looks[0].findings, node, "has other counts")
            self.want("agreement", look.still and not look.moving, node, "changed under one digest")
            self.want("ancestors", sorted(export["ids"]) == sorted(look.ids), node, "exports other claims")
            self.parents_first(export["ids"], node, "export")

    def parents_first(self, ids: list[str], *where: str) -> None:
        places = {claim_id: place for place, claim_id in reversed(list(enumerate(ids)))}
        claims = (self.history.claims[i] for i in places if i in self.history.claims)
        early = [c.id for c in claims if any(places.get(p, -1) > places[c.id] for p in c.parent_ids)]
        self.want("ancestors", not early, *where, "has these before a parent:", early[:3])

    def kept(self, ack: Ack, look: Look) -> bool:
        return ack.claim.id in look.ids or (
            clock(ack.claim.id) < look.horizon and ack.claim.kind != "retract"
        )

    def survival(self, look: Look) -> None:
        waiting = {claim_id for e in self.exports(look) for claim_id in e["pending"]}
        for ack in self.history.acks:
            c, status = ack.claim, ack.result["status"]
            where = (
                c.id,
                c.kind,
                "from",
                ack.call["node"],
                "at",
                ack.call["t1"],
                "copies",
                ack.result["copies"],
            )
            if ack.excused:
                continue
            if status != "pending":
                self.want(status, self.kept(ack, look), "lost", *where)
            elif c.id in waiting:
                self.want("pending", not look.ids.issuperset(c.parent_ids), "waits for nothing:", *where)
            else:
                self.want("pending", c.finding and self.kept(ack, look), "lost", *where)

    def restore(self, look: Look, final: Look) -> None:
        for e in self.events["empty read"]:
            self.want("backup", e["code"] in (0, 503), "an empty lab answered:", e)
        emptied = self.events["emptied"][0]["t"]
        commands = self.events["command"]
        for e in commands:
            if e["args"][-1] in ("--check", "--json"):
                self.want("backup", e["code"] == 0, e)
        made = [e for e in commands if e["args"][0] == "backup" and len(e["args"]) == 2 and e["code"] == 0]
        last = {e["node"]: e["t0"] for e in made if e["t"] < emptied}
        for ack in self.history.acks:
            node, c = ack.call["node"], ack.claim
            saved = (
                ack.result["status"] != "pending" and c.id in final.ids and ack.call["t1"] < last.get(node, 0)
            )
            if saved and not self.history.lost_disk(node, ack.call["t0"], emptied):
                self.want("backup", self.kept(ack, look), "not restored:", c.id, c.kind, node, ack.call["t1"])
        for e in self.events["look"]:
            if e["t"] < last.get(e["node"], 0):
                self.want("backup", set(e["records"][1]) <= look.records <= final.records, "other records")

    def streams(self, look: Look) -> None:
        """Checks each stream since it last started afresh."""
        node, ended = look.event["node"], self.events["audit"][0]["ended"]
        streams: dict[str, tuple[float, list[tuple[str, int, bool]]]] = {}
        for e in self.events["stream"]:
            if e["node"] == node and e["t"] < ended:
                if e["events"] is None:
                    streams[e["path"]] = e["t"], []
                streams[e["path"]][1].extend(e["events"] or [])
        for path, (opened, events) in streams.items():
            if path == "/v1/feed":
                self.feed(look, opened, [claim_id for claim_id, _, _ in events])
            else:
                self.watch(look, path, {f: fell for f, _, fell in events})

    def feed(self, look: Look, opened: float, ids: list[str]) -> None:
        node = look.event["node"]
        missed = [i for i in look.ids.difference(ids) if self.history.sent.get(i, 0) > opened]
        self.want("feed", not missed, node, "missed", len(missed), missed[:3])
        young = [i for i in ids if clock(i) >= look.horizon]  # an expired claim may come back
        self.want("feed", len(young) == len(set(young)), node, "repeats a claim")
        self.parents_first(young, node, "feed")

    def watch(self, look: Look, path: str, fallen: dict[str, bool]) -> None:
        number = "joined_" * ("joined" in path) + "open_" * ("open" in path) + "count"
        least = int(path.split("min_count=")[1][0])
        right = set()
        for held in look.families.values():
            reckoning = reckon(held, look.records)
            for group in reckoning.groups:
                right |= {
                    f
                    for f in group[: 1 if "joined" in path else None]
                    if reckoning.stands_at(f, number, least)
                }
        told = {f for f, fell in fallen.items() if not fell}
        self.want(
            "watch", told == right, look.event["node"], path, "left out", right - told, "kept", told - right
        )
