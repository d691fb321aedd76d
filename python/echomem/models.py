"""What is sent to a node and what comes back. docs/reference/fields.md defines each field."""

import functools
import types
import typing
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, is_dataclass
from datetime import UTC, datetime
from enum import StrEnum
from typing import Any, Literal, TypeVar

T = TypeVar("T")
Kind = Literal["observe", "relay", "derive", "retract", "resolve"]
Withdrawal = Literal["retraction", "void", "roots"]
Reason = Literal["retracted", "voided", "revoked", "copied", "borrowed", "too_many_runs", "roots_withdrawn"]
Relation = Literal["echo", "same_origin", "independent", "overlapping"]


class Status(StrEnum):
    """What a node promises about a claim."""

    STORED = "stored"
    """Published: it and its ancestors are flushed on two nodes."""
    LOCAL = "local"
    """Published: it is flushed on this node, and no peer has confirmed it."""
    PENDING = "pending"
    """Flushed on this node, but waiting for the ids in `missing`. It has no count."""
    ACCEPTED = "accepted"
    """Read: it and all its ancestors are held and verified."""


@dataclass(frozen=True, slots=True)
class Evidence:
    """What a claim rests on: a URI, a SHA-256 in hex, or both."""

    uri: str | None = None
    sha256: str | None = None


@dataclass(frozen=True, slots=True)
class Request:
    """A claim to publish. Set `at` yourself to repeat it later without making a second claim.

    `finding` is the id of a finding to join, in place of a subject and a verdict. `run` names the act of
    observing, such as a job's id: all who report the same one count once. `about` has the ids of
    claims that this one concerns but does not rest on.
    """

    kind: Kind
    subject: str | None = None
    verdict: str | None = None
    body: str | None = None
    parents: Sequence[str] = ()
    evidence: Sequence[Evidence] = ()
    confidence: float | None = None
    drop: Sequence[str] = ()
    at: datetime | None = None
    finding: str | None = None
    run: str | None = None
    about: Sequence[str] = ()
    default_at: datetime | None = None
    """Without `at`: the time to take as now. Set it to repeat a publish that failed as the same claim."""
    report: str | None = None
    """With `run`: which of its reports this is. Whoever gives that as a run has a copy."""
    key: str | None = None
    """If the agent's earlier claim with this key, run or report is retracted or voided, so is this one."""
    built_at: datetime | None = None
    """In an observation: the time of the code under test. Code from before a resolve reopens nothing."""
    method: str | None = None
    """The tool or model behind an observation or derivation. It changes no count."""
    same_as: str | None = None
    """In an observation, in place of a verdict: another subject that is the same bug."""
    copy: bool = False
    """In an observation: somebody else saw it, as with another agent's crash log. It never counts."""

    def __post_init__(self) -> None:
        # A type checker lets these by, because a string is a sequence of strings.
        for name, given in (("parents", self.parents), ("drop", self.drop), ("about", self.about)):
            if isinstance(given, str):
                raise TypeError(f"{name} is a list, so write [{given!r}]")
        if not isinstance(self.evidence, Sequence) or not all(isinstance(e, Evidence) for e in self.evidence):
            raise TypeError('evidence is a list such as [Evidence(uri="s3://crashes/4711")]')

    def to_json(self, now: datetime) -> dict[str, object]:
        """Return the request as it is sent, with its time pinned to `now` if it has none."""
        fields: dict[str, object] = {
            "kind": self.kind,
            "subject": self.subject,
            "same_as": self.same_as,
            "verdict": self.verdict,
            "body": self.body,
            "parents": list(self.parents) or None,
            "evidence": [{"uri": e.uri, "sha256": e.sha256} for e in self.evidence] or None,
            "confidence": self.confidence,
            "drop": list(self.drop) or None,
            "finding": self.finding,
            "run": self.run,
            "report": self.report,
            "key": self.key,
            "copy": self.copy or None,
            "method": self.method,
            "built_at": format_time(self.built_at) if self.built_at else None,
            "about": list(self.about) or None,
            "at" if self.at else "default_at": format_time(self.at or self.default_at or now),
        }
        return {name: value for name, value in fields.items() if value is not None}


