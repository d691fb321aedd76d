"""Blocks and records, as docs/reference/formats.md describes them."""

import base64
import hashlib
import struct
from datetime import UTC, datetime, timedelta
from typing import Any, NamedTuple

Json = dict[str, Any]

EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
KINDS = ["", "observe", "relay", "derive", "retract", "resolve"]
STATEMENTS = ("observe", "derive")
DROPS = {"confidence": 1, "body": 2, "evidence": 4}
ENROLMENT, REVOCATION, VOID = 2, 4, 7


def micros(text: str | None) -> int:
    """Reads a time. None, as of a lab with no horizon, is 0."""
    return (datetime.fromisoformat(text) - EPOCH) // timedelta(microseconds=1) if text else 0


def stamp(seconds: float) -> str:
    return (EPOCH + timedelta(seconds=seconds)).isoformat()


def clock(claim_id: str) -> int:
    return int(claim_id[:16], 16)


def head(major: int, n: int) -> bytes:
    if n < 24:
        return bytes([major << 5 | n])
    power = next(p for p in range(4) if n < 1 << (8 << p))
    return bytes([major << 5 | 24 + power]) + n.to_bytes(1 << power)


def encode(x: Any) -> bytes:
    """Writes the part of deterministic CBOR that a block needs."""
    if x is None:
        return b"\xf6"
    if isinstance(x, int):
        return head(0, x)
    if isinstance(x, bytes):
        return head(2, len(x)) + x
    if isinstance(x, str):
        return head(3, len(x.encode())) + x.encode()
    return head(4, len(x)) + b"".join(map(encode, x))


def decode(data: bytes, i: int = 0) -> tuple[Any, int]:
    major, n, i = data[i] >> 5, data[i] & 31, i + 1
    if major == 7:
        return {20: False, 21: True, 22: None}[n], i
    if n >= 24:
        end = i + (1 << n - 24)
        n, i = int.from_bytes(data[i:end]), end
    if major < 2:
        return -1 - n if major else n, i
    if major < 4:
        return data[i : i + n] if major == 2 else data[i : i + n].decode(), i + n
    items = []
    for _ in range(n * (major - 3)):
        item, i = decode(data, i)
        items.append(item)
    return items if major == 4 else dict(zip(items[::2], items[1::2], strict=True)), i


def read_record(text: str) -> tuple[bytes, dict[int, Any]]:
    """Returns a record's id and fields."""
    payload = base64.b64decode(text)[:-64]
    return hashlib.sha256(payload).digest()[:16], decode(payload)[0]


def digest(name: str) -> bytes:
    return hashlib.sha256(name.encode()).digest()[:16] if name else b""


class Signer:
    """An agent's enrolment."""

    def __init__(self, record: str) -> None:
        self.id, fields = read_record(record)
        self.lab: bytes = fields[1]
        self.name: str = fields[4]
        self.node: str = fields[6]
        self.curator: bool = fields.get(30, False)


class Listing(NamedTuple):
    """What a resolve says that its node held."""

    seen: bytes = b""
    named: bytes = b""

    def lists(self, origin: str, date: int) -> bool:
        tags = bytes(4), digest(origin)[:4]
        spans = struct.iter_unpack(">4sQQ", self.seen)
        return any(tag in tags and first <= date <= last for tag, first, last in spans)

    def names(self, claim_id: str) -> bool:
        return (bytes.fromhex(claim_id[17:33]),) in struct.iter_unpack("8s", self.named[8:])

    def names_from(self) -> float:
        """Returns the date from which a claim needs a name."""
        return int.from_bytes(self.named[:8]) if self.named else float("inf")


UNLISTED = Listing()


def id_of(request: Json, signer: Signer, after: int = 0, listing: Listing = UNLISTED) -> str:
    """Returns the id that a request must get. Only `after` and a resolve's listing are the node's choice."""
    q, parents = request, sorted(set(request.get("parents", [])))
    at = micros(q.get("at") or q["default_at"])
    newest = [b"", digest(q.get("key", "")), q.get("method", ""), q.get("same_as", "")]
    built = micros(q.get("built_at"))
    fixed = at if q["kind"] == "resolve" and "default_at" not in q else 0
    if q["kind"] == "resolve":
        version = 8
    elif any(newest) or built or q["kind"] == "retract":
        version = 6
    else:
        version = 4 if after else 2 if q.get("run") else 1
    items = [
        *(version, KINDS.index(q["kind"]), signer.lab, signer.id, at),
        bytes.fromhex("".join(parents).replace("-", "")),
        *(q.get(text, "") for text in ("subject", "verdict", "body")),
        [[piece["uri"], b""] for piece in q.get("evidence", [])],
        round(q["confidence"] * 10000) if "confidence" in q else None,
        sum(DROPS[part] for part in q.get("drop", [])),
        *(0, q.get("run", ""), b"", after, *newest, built, b"", 0, 0, fixed, *listing),
    ]
    payload = encode(items[: {1: 13, 2: 14, 4: 16, 6: 21, 8: 27}[version]])
    latest = max([after + 1 if after else at] + [clock(p) + 1 for p in parents])
    return f"{latest:016x}-{hashlib.sha256(payload).hexdigest()}"


def finding_id(request: Json) -> str:
    by, first, second = "verdict", request["subject"], request.get("verdict")
    if "same_as" in request:
        by, (first, second) = "pair", sorted([first, request["same_as"]])
    elif not second:
        by, second = "body", request["body"]
    size = len(first.encode()).to_bytes(4)
    return hashlib.sha256(
        f"echomem finding by {by} 1\n".encode() + size + (first + second).encode()
    ).hexdigest()
