"""Holds what a node dropped between two looks against "What expiry keeps" in docs/reference/counting.md."""

from blocks import clock
from counting import Claim
from history import Look, reckon, subsets
from scenarios import KEEP_COUNT, WITNESSES
from verdicts import Verdicts


def check_drops(old: Look, new: Look, verdicts: Verdicts) -> None:
    """Judges each family that lost claims and gained none."""
    for family, before in old.families.items():
        after = new.families.get(family, frozenset())
        if after is before or family in old.moving or family in new.moving or not after < before:
            continue
        if all(clock(c.id) < new.horizon for c in before - after):
            # A record that came between the looks may have come before the drop, or after it.
            views = (old.records | more for more in subsets(list(new.records - old.records)))
            verdicts.add_best(check_drop(before, after, records, new) for records in views)


def check_drop(
    before: frozenset[Claim], after: frozenset[Claim], records: frozenset[str], look: Look
) -> Verdicts:
    was, now, verdicts = reckon(before, records), reckon(after, records), Verdicts()
    far = any(clock(c.id) < look.far_horizon for c in before - after)
    plain = "total" if far else "drop"

    def want(promise: str, kept: bool, what: str, finding: str) -> None:
        where = look.event["node"], look.event["t0"], "family", next(iter(before)).family, finding
        verdicts.want(promise, kept, what, *where, was.numbers[finding], now.numbers.get(finding))

    for c in before:
        want(plain, c in after or c.kind != "retract", "a retraction went", c.finding)
        if c in after and c in was.withdrawn:
            want(plain, c not in now.standing, "a withdrawn claim stands", c.finding)
    subjects = {now.said(f)["subject"] for f in now.members if "same_as" not in now.said(f)}
    for group in was.groups:
        joined = "joined drop" if len(group) > 1 else plain
        reported = any(clock(c.id) >= look.far_horizon for f in group for c in now.members.get(f, []))
        for f in group:
            old, new = was.numbers[f], now.numbers.get(f)
            if old["holds"] and subjects & {was.said(f)["subject"], was.said(f)["same_as"]}:
                want("joined drop", bool(new and new["holds"]), "a link went before its subject", f)
            if not new:
                want(joined, far or old["joined_count"] < KEEP_COUNT > old["count"], "a finding went", f)
                continue
            want(plain, new["count"] <= old["count"], "a count rose", f)
            want(plain, new["open_count"] <= old["open_count"], "an open count rose", f)
            want(joined, new["joined_count"] <= old["joined_count"], "a joined count rose", f)
            want(joined, new["joined_open_count"] <= old["joined_open_count"], "a joined open count rose", f)
            if not far:
                want(plain, new["count"] == old["count"], "a count fell", f)
                want(plain, new["open_count"] == old["open_count"], "an open count fell", f)
                if old["joined_count"] >= KEEP_COUNT:
                    want(joined, new["joined_count"] == old["joined_count"], "a joined count fell", f)
            elif reported and old["joined_count"] >= KEEP_COUNT:
                enough = new["joined_count"] >= min(old["joined_count"], WITNESSES)
                want(joined, enough, "too few witnesses stayed", f)
    return verdicts
