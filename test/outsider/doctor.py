"""Spoils a record in one way for each promise, to show that the checker can fail."""

from collections.abc import Callable
from pathlib import Path

from blocks import Json, clock, stamp
from check import check
from counting import Claim, Reckoning
from history import History, Look, load, reckon


def audited(h: History, name: str = "final") -> list[Look]:
    purpose = next(e["purpose"] for e in h.events["audit"] if e["name"] == name)
    return [look for look in h.looks() if look.event["purpose"] == purpose]


def lose(h: History, status: str, audit: str = "final", nodes: int | None = None) -> None:
    """Takes an acknowledged claim out of an audit."""
    looks = audited(h, audit)
    acks = (
        a
        for a in h.acks
        if not a.excused and not h.lost_disk(a.call["node"], a.call["t0"], h.events["audit"][0]["t"])
    )
    lost = next(a.claim.id for a in acks if a.result["status"] == status and a.claim.id in looks[0].ids)
    for look in looks[:nodes]:
        look.event["ids_changed"] = list(set(look.event["ids_changed"]) ^ {lost})


def lose_pending(h: History) -> None:
    lost = next(a.claim.id for a in h.acks if not a.excused and not a.claim.finding)
    for e in h.events["export"]:
        e["pending"] = [i for i in e["pending"] if i != lost]


def reply(h: History, kind: str) -> Json:
    return next(a.result for a in h.acks if a.claim.kind == kind and "count" in a.result)


def miscount(h: History, name: str, where: Callable[[Json], bool]) -> None:
    look = audited(h)[0]
    finding, numbers = next((f, n) for f, n in look.findings.items() if where(n))
    look.event["findings_changed"][finding] = numbers | {name: numbers[name] - 1}


def overdrop(h: History, pick: Callable[[Reckoning, Claim, Look], bool]) -> None:
    """Adds a last look, from which one more old claim has gone."""
    look = list(h.looks())[-1]
    held = ((reckon(claims, look.records), c) for claims in look.families.values() for c in claims)
    gone = next(c.id for right, c in held if clock(c.id) < look.horizon and pick(right, c, look))
    h.events["look"].append(look.event | {"purpose": "", "ids_changed": [gone], "findings_changed": {}})


def halve(h: History) -> None:
    look = list(h.looks())[-1]
    h.events["look"].append(look.event | {"purpose": "", "ids_changed": sorted(look.ids)[::2]})


def sole_word(right: Reckoning, c: Claim) -> bool:
    """Tells whether a claim stands, in a finding where each claim is a witness."""
    return c in right.standing and right.numbers[c.finding]["count"] == right.numbers[c.finding]["claims"]


def stream(h: History, path: str) -> Json:
    ended = h.events["audit"][0]["ended"]
    return next(
        e for e in reversed(h.events["stream"]) if path in e["path"] and e["events"] and e["t"] < ended
    )


def flip_last_event(h: History) -> None:
    event = stream(h, "joined")["events"][-1]
    event[2] = not event[2]


# For each promise: the scenario whose record is spoilt, and how.
DOCTORINGS: dict[str, tuple[str, Callable[[History], object]]] = {
    "stored": ("zones", lambda h: lose(h, "stored")),
    "local": ("power", lambda h: lose(h, "local")),
    "hash": ("power", lambda h: h.events["block"][-1].update(payload=h.events["block"][-2]["payload"])),
    "retry": ("clocks", lambda h: reply(h, "observe").update(status="stored", copies=1)),
    "ancestors": ("clocks", lambda h: h.events["export"][-1]["ids"].reverse()),
    "inherited": ("clocks", lambda h: reply(h, "relay").update(asserted_by="somebody")),
    "claim count": ("clocks", lambda h: reply(h, "observe").update(count=2)),
    "count": ("power", lambda h: miscount(h, "count", lambda n: n["count"] > 1)),
    "joined": ("power", lambda h: miscount(h, "joined_count", lambda n: n["joined_count"] > n["count"])),
    "curator": ("power", lambda h: miscount(h, "holds", lambda n: n["holds"] and n["nodes"] == 1)),
    "pending": ("total", lose_pending),
    "agreement": ("power", lambda h: h.events["waited"][-1].update(took=61)),
    "coverage": ("power", lambda h: lose(h, "stored", nodes=1)),
    "horizon": ("expiry", lambda h: (e := h.events["look"][-1])["statuses"][1].update(horizon=stamp(e["t"]))),
    "drop": (
        "expiry",
        lambda h: overdrop(h, lambda r, c, _: sole_word(r, c) and r.numbers[c.finding]["count"] > 1),
    ),
    "joined drop": (
        "expiry",
        lambda h: overdrop(
            h, lambda r, c, _: len(r.members[c.finding]) < 2 < r.numbers[c.finding]["joined_count"]
        ),
    ),
    "total": (
        "total",
        lambda h: overdrop(h, lambda _, c, look: c.kind == "retract" and clock(c.id) < look.far_horizon),
    ),
    "far horizon": ("total", halve),
    "backup": ("backups", lambda h: lose(h, "stored", "restored")),
    "feed": ("backups", lambda h: (e := stream(h, "feed"))["events"].append(e["events"][-1])),
    "watch": ("backups", flip_last_event),
    "sound": ("backups", lambda h: h.events["end"][0]["deaths"].update(n0000=[2])),
}


def doctored_breaches(promise: str, folder: Path) -> int:
    scenario, spoil = DOCTORINGS[promise]
    history = History(load(folder / scenario / "record.jsonl"))
    spoil(history)
    return len(check(history.events).breaches[promise])
