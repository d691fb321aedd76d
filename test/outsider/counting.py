"""The counting rules, from docs/reference/counting.md and docs/concepts.md alone."""

from collections import defaultdict
from dataclasses import dataclass
from functools import lru_cache

from blocks import (
    REVOCATION,
    STATEMENTS,
    UNLISTED,
    VOID,
    Json,
    Signer,
    clock,
    finding_id,
    micros,
    read_record,
)


class Claim:
    """What a request became. All but its own fields are set by `link`."""

    def __init__(self, claim_id: str, request: Json, signer: Signer, after: int, family: int) -> None:
        self.id, self.request, self.signer, self.family = claim_id, request, signer, family
        self.kind: str = request["kind"]
        self.origin = signer.name
        self.at = micros(request.get("at") or request["default_at"])
        self.own_time = after + 1 if after else self.at
        # A time is twice a date, and one more if it is that of code.
        self.code_time = 2 * micros(request["built_at"]) + 1 if "built_at" in request else 2 * self.at
        self.listing = UNLISTED  # of a resolve
        self.run: str = request.get("run", "")
        self.key: str = request.get("key", "")
        self.parent_ids: list[str] = sorted(set(request.get("parents", [])))
        self.parents: list[Claim] = []
        self.roots: frozenset[Claim] = frozenset()
        self.finding = ""  # stays empty if an ancestor was never sent
        self.statement = self

    def link(self, parents: list["Claim"]) -> None:
        self.parents = parents
        self.roots = frozenset(r for p in parents for r in p.roots) if parents else frozenset([self])
        self.statement = self if self.kind in STATEMENTS else parents[0].statement
        self.finding = finding_id(self.statement.request)

    def shown(self) -> Json:
        """Returns the fields that no relay may alter, less what was dropped."""
        q = self.request
        if self.kind != "relay":
            said = self.statement.request
            return {
                "subject": q.get("subject") or min(said["subject"], said.get("same_as", said["subject"])),
                "verdict": said.get("verdict", ""),
                **{name: q.get(name) for name in ("confidence", "run", "method")},
                "body": q.get("body", ""),
                "evidence": q.get("evidence", []),
                "source": self.id,
                "asserted_by": self.origin,
                "observed_at": self.at,
                "derived_from": self.parent_ids,
            }
        empty: Json = {"confidence": None, "body": "", "evidence": []}
        fields = self.parents[0].shown() | {part: empty[part] for part in q.get("drop", [])}
        return fields | {"confidence": q.get("confidence", fields["confidence"])}


@lru_cache(maxsize=4096)
def withdrawals(records: frozenset[str]) -> tuple[set[str], list[tuple[str, int, int]]]:
    """Returns the revoked origins and the voided spans. No name is enrolled twice in these labs."""
    fields = [read_record(r)[1] for r in records]
    voids = [(f[4], f.get(12, 0), f.get(13, 0)) for f in fields if f[2] == VOID]
    return {f[4] for f in fields if f[2] == REVOCATION}, voids


def is_listed(c: Claim, resolves: list[Claim]) -> bool:
    """Tells whether a claim's own `at` is listed for it."""
    naming = [r for r in resolves if r.listing.names(c.id)]
    if any(r.parent_ids == [c.id] and r.listing.names_from() == clock(c.id) for r in naming):
        return True  # as a resolve that was published pending names its parent
    return any(r.listing.lists(c.origin, c.at) for r in resolves if naming or c.at < r.listing.names_from())


@dataclass
class Date:
    """When a run was first claimed, and the time that its first live claim gives it, or 0."""

    known: int
    given: int = 0

    def time(self) -> int:
        return min(self.known, self.given)


