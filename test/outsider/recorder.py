"""Calls to a lab, over HTTP and through the commands, and the record of them."""

import asyncio
import base64
import contextlib
import json
import os
import signal
import time
from collections import defaultdict
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any
from urllib.parse import quote

from blocks import REVOCATION, VOID, Json, read_record
from counting import numbers_of
from machines import Node

NO_ANSWER = (OSError, EOFError)


class Refused(Exception):
    """A call that had to succeed did not."""


async def chunks(reader: asyncio.StreamReader, headers: dict[str, str]) -> AsyncIterator[bytes]:
    if "content-length" in headers:
        yield await reader.readexactly(int(headers["content-length"]))
        return
    if "transfer-encoding" not in headers:
        while data := await reader.read(1 << 16):
            yield data
        return
    size = 1
    while size:
        size = int(await reader.readuntil(b"\r\n"), 16)
        yield (await reader.readexactly(size + 2))[:-2]


def request(node: Node, path: str, body: Json | None = None, agent: str = "", more: str = "") -> bytes:
    data = json.dumps(body) if body else ""
    headers = f"Host: lab\r\nAuthorization: Bearer {node.tokens[agent or node.reader]}\r\n{more}"
    line = f"{'POST' if body else 'GET'} {path} HTTP/1.1"
    return f"{line}\r\n{headers}Content-Length: {len(data)}\r\n\r\n{data}".encode()


async def reply_head(reader: asyncio.StreamReader) -> tuple[int, dict[str, str]]:
    first, *rest = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    return int(first.split()[1]), {k.lower(): v for k, v in (line.split(": ", 1) for line in rest)}


async def call(node: Node, path: str, body: Json | None = None, agent: str = "") -> Json:
    """Makes one call. Its code is 0 if no whole answer came."""
    event: Json = {"node": node.name, "path": path, "t0": time.time(), "code": 0, "reply": None}
    writer = None
    try:
        async with asyncio.timeout(25):
            reader, writer = (
                node.idle.pop() if node.idle else await asyncio.open_connection(node.host, node.port)
            )
            writer.write(request(node, path, body, agent))
            code, headers = await reply_head(reader)
            data = b"".join([chunk async for chunk in chunks(reader, headers)])
        node.idle.append((reader, writer))
        lines = "ndjson" in headers["content-type"]
        event |= {
            "code": code,
            "reply": data.decode().splitlines() if lines else json.loads(data),
            "connected": headers.get("echomem-connected"),
            "synced": headers.get("echomem-synced-at"),
            "retry": headers.get("retry-after"),
        }
    except NO_ANSWER:
        if writer:
            writer.close()
    return event | {"t1": time.time()}


async def get(node: Node, path: str) -> Json:
    event = await call(node, path)
    if event["code"] != 200:
        raise Refused(event)
    return event


async def listing(node: Node, path: str, field: str) -> tuple[Json, list[Any]]:
    """Returns the call for the first page, without its reply, and the items of all pages."""
    first = await get(node, f"{path}&limit=1000")
    page = first.pop("reply")
    items = page[field]
    while "next" in page:
        page = (await get(node, f"{path}&limit=1000&after={quote(page['next'])}"))["reply"]
        items += page[field]
    return first, items


def claims_before(event_id: str) -> bytes:
    """Returns the varint with which a feed's event id begins. The rest differs from one feed to another."""
    raw = base64.urlsafe_b64decode(event_id + "==")
    return next((raw[: i + 1] for i, byte in enumerate(raw) if byte < 0x80), b"")


async def has_caught_up(node: Node, path: str, position: str) -> bool:
    """Tells whether a stream is where a new one would begin, so that it has said all, right or wrong."""
    is_feed, writer = path == "/v1/feed", None
    try:
        async with asyncio.timeout(5):
            reader, writer = await asyncio.open_connection(node.host, node.port)
            writer.write(request(node, path if is_feed else f"{path}&from=now"))
            await reader.readuntil(b"\nid: ")
            end = (await reader.readline()).decode().strip()
    except NO_ANSWER:
        return False
    finally:
        if writer:
            writer.close()
    return claims_before(position) == claims_before(end) if is_feed else position == end