@dataclass(frozen=True, slots=True, kw_only=True)
class View:
    """How much of the lab an answer reflects: all that `connected` nodes acknowledged before `synced_at`."""

    connected: int = 0
    roster: int = 0
    synced_at: datetime | None = field(default=None, compare=False)
    via: str | None = field(default=None, compare=False)
    """The peer that answered, if the node is catching up."""

    @property
    def partial(self) -> bool:
        """Whether the node covers only part of the lab, so that counts may be too high or too low."""
        return self.connected < self.roster


@dataclass(frozen=True, slots=True)
class Claim(View):
    """A claim with what it inherits. `count` is None while it is pending or the node is catching up.

    `stands` says whether an observation or derivation puts its origin in its finding's count. If it is
    False, `reason` says why in a word, and `why` also says what to do instead.
    """

    id: str
    status: Status
    kind: Kind
    agent: str
    at: datetime
    parents: tuple[str, ...]
    derived_from: tuple[str, ...]
    subject: str
    verdict: str
    body: str
    evidence: tuple[Evidence, ...]
    source: str | None = None
    asserted_by: str | None = None
    observed_at: datetime | None = None
    accepted_at: datetime | None = None
    confidence: float | None = None
    count: int | None = None
    finding: str | None = None
    missing: tuple[str, ...] = ()
    revoked: bool = False
    run: str | None = None
    retracted: bool = False
    withheld: bool = False
    copies: int | None = field(default=None, compare=False)
    about: tuple[str, ...] = ()
    withdrawn_by: Withdrawal | None = None
    stands: bool | None = None
    reason: Reason | None = None
    why: str = ""
    report: str | None = None
    key: str | None = None
    built_at: datetime | None = None
    method: str | None = None
    same_as: str | None = None
    line: str | None = None
    after_resolve: datetime | None = None
    copy: bool = False


@dataclass(frozen=True, slots=True)
class Witness:
    """One observation by a counted origin."""

    origin: str
    id: str


@dataclass(frozen=True, slots=True)
class Group:
    """The findings that are joined as one bug with one verdict, and their numbers, reckoned as one."""

    findings: int
    oldest: str
    cited: int
    nodes: int
    members: tuple[str, ...] = ()
    """Their ids, oldest first. Only a joined watch fills it in."""
    last_at: datetime | None = None
    resolves: int = 0
    resolved_at: datetime | None = None
    resolved_by: str | None = None
    methods: int = 0
    claims: int = 0
    open_nodes: int = 0
    open_methods: int = 0
    copies: int = 0
    first_at: datetime | None = None


@dataclass(frozen=True, slots=True)
class Rival:
    """Another verdict on a finding's subject. In a joined watch its counts are of the whole group."""

    id: str
    verdict: str
    count: int
    open_count: int


@dataclass(frozen=True, slots=True)
class Finding(View):
    """One statement. Escalate on `count`: `claims` is the naive number of messages.

    `open_count` is the origins that saw it after its latest resolve, or `count` if it has none.
    `copies` is the other origins, which only passed on a report or repeated another's run.
    `methods` is the distinct tools or models that its counted origins named, at most one for each.
    `cited_withdrawn` is the origins that have withdrawn what its derivations rest on.
    `joined_count` and `joined_open_count` are of all the findings that are one bug with it.
    A link has `same_as`, and `holds` if it joins that with `subject`.
    Only `Client.finding` fills in `witnesses`, and only `Client.watch` sets `fell`,
    `own_evidence` and, if asked, `rivals`.
    """

    id: str
    subject: str
    verdict: str
    body: str
    count: int
    cited: int
    claims: int
    witnesses: tuple[Witness, ...] = ()
    fell: bool = False
    relays: int = 0
    nodes: int = 0
    first_at: datetime | None = None
    last_at: datetime | None = None
    own_evidence: int | None = None
    withheld: bool = False
    open_count: int = 0
    resolves: int = 0
    resolved_at: datetime | None = None
    resolved_by: str | None = None
    cited_withdrawn: int = 0
    cited_unchecked: bool = False
    methods: int = 0
    joined_count: int = 0
    joined_open_count: int = 0
    group: Group | None = None
    same_as: str | None = None
    holds: bool = False
    open_nodes: int = 0
    open_methods: int = 0
    copies: int = 0
    rivals: tuple[Rival, ...] = ()


