"""The calls that an agent makes."""

import math
import os
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from itertools import compress, count
from pathlib import Path
from typing import Any, Literal, Self, TypeVar
from urllib.parse import quote

from .attachments import BadAttachment, attach_with, is_attachment, unpack
from .clock import NodeClock
from .errors import Problem
from .models import (
    AgentUsage,
    Claim,
    Comparison,
    Evidence,
    Explanation,
    FeedEvent,
    Finding,
    Matches,
    Member,
    NodeStatus,
    Request,
    Roots,
    Work,
    format_time,
    parse,
)
from .pages import Pages
from .stream import Stream
from .transport import BrokenOff, Query, Transport, problem_of

T = TypeVar("T")

_ARTIFACTS = "/v1/artifacts/"


class Client:
    """Talks to one node as one agent. Threads may share it, and it works after a fork.

    `api` and `token` default to ECHOMEM_API, and to ECHOMEM_TOKEN or else what is in the file that
    ECHOMEM_TOKEN_FILE names. A call is retried for `retry_for`
    seconds (0: never) while the node cannot be reached, or refuses for load, state or space.
    With `stale`, a node that is catching up answers reads, with counts that may be too high or too
    low. With `fresh`, a read waits until the node has heard from 45% of the lab since it began.
    With `refuse_missing`, a claim whose parents the node lacks is a Problem with status 409 instead
    of pending.
    """

    def __init__(
        self,
        api: str | None = None,
        token: str | None = None,
        *,
        retry_for: float = 15,
        stale: bool = False,
        fresh: bool = False,
        refuse_missing: bool = False,
    ) -> None:
        if stale and fresh:
            raise ValueError("give stale or fresh, not both")
        api = _setting("ECHOMEM_API") if api is None else api
        token = _token() if token is None else token
        self._transport = Transport(api, token, retry_for)
        self._clock = NodeClock(self._transport)
        self._reading: Query = {"stale": "true"} if stale else {"fresh": "true"} if fresh else {}
        self._publishing: Query = {"missing": "refuse"} if refuse_missing else {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Drop idle connections."""
        self._transport.close()

    def observe(
        self,
        subject: str | None = None,
        verdict: str | None = None,
        *,
        finding: str | None = None,
        run: str | None = None,
        report: str | None = None,
        key: str | None = None,
        built_at: datetime | None = None,
        method: str | None = None,
        about: Sequence[str] = (),
        body: str | None = None,
        evidence: Sequence[Evidence] = (),
        confidence: float | None = None,
        at: datetime | None = None,
    ) -> Claim:
        """Say "I saw this myself". Never for something read in the memory: relay that.

        Give a subject and a verdict, or the id of the `finding` to join. All who give one `run` count once.
        `about` names findings or claims that it concerns, such as the bug whose patch was tested.
        See `Request` for `report`, `key`, `built_at` and `method`.
        """
        request = Request(
            "observe", subject, verdict, body, (), evidence, confidence, (), at, finding, run, about
        )
        return self.publish(replace(request, report=report, key=key, built_at=built_at, method=method))

    def relay(
        self,
        parent: str,
        *,
        drop: Sequence[str] = (),
        confidence: float | None = None,
        at: datetime | None = None,
    ) -> Claim:
        """Say "I pass this on". It raises no count."""
        return self.publish(Request("relay", parents=[parent], drop=drop, confidence=confidence, at=at))

    def derive(
        self,
        parents: Sequence[str],
        subject: str | None = None,
        verdict: str | None = None,
        *,
        finding: str | None = None,
        key: str | None = None,
        method: str | None = None,
        about: Sequence[str] = (),
        body: str | None = None,
        evidence: Sequence[Evidence] = (),
        confidence: float | None = None,
        at: datetime | None = None,
    ) -> Claim:
        """Say "I conclude this from those".

        It counts only if it rests on this agent's own observations. So name in `about`, and not in
        `parents`, the claims that it concerns without resting on them. The reply's `stands` tells.
        """
        return self.publish(
            Request(
                "derive",
                subject,
                verdict,
                body,
                parents,
                evidence,
                confidence,
                at=at,
                finding=finding,
                about=about,
                key=key,
                method=method,
            )
        )

    def retract(self, claim_id: str, body: str | None = None, *, at: datetime | None = None) -> Claim:
        """Say "I was wrong", and why. It withdraws all of this agent's earlier claims in that finding."""
        return self.publish(Request("retract", body=body, parents=[claim_id], at=at))

    def resolve(self, any_id: str, body: str | None = None, *, at: datetime | None = None) -> Claim:
        """Say "this is dealt with", and how, of a finding or of an observation or derivation in it.

        It closes the claims that the node holds. With `at`, the time of the fix, it also closes any with an
        earlier `built_at`; a finding that has a `built_at` needs it. To undo it, retract the reply's id.
        """
        if "-" in any_id:
            return self.publish(Request("resolve", body=body, parents=[any_id], at=at))
        return self.publish(Request("resolve", body=body, finding=any_id, at=at))

    def same(
        self, subject: str, same_as: str, body: str | None = None, *, at: datetime | None = None
    ) -> Claim:
        """Say "these two subjects are one bug", and why.

        The link holds while agents on two nodes, or one curator, stand by it.
        To undo it, retract the reply's id.
        """
        return self.publish(Request("observe", subject, body=body, same_as=same_as, at=at))

    def publish(self, request: Request) -> Claim:
        """Publish a claim. The reply's status is STORED, LOCAL or PENDING.

        Its time is pinned before the first attempt, so every retry names the same claim.
        """
        sent = request.to_json(self._now_for([request]))
        return parse(Claim, self._transport.call("/v1/claims", self._publishing, sent))

    def now(self) -> datetime:
        """Return the time by which the node dates claims. It is what a `default_at` should be."""
        return self._clock.now()

    def _now_for(self, requests: Sequence[Request]) -> datetime:
        undated = any(request.at is None and request.default_at is None for request in requests)
        return self.now() if undated else datetime.now(UTC)

    def publish_batch(self, requests: Sequence[Request]) -> list[Claim | Problem]:
        """Publish up to 1,000 claims. A bad one has a Problem in its place, and the rest go on."""
        now = self._now_for(requests)
        # A microsecond apart, so that equal requests are distinct claims.
        sent = [request.to_json(now + timedelta(microseconds=i)) for i, request in enumerate(requests)]
        # JSON cannot carry these to the node, for it to refuse.
        unfit = [isinstance(r.confidence, float) and not math.isfinite(r.confidence) for r in requests]
        sent = [request for request, left_out in zip(sent, unfit, strict=True) if not left_out]
        results = self._publish_in_halves(sent) if sent or not requests else []
        for i in compress(count(), unfit):
            detail = "confidence: must be from 0 to 1"
            results.insert(i, Problem(422, detail, "confidence", type="urn:echomem:invalid"))
        return results

    def _publish_in_halves(self, claims: Sequence[object]) -> list[Claim | Problem]:
        """Send one batch or, if a proxy finds that too large, its halves in turn."""
        try:
            reply = self._transport.call("/v1/claims/batch", self._publishing, {"claims": claims})
        except Problem as problem:
            if problem.status != 413 or not claims:
                raise
            if len(claims) == 1:
                return [problem]
            half = len(claims) // 2
            return self._publish_in_halves(claims[:half]) + self._publish_in_halves(claims[half:])
        return [
            problem_of(r["error"]) if r["status"] == "refused" else parse(Claim, reply | r)
            for r in reply["results"]
        ]

    def claim(self, claim_id: str) -> Claim:
        """Read a claim, ACCEPTED or PENDING. An unknown id is a Problem: 404, or 410 if expired."""
        return parse(Claim, self._read(f"/v1/claims/{quote(claim_id, safe='')}"))

    def roots(self, claim_id: str) -> Roots:
        """Describe the observations at or beneath a claim."""
        return parse(Roots, self._read(f"/v1/claims/{quote(claim_id, safe='')}/roots"))

    def compare(self, a: str, b: str) -> Comparison:
        """Say what claim b adds to claim a."""
        return parse(Comparison, self._read("/v1/compare", a=a, b=b))

    def finding(self, finding_id: str, *, witnesses: bool = True) -> Finding:
        """Read a finding. Without `witnesses` it costs the node little however high the count."""
        query = {"witnesses": None if witnesses else "false"}
        return parse(Finding, self._read(f"/v1/findings/{quote(finding_id, safe='')}", **query))

    def explain(self, any_id: str) -> Explanation:
        """Say why a finding or a claim has its count. Only a claim's id has a dash."""
        kind = "claims" if "-" in any_id else "findings"
        reply = self._read(f"/v1/{kind}/{quote(any_id, safe='')}/explain")
        view = {name: reply.get(name) for name in ("connected", "roster", "synced_at", "via")}
        for value in reply.values():
            for part in value if isinstance(value, list) else [value]:
                if isinstance(part, dict):
                    part |= view  # which a part that is no View ignores
        return parse(Explanation, reply)

    def attach(self, path: str | os.PathLike[str], data: bytes | None = None) -> Evidence:
        """Turn a file into evidence. One of over 6,000 bytes, up to 32 MiB, goes into the lab's store.

        With `data`, the path only gives the name.
        """
        return attach_with(
            path, data, lambda sha256, file: self._transport.transfer(_ARTIFACTS + sha256, file)
        )

    def fetch(self, any_id: str, out: str | os.PathLike[str]) -> list[Path]:
        """Write the files attached to a claim, or to a finding's claims that are not withdrawn, in a folder.

        It makes their names safe, replaces no file and follows no URI. If any is missing or does not
        match its hash, it writes the others and raises BadAttachment.
        """
        paths: dict[str, Path] = {}
        bad: list[str] = []
        retries = True  # until the store has used up the time for them

        def read(sha256: str) -> bytes:
            return self._transport.transfer(_ARTIFACTS + quote(sha256, safe=""), retries=retries)

        def wanted(evidence: Evidence) -> bool:
            return is_attachment(evidence) and evidence.sha256 not in paths

        for carrier in [self.claim(any_id)] if "-" in any_id else self._carriers(any_id, wanted):
            for evidence in filter(wanted, carrier.evidence):
                try:
                    if attachment := unpack(evidence, read):
                        paths[attachment.sha256] = attachment.save(Path(out))
                    else:
                        bad.append(f"an attachment of claim {carrier.id} does not match its hash")
                except (Problem, BrokenOff) as failure:
                    if isinstance(failure, BrokenOff) or failure.temporary:
                        retries = False
                    bad.append(f"an attachment of claim {carrier.id} cannot be read: {failure}")
        if bad:
            error = BadAttachment(bad[0])
            error.paths = list(paths.values())
            raise error
        return list(paths.values())

    def _carriers(self, finding_id: str, wanted: Callable[[Evidence], bool]) -> Iterator[Claim]:
        """Yield a finding's claims that have wanted evidence and are not withdrawn."""
        after, last = None, None
        while True:
            page = self._read(f"/v1/findings/{quote(finding_id, safe='')}/evidence", after=after)
            for given in page["evidence"]:
                if given["claim"] != last and wanted(parse(Evidence, given)):
                    last = given["claim"]
                    carrier = self.claim(last)
                    if not (carrier.retracted or carrier.revoked):
                        yield carrier
            if not (after := page.get("next")):
                return

    def findings(
        self,
        subject: str | None = None,
        *,
        prefix: str | None = None,
        verdict: str | None = None,
        min_count: int | None = None,
        min_cited: int | None = None,
        search: str | None = None,
        min_nodes: int | None = None,
        min_methods: int | None = None,
        since: datetime | None = None,
        sort: Literal["count"] | None = None,
        open: bool = False,
        joined: bool = False,
        links: bool = False,
    ) -> Pages[Finding]:
        """Iterate over findings: newest first, by subject with a prefix, or as `sort` says.

        `search` selects the subjects that hold each of its words, anywhere and in any letter case.
        `open` leaves out what is resolved, and makes `min_count` and `sort` go by `open_count`.
        `joined` gives one finding for each joined bug, and goes by the joined numbers. `links` adds links.
        """
        query = {
            "subject": subject,
            "prefix": prefix,
            "verdict": verdict,
            "q": search,
            "min_count": min_count,
            "min_cited": min_cited,
            "min_nodes": min_nodes,
            "min_methods": min_methods,
            "since": format_time(since) if since else None,
            "sort": sort,
            "open": "true" if open else None,
            "joined": "true" if joined else None,
            "links": "true" if links else None,
        }
        return self._pages(Finding, "findings", query)

    def claims(
        self,
        finding: str | None = None,
        *,
        agent: str | None = None,
        on: str | None = None,
        about: str | None = None,
        since: datetime | None = None,
        until: datetime | None = None,
        pending: bool = False,
    ) -> Pages[Claim]:
        """Iterate over accepted claims, or over pending ones, in the order of GET /v1/claims.

        `on` selects those that have a claim as a parent, and `about` those that concern a claim or finding.
        """
        query = {
            "finding": finding,
            "agent": agent,
            "on": on,
            "about": about,
            "since": format_time(since) if since else None,
            "until": format_time(until) if until else None,
            "status": "pending" if pending else None,
        }
        return self._pages(Claim, "claims", query)

    def next(
        self,
        *,
        prefix: str | None = None,
        verdict: str | None = None,
        want: int | None = None,
        give_up: int | None = None,
        limit: int | None = None,
        patience: float | timedelta | None = None,
    ) -> Work:
        """Get open findings with under `want` witnesses (2), on whose subjects this agent gave no verdict.

        The most severe come first, and none that `give_up` agents (3) have failed to reproduce.
        Other agents get other findings. This one gets the same `limit` (1) again until it has
        published a verdict, or `patience` has run out: the seconds that one verification may take (600).
        """
        seconds = patience.total_seconds() if isinstance(patience, timedelta) else patience
        length = None if seconds is None else f"{seconds:f}s"
        work = self._read(
            "/v1/next",
            prefix=prefix,
            verdict=verdict,
            want=want,
            give_up=give_up,
            limit=limit,
            patience=length,
        )
        return parse(Work, work | {"findings": [work | finding for finding in work["findings"]]})

    def similar(self, text: str, *, project: str | None = None, limit: int | None = None) -> Matches:
        """Find what is like some words or a sanitizer's report, of up to 64 KiB. It publishes nothing."""
        example = {"body": text, "subject": project or ""}
        return _matches(self._transport.call("/v1/similar", {**self._reading, "limit": limit}, example))

    def similar_to(self, any_id: str, *, limit: int | None = None) -> Matches:
        """Find what is like a finding or a claim, apart from its own subject and what is joined with it."""
        return _matches(self._read("/v1/similar", id=any_id, limit=limit))

    def feed(self, last_event_id: str | None = None) -> Stream[FeedEvent]:
        """Stream each claim that the node accepts from now on, or after an earlier event."""
        return Stream(self._transport, FeedEvent, "/v1/feed", self._reading, last_event_id)

    def watch(
        self,
        min_count: int | None = None,
        *,
        min_cited: int | None = None,
        min_nodes: int | None = None,
        min_methods: int | None = None,
        verdict: str | None = None,
        prefix: str | None = None,
        from_now: bool = False,
        changes: bool = False,
        open: bool = False,
        joined: bool = False,
        links: bool = False,
        rivals: bool = False,
        last_event_id: str | None = None,
    ) -> Stream[Finding]:
        """Stream the findings that stand at or reach a threshold, and those that fall below it.

        `from_now` skips those that stand already. `changes` adds each change of count above the threshold.
        `open` goes by `open_count`, so that a resolve is a fall, and a regression a rise.
        `joined` and `links` are as in `findings`. `rivals` names the other verdicts on each subject.
        """
        query = {
            **self._reading,
            "min_count": min_count,
            "min_cited": min_cited,
            "min_nodes": min_nodes,
            "min_methods": min_methods,
            "verdict": verdict,
            "prefix": prefix,
            "from": "now" if from_now else None,
            "changes": "true" if changes else None,
            "open": "true" if open else None,
            "joined": "true" if joined else None,
            "links": "true" if links else None,
            "rivals": "true" if rivals else None,
        }
        return Stream(self._transport, Finding, "/v1/watch", query, last_event_id)

    def status(self) -> NodeStatus:
        """Describe the node. It answers while the node catches up."""
        return parse(NodeStatus, self._transport.call("/v1/status", {}))

    def roster(self, *, health: bool = False) -> list[Member]:
        """List the lab's nodes. With `health`, say how each is, and put the unwell first."""
        reply = self._transport.call("/v1/roster", {"health": "true"} if health else {})
        return [parse(Member, node) for node in reply["nodes"]]

    def agents(self) -> list[AgentUsage]:
        """List what each of the lab's agents has published, busiest first."""
        return [parse(AgentUsage, agent) for agent in self._transport.call("/v1/agents", {})["agents"]]

    def _read(self, path: str, **query: str | int | None) -> Any:
        return self._transport.call(path, {**self._reading, **query})

    def _pages(self, model: type[T], name: str, query: Query) -> Pages[T]:
        return Pages(model, name, lambda n, after: self._read(f"/v1/{name}", **query, limit=n, after=after))


def _matches(reply: dict[str, Any]) -> Matches:
    return parse(Matches, reply | {"matches": [reply | match for match in reply["matches"]]})


def _setting(name: str) -> str:
    if value := os.environ.get(name):
        return value
    raise ValueError(f"{name} is not set")


def _token() -> str:
    path = os.environ.get("ECHOMEM_TOKEN_FILE")
    if not path or os.environ.get("ECHOMEM_TOKEN"):
        return _setting("ECHOMEM_TOKEN")
    words = Path(path).read_text().split()
    if len(words) != 1:
        raise ValueError(f"ECHOMEM_TOKEN_FILE: {path} must hold an agent's token, and nothing else")
    return words[0]