class Reckoning:
    """What a node must answer if it holds just these claims and records."""

    def __init__(self, claims: frozenset[Claim], records: frozenset[str]) -> None:
        self.revoked, self.voids = withdrawals(records)
        self.orphans = [c.id for c in claims if not claims.issuperset(c.parents)]
        self.members: dict[str, list[Claim]] = defaultdict(list)  # oldest first
        for c in sorted(claims, key=lambda c: c.id):
            self.members[c.finding].append(c)
        self.withdrawn: set[Claim] = set()
        for members in self.members.values():
            self._withdraw(members)
        self.dates: dict[Claim, Date] = {}  # of each observation with a run, in its own finding
        self.grounds: dict[Claim, frozenset[Claim]] = {}  # the sound roots of each sound statement
        for members in self.members.values():
            self._judge_roots(members)
        for c in sorted(claims, key=lambda c: c.id):
            if c.kind == "derive" and c not in self.withdrawn:
                self._ground(c)
        self.standing: set[Claim] = set()
        self.numbers = {finding: self._numbers(members) for finding, members in self.members.items()}
        self.groups = self._groups()
        for group in self.groups:
            together = sorted((c for f in group for c in self.members[f]), key=lambda c: c.id)
            standing, still_open = self._judge(together)
            for f in group:
                self.numbers[f]["joined_count"] = len({c.origin for c in standing})
                self.numbers[f]["joined_open_count"] = still_open

    def said(self, finding: str) -> Json:
        return self.members[finding][0].statement.request

    def stands_at(self, finding: str, number: str, least: int) -> bool:
        """Tells whether a list or a watch with this threshold has the finding. They leave links out."""
        return self.numbers[finding][number] >= least and "same_as" not in self.said(finding)

    def _is_void(self, c: Claim) -> bool:
        return c.origin in self.revoked or any(o == c.origin and a <= c.at <= b for o, a, b in self.voids)

    def _withdraw(self, members: list[Claim]) -> None:
        gone = self.withdrawn
        for c in members:
            if self._is_void(c):
                gone.add(c)
        until: dict[str, int] = defaultdict(int)
        for r in members:
            if r.kind == "retract" and r not in gone:
                parent = r.parents[0]
                if parent.origin == r.origin and parent.kind in (*STATEMENTS, "resolve"):
                    gone.add(parent)
                    if parent.kind != "resolve":
                        until[r.origin] = max(until[r.origin], r.own_time)
        spent: set[tuple[str, str]] = set()
        for c in members:
            if c.kind in STATEMENTS and (c in gone or c.own_time < until[c.origin]):
                gone.add(c)
                spent |= {(c.origin, c.key), (c.origin, c.run)}
            elif c.key and (c.origin, c.key) in spent:  # only a retracted or voided claim spends names
                gone.add(c)

    def _judge_roots(self, members: list[Claim]) -> None:
        owners: dict[str, str] = {}
        dates: dict[str, Date] = {}
        for c in members:
            if c.kind != "observe" or self._is_void(c):
                continue
            if c.run:
                self.dates[c] = dates.setdefault(c.run, Date(max(2 * c.at, c.code_time)))
            if c in self.withdrawn:
                continue
            if c.run:
                dates[c.run].given = dates[c.run].given or c.code_time
            if not c.run or owners.setdefault(c.run, c.origin) == c.origin:
                self.grounds[c] = c.roots

    def _ground(self, c: Claim) -> None:
        sound = [p.statement for p in c.parents if p.statement in self.grounds]
        if {p.finding for p in sound} == {p.finding for p in c.parents}:
            self.grounds[c] = frozenset(r for p in sound for r in self.grounds[p])

    def _date(self, c: Claim, dates: dict[str, Date]) -> None:
        """Notes the runs that a claim is the first to have, or the first to use."""
        for r in sorted((r for r in c.roots if r in self.dates), key=lambda r: self.dates[r].known):
            dates.setdefault(r.run, Date(self.dates[r].known))
        for r in sorted((r for r in self.grounds.get(c, ()) if r.run), key=lambda r: self.dates[r].time()):
            dates[r.run].given = dates[r.run].given or self.dates[r].time()

    def _live(self, c: Claim) -> frozenset[Claim]:
        """Returns the roots on which a claim may stand. An observation need not be sound for that."""
        return (
            c.roots if c.kind == "observe" and c not in self.withdrawn else self.grounds.get(c, frozenset())
        )

    def _judge(self, members: list[Claim]) -> tuple[list[Claim], int]:
        """Returns the standing claims and the open count."""
        users: dict[str, set[str]] = defaultdict(set)
        dates: dict[str, Date] = {}
        standing = []
        for c in members:
            if c.kind not in STATEMENTS or self._is_void(c) or any(r.origin != c.origin for r in c.roots):
                continue
            self._date(c, dates)
            live = self._live(c)
            if live and {r.finding for r in live if users[r.run] <= {c.origin}} == {r.finding for r in live}:
                standing.append(c)
                for r in live:
                    if r.run:
                        users[r.run].add(c.origin)
        resolves = [c for c in members if c.kind == "resolve" and c not in self.withdrawn]
        return standing, len({c.origin for c in standing if self._is_open(c, dates, resolves)})

    def _is_open(self, c: Claim, dates: dict[str, Date], resolves: list[Claim]) -> bool:
        plain = {r.code_time for r in self._live(c) if not r.run}
        times = plain | {dates[r.run].time() for r in self._live(c) if r.run}
        itself = is_listed(c, resolves)
        if len(plain) > 1 and not all(t % 2 for t in plain):
            times -= plain - {max(plain)}
            if not itself:
                return True

        def is_closed(date: int, of_code: int) -> bool:
            if of_code:
                return any(date < r.at for r in resolves if "default_at" not in r.request)
            of_a_root = date != c.at and any(r.listing.lists(c.origin, date) for r in resolves)
            return itself or of_a_root

        return not all(is_closed(*divmod(t, 2)) for t in times)

    def _numbers(self, members: list[Claim]) -> Json:
        standing, still_open = self._judge(members)
        self.standing.update(standing)
        methods = {c.origin: c.request["method"] for c in reversed(standing) if "method" in c.request}
        heeded = (c for c in members if c.kind in STATEMENTS and c.origin not in self.revoked)
        numbers: Json = {
            "count": len({c.origin for c in standing}),
            "open_count": still_open,
            "nodes": len({c.signer.node for c in standing}),
            "methods": len(set(methods.values())),
            "cited": len({r.origin for c in heeded for r in c.roots} - self.revoked),
            "claims": len(members),
            "relays": sum(c.kind == "relay" for c in members),
        }
        vouched = numbers["nodes"] > 1 or any(c.signer.curator for c in standing)
        return numbers | {"holds": "same_as" in members[0].statement.request and vouched}

    def _groups(self) -> list[list[str]]:
        """Returns the sets of findings that are counted as one, each oldest first."""
        joined: dict[str, frozenset[str]] = {}
        for finding in self.members:
            if self.numbers[finding]["holds"]:
                pair = self.said(finding)["subject"], self.said(finding)["same_as"]
                subjects = frozenset(s for end in pair for s in joined.get(end, [end]))
                joined |= dict.fromkeys(subjects, subjects)
        groups: dict[object, list[str]] = defaultdict(list)
        for finding in sorted(self.members, key=lambda f: (clock(self.members[f][0].id), f)):
            q = self.said(finding)
            if "same_as" in q or q["subject"] not in joined:
                groups[finding].append(finding)
            else:
                groups[joined[q["subject"]], q.get("verdict") or q["body"]].append(finding)
        return list(groups.values())


NUMBERS = (
    *("count", "open_count", "nodes", "methods", "cited", "claims", "relays"),
    *("holds", "joined_count", "joined_open_count"),
)


def numbers_of(finding: Json) -> Json:
    """Picks from a node's answer the numbers that a Reckoning has."""
    return {name: finding.get(name, False) for name in NUMBERS}