@dataclass(frozen=True, slots=True)
class Joiner:
    """A witness of a link. `body` says why."""

    origin: str
    id: str
    node: str
    at: datetime
    body: str
    curator: bool = False


@dataclass(frozen=True, slots=True)
class Link(Finding):
    """The finding that two subjects are one bug, and up to 8 of those who say so."""

    by: tuple[Joiner, ...] = ()


@dataclass(frozen=True, slots=True)
class Testimony:
    """A witness with what it observed."""

    origin: str
    id: str
    at: datetime
    subject: str
    verdict: str
    body: str
    evidence: tuple[Evidence, ...]
    confidence: float | None = None
    kind: Kind = "observe"
    node: str = ""
    run: str | None = None
    retracted: bool = False
    withheld: bool = False
    about: tuple[str, ...] = ()
    withdrawn_by: Withdrawal | None = None
    method: str | None = None
    built_at: datetime | None = None
    same_as: str | None = None
    copied: bool = False


@dataclass(frozen=True, slots=True)
class Uncounted:
    """An origin that made a finding's statement, and adds nothing to its count.

    `by` is the id of the retraction, with its `body`, or of the claim by `copy_of` that has the same run.
    """

    origin: str
    id: str
    reason: Reason
    by: str | None = None
    copy_of: str | None = None
    body: str = ""


@dataclass(frozen=True, slots=True)
class ChangedVerdict:
    """A witness's later claim in another finding on the same subject."""

    origin: str
    id: str
    at: datetime
    finding: str
    verdict: str


@dataclass(frozen=True, slots=True)
class SharedEvidence:
    """One URI or one hash, and the origins that all gave it."""

    origins: tuple[str, ...]
    uri: str | None = None
    sha256: str | None = None
    withheld: bool = False


@dataclass(frozen=True, slots=True)
class JoinedWitnesses:
    """The witnesses of a group's findings, taken as one finding's."""

    witnesses: tuple[Testimony, ...]
    uncounted: tuple[Uncounted, ...]
    shared_evidence: tuple[SharedEvidence, ...]
    own_evidence: int | None = None
    """None if the group is too large for all its evidence to be compared."""
    changed: tuple[ChangedVerdict, ...] = ()


@dataclass(frozen=True, slots=True)
class Explanation(View):
    """Why a finding or a claim has its count."""

    finding: Finding
    count: int
    witnesses: tuple[Testimony, ...]
    shared_evidence: tuple[SharedEvidence, ...]
    echoes: int
    rivals: tuple[Finding, ...]
    claim: Claim | None = None
    more: bool = False
    standing: int = 0
    own_evidence: int = 0
    uncounted: tuple[Uncounted, ...] = ()
    changed: tuple[ChangedVerdict, ...] = ()
    similar: tuple[Finding, ...] = ()
    seen_since: tuple[Testimony, ...] = ()
    members: tuple[Finding, ...] = ()
    links: tuple[Link, ...] = ()
    group_too_large: bool = False
    alike: tuple[Finding, ...] = ()
    """Findings that are not joined with it, and differ only in a line or a caller."""
    joined_rivals: tuple[Finding, ...] = ()
    """Findings with another verdict on the other subjects of its group."""
    joined: JoinedWitnesses | None = None
    resolve: Claim | None = None
    concerning: tuple[Finding, ...] = ()
    """Findings with a claim about it, its members or its rivals, such as tested patches."""
    concerning_partial: bool = False


@dataclass(frozen=True, slots=True)
class Roots(View):
    """The observations at or beneath a claim. `standing` leaves out the origins that withdrew theirs."""

    count: int
    roots: int
    witnesses: tuple[Witness, ...]
    standing: int = 0


@dataclass(frozen=True, slots=True)
class Match(Finding):
    """A finding that is like the question. From a `score` of 0.7, two crashes are most likely one bug."""

    score: float = 0
    why: str = ""


@dataclass(frozen=True, slots=True)
class Matches(View):
    """The findings that are most like a question, best first."""

    matches: tuple[Match, ...]


@dataclass(frozen=True, slots=True)
class Work(View):
    """Findings to verify. While `waiting` is above 0, more may come: ask again soon."""

    findings: tuple[Finding, ...]
    waiting: int


