"""The promises that are checked, with their numbers in journal/measurements/promises-at-level-3.md."""

from collections import Counter, defaultdict
from collections.abc import Iterable

PROMISES = {
    "stored": "B1 S1 S2 N1 N3: a 201 survives crashes, power cuts, and the loss of a disk or a zone",
    "local": "S3 N3: a 202 local survives all but the loss of its disk",
    "hash": "B2 B16 S9-S11 S16 N5: every claim shown was sent, and its id is the hash of its content",
    "retry": "S5 S7: a retry names the same claim, and copies fits the status",
    "ancestors": "B3 A1 E8 H17: no list, export or feed has a claim before its parents",
    "inherited": "B4 B6 B12 A5-A7: a claim keeps its parents, and a relay its source's fields",
    "claim count": "B5 C8: a claim's count is the origins beneath it",
    "count": "B11 C1-C5 C9-C15 C18 N11 O20 O21: a finding's numbers are exact",
    "joined": "N8-N10: links hold, and joined numbers are exact",
    "curator": "N8: a link holds on a curator's word alone",
    "pending": "B6 S4 A8 A9 E13: a pending claim waits until it is accepted",
    "agreement": "B7 G1 G2 G17 E14: within 60 s of a heal, all nodes hold and count the same",
    "coverage": "G4-G11: an answer has all that it says it covers, and covers 45%",
    "horizon": "E1 E2 E7 E9: nothing young expires or gets 410",
    "drop": "E4 E5: a drop changes no kept finding's count, and keeps what the policy says",
    "joined drop": "N10: a drop keeps joined counts, and the links that hold",
    "total": "N6: a total keeps its witnesses, raises no count and restores nothing",
    "far horizon": "N6: a total keeps about that many claims, here at least four fifths of it",
    "backup": "G10 O28 N12 N13: an emptied lab refuses reads, and a restore brings back all",
    "feed": "F1 F7: a feed has no gap or repeat",
    "watch": "F2 F3 N9: a watch ends with just the findings that stand",
    "sound": "S8 H11 O30: no node dies or answers 500, and its store passes verify",
}


class Verdicts:
    """How often each promise was checked, and its breaches."""

    def __init__(self) -> None:
        self.checks: Counter[str] = Counter()
        self.breaches: dict[str, list[str]] = defaultdict(list)

    def want(self, promise: str, kept: object, *evidence: object) -> None:
        self.checks[promise] += 1
        if not kept:
            self.breaches[promise].append(" ".join(map(str, evidence))[:900])

    def add_best(self, readings: Iterable["Verdicts"]) -> None:
        """Adds the first reading of some events that has no breach, or else the last."""
        for reading in readings:
            if not reading.breaches:
                break
        self.checks.update(reading.checks)
        for promise, breaches in reading.breaches.items():
            self.breaches[promise] += breaches