class Recorder:
    """Writes a lab's record, an event a line."""

    def __init__(self, folder: Path, nodes: list[Node]) -> None:
        self.folder, self.nodes = folder, nodes
        self.permanent = [n for n in nodes if not n.ephemeral]
        self.authority = f"--authority={folder}/lab/authority.key"
        self.file = (folder / "record.jsonl").open("w")
        self.explained: set[str] = set()  # the ids that follow from a recorded request or block
        self._ids: dict[str, set[str]] = defaultdict(set)
        self._findings: dict[str, Json] = defaultdict(dict)
        self._exported: set[str] = set()
        self._positions: dict[tuple[Node, str], str] = {}  # the last event id of each stream, by its path

    def log(self, op: str, **event: Any) -> None:
        self.file.write(json.dumps({"op": op, "t": time.time(), **event}) + "\n")

    async def command(self, node: Node, *args: str, kill_after: float = 60) -> int | None:
        env = {**os.environ, "ECHOMEM_API": node.api, "ECHOMEM_TOKEN": node.tokens[node.reader]}
        began = time.time()
        process = await asyncio.create_subprocess_exec(
            node.binary, *args, env=env, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT
        )
        ended = asyncio.create_task(process.communicate())
        await asyncio.wait([ended], timeout=kill_after)
        if process.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process.pid, signal.SIGKILL)
        out = (await ended)[0].decode()[-2000:]
        self.log("command", node=node.name, args=args, t0=began, code=process.returncode, out=out)
        return process.returncode

    async def explain(self, node: Node, claim_id: str) -> None:
        """Fetches a block to which its node must have given an `after` or a listing."""
        if claim_id not in self.explained:
            event = await call(node, f"/v1/claims/{claim_id}/block?stale=true")
            if event["code"] == 200:
                self.explained.add(claim_id)
                self.log("block", **event["reply"])

    async def state(self, same: bool) -> str | None:
        """Sums up what is held and was dropped, if all nodes cover each other and, with `same`, agree."""
        events = await asyncio.gather(*(call(n, "/v1/status") for n in self.nodes))
        whole = f"{len(self.permanent)}/{len(self.permanent)}"
        if not all(
            e["code"] == 200 and (e["reply"]["state"], e["connected"]) == ("ready", whole) for e in events
        ):
            return None
        digests: set[str] = {e["reply"]["digest"] for e in events}
        return None if same and len(digests) > 1 else f"{digests} {[e['reply']['expired'] for e in events]}"

    async def wait_for_lab(self, same: bool) -> bool:
        began = time.time()
        while time.time() < began + 65:
            asked = time.time()
            if await self.state(same):
                self.log("waited", same=same, took=asked - began, whole_at=asked)
                return True
            await asyncio.sleep(0.25)
        statuses = [(await call(n, "/v1/status"))["reply"] for n in self.nodes]
        self.log("waited", same=same, took=time.time() - began, whole_at=0, statuses=statuses)
        return False

    async def look(self, node: Node, purpose: str = "", stale: bool = False) -> None:
        """Lists a node's findings between two lists of its ids and records, and logs what has changed."""

        async def withdrawals() -> list[str]:
            records = (await get(node, "/v1/records"))["reply"]["records"]
            return [r for r in records if read_record(r)[1][2] in (REVOCATION, VOID)]

        starts, query = node.starts, f"stale={json.dumps(stale)}"
        before = (await get(node, "/v1/status"))["reply"]
        records = await withdrawals()
        first, ids = await listing(node, f"/v1/ids?{query}", "ids")
        _, findings = await listing(node, f"/v1/findings?links=true&{query}", "findings")
        _, joined = await listing(node, f"/v1/findings?joined=true&min_count=2&{query}", "findings")
        _, later_ids = await listing(node, f"/v1/ids?{query}", "ids")
        later_records = await withdrawals()
        after = (await get(node, "/v1/status"))["reply"]
        if starts != node.starts:
            raise Refused("the node restarted")
        for claim_id in {*ids, *later_ids} - self.explained:
            await self.explain(node, claim_id)
        held, numbers = set(ids), {f["id"]: numbers_of(f) for f in findings}
        last = self._findings[node.name]
        self.log(
            "look",
            **first,
            purpose=purpose,
            statuses=[before, after],
            records=[records, later_records],
            ids_changed=list(held ^ self._ids[node.name]),
            ids_changed_meanwhile=list(held ^ set(later_ids)),
            findings_changed={f: numbers.get(f) for f in last | numbers if last.get(f) != numbers.get(f)},
            repeats=len(ids) - len(held) + len(findings) - len(numbers),
            joined=[f["id"] for f in joined],
        )
        self._ids[node.name], self._findings[node.name] = held, numbers

    async def export(self, node: Node, purpose: str) -> None:
        """Logs a node's export and pending pool. A block that is as another node gave it is logged once."""
        order = []
        for line in (await get(node, "/v1/blocks"))["reply"]:
            block = json.loads(line)
            order.append(block["id"])
            if line not in self._exported:
                self._exported.add(line)
                self.log("block", **block)
        _, pending = await listing(node, "/v1/claims?status=pending", "claims")
        self.log("export", node=node.name, purpose=purpose, ids=order, pending=[c["id"] for c in pending])

    async def audit(self, name: str) -> None:
        """Looks at every node of a quiet lab, and does so again if a drop came meanwhile."""
        began = time.time()
        while time.time() < began + 90 and await self.wait_for_lab(same=True):
            purpose, before = f"{name} {time.time()}", await self.state(same=True)
            try:
                for node in self.nodes:
                    await self.look(node, purpose)
                    await self.export(node, purpose)
            except Refused as refusal:
                self.log("note", refused=str(refusal))
                before = None
            if not before or before != await self.state(same=True):
                await asyncio.sleep(3)
                continue
            await self.wait_for_streams()
            ended = time.time()
            await asyncio.sleep(1)
            if before == await self.state(same=True):
                self.log("audit", name=name, purpose=purpose, ended=ended)
                return
        self.log("unsettled", name=name)

    async def wait_for_streams(self) -> None:
        """Waits for each stream to catch up. One that has not after 40 s is judged as it stands."""
        deadline = time.time() + 40
        for node, path in list(self._positions):
            while not await has_caught_up(node, path, self._positions[node, path]) and time.time() < deadline:
                await asyncio.sleep(0.25)

    async def follow(self, node: Node, path: str) -> None:
        """Reads a stream until it is cancelled."""
        self._positions[node, path] = ""
        try:
            await self._follow(node, path)
        finally:
            del self._positions[node, path]

    async def _follow(self, node: Node, path: str) -> None:
        """Resumes after a break, and starts afresh after a 410."""
        position = ""
        while True:
            writer = None
            try:
                reader, writer = await asyncio.open_connection(node.host, node.port)
                writer.write(request(node, path, more=position and f"Last-Event-ID: {position}\r\n"))
                code, headers = await reply_head(reader)
                if code == 410:
                    position = ""
                rest = b""
                async for chunk in chunks(reader, headers):
                    *whole, rest = (rest + chunk).split(b"\n\n")
                    events = []
                    for text in whole:
                        fields = dict(line.partition(": ")[::2] for line in text.decode().split("\n"))
                        if "id" in fields and not position:
                            self.log("stream", node=node.name, path=path, events=None)
                        position = fields.get("id", position)
                        if "data" in fields:
                            data = json.loads(fields["data"])
                            events.append([data["id"], data["count"], data.get("fell", False)])
                    if events:
                        self.log("stream", node=node.name, path=path, events=events)
                    self._positions[node, path] = position
            except NO_ANSWER:
                pass
            finally:
                if writer:
                    writer.close()
            await asyncio.sleep(0.3)