@dataclass(frozen=True, slots=True)
class Comparison(View):
    """What claim b adds to claim a.

    `relation` ignores runs. `copied` is those of `only_b` whose run is beneath a too,
    or -1 if there are too many roots to tell.
    """

    shared: int
    only_a: int
    only_b: int
    new_origins: int
    relation: Relation
    copied: int = 0


@dataclass(frozen=True, slots=True)
class FeedEvent:
    """One claim, as a node accepts it."""

    id: str
    count: int


@dataclass(frozen=True, slots=True)
class Policy:
    """What the lab keeps. Lengths of time are as the node writes them, such as `24h0m0s`."""

    claims: int
    at_least: str
    keep_count: int
    step: str
    grace: str
    signed_at: datetime
    total: int = 0
    witnesses: int = 0
    reach: bool = False


@dataclass(frozen=True, slots=True)
class NodeStatus(View):
    """A node, and the agent whose token asked. Claims from before `horizon` may be gone.

    `warnings` says in plain words what its operator should know now, such as a wrong clock.
    `lab_time` is the time by which it dates claims now. `policy` is None if the lab keeps all.
    """

    node: str
    version: str
    agent: str
    state: Literal["ready", "catching_up"]
    claims: int
    pending: int
    digest: str
    reason: str = ""
    read_only: bool = False
    horizon: datetime | None = None
    warnings: tuple[str, ...] = ()
    feature_level: int = 1
    policy: Policy | None = None
    lab_time: datetime | None = None
    zone: str | None = None
    zones_required: bool = False
    """In this lab a 201 means flushed in two zones."""
    far_horizon: datetime | None = None
    """Under a policy with a total, no finding is kept for its count from before it."""
    ephemeral: bool = False
    ephemeral_slots: int = 0
    """The lab's ephemeral nodes, which `connected` and `roster` leave out."""
    ephemeral_running: int = 0
    authority: str = ""
    """The lab's public key, in hex. A proof is checked against it."""


@dataclass(frozen=True, slots=True)
class AgentUsage:
    """One agent's share of what a node holds."""

    name: str
    node: str
    claims: int
    bytes: int
    recent_claims: int
    recent_bytes: int
    revoked: bool = False
    read_only: bool = False
    curator: bool = False


@dataclass(frozen=True, slots=True)
class Member:
    """A node on the roster. The fields from `health` on are given if health is asked for."""

    name: str
    peer: str
    host: str
    version: str | None = None
    feature_level: int = 0
    """The highest that its release knows."""
    agents: tuple[str, ...] = ()
    health: Literal["ok", "slow", "catching_up", "silent"] | None = None
    why: str | None = None
    """What is slow: `disk`, `network` or `cpu`."""
    seen_at: datetime | None = None
    warnings: tuple[str, ...] = ()
    zone: str | None = None
    """The site that it has announced."""
    ephemeral: bool = False
    """It is a slot for machines that may vanish, so its silence is no fault."""


def format_time(time: datetime) -> str:
    if time.utcoffset() is None:
        raise ValueError(f"{time} has no time zone; use datetime.now(UTC), or give it a tzinfo")
    return time.astimezone(UTC).isoformat()


def parse(model: type[T], value: object) -> T:
    """Build a model from decoded JSON. Fields that a newer node adds are ignored."""
    return typing.cast(T, _model_parser(typing.cast(Any, model))(value))


@functools.cache
def _parser(hint: Any) -> Callable[[Any], Any] | None:
    """Return None for a type that JSON gives as it is."""
    origin, arguments = typing.get_origin(hint), typing.get_args(hint)
    if origin is types.UnionType:
        return _parser(arguments[0])  # X | None, and a null never gets here
    if origin is tuple:
        item = _parser(arguments[0])
        return (lambda values: tuple(map(item, values))) if item else tuple
    if isinstance(hint, type) and is_dataclass(hint):
        return _model_parser(hint)
    if hint is datetime:
        return datetime.fromisoformat
    return functools.cache(Status) if hint is Status else None


@functools.cache
def _model_parser(model: Any) -> Callable[[Any], Any]:
    fields = [(name, _parser(member)) for name, member in typing.get_type_hints(model).items()]

    def build(given: dict[str, Any]) -> Any:
        values = {}
        for name, parser in fields:
            if (value := given.get(name)) is not None:
                values[name] = parser(value) if parser else value
        return model(**values)

    return build
