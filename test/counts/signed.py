"""Reads signed blocks and records, as docs/reference/formats.md tells."""

import base64
import hashlib
import struct
from types import SimpleNamespace as NS


def cbor(b, i=0):
    major, n = b[i] >> 5, b[i] & 31
    i += 1
    if major == 7:
        return {20: False, 21: True, 22: None}[n], i
    if n >= 24:
        w = 1 << (n - 24)
        n = int.from_bytes(b[i : i + w], "big")
        i += w
    if major == 0:
        return n, i
    if major == 1:
        return -1 - n, i
    if major == 2:
        return b[i : i + n], i + n
    if major == 3:
        return b[i : i + n].decode(), i + n
    out = []
    for _ in range(n * (2 if major == 5 else 1)):
        v, i = cbor(b, i)
        out.append(v)
    return (dict(zip(out[::2], out[1::2])) if major == 5 else out), i


def digest(name):
    return hashlib.sha256(name.encode()).digest()[:16] if name else b""


def ids(b):
    return [b[i : i + 8].hex() + "-" + b[i + 8 : i + 40].hex() for i in range(0, len(b), 40)]


def finding_id(subject, verdict, body, same=""):
    if same:
        tag, (subject, rest) = "pair", sorted([subject, same], key=str.encode)
    else:
        tag, rest = ("verdict", verdict) if verdict else ("body", body)
    s = subject.encode()
    return hashlib.sha256(
        f"echomem finding by {tag} 1\n".encode() + len(s).to_bytes(4, "big") + s + rest.encode()
    ).hexdigest()


def block(b):
    a = cbor(base64.b64decode(b["payload"]))[0]
    a += ["", b"", 0, b"", b"", "", "", 0, b"", 0, 0, 0, b""][len(a) - 13 :]
    if a[23]:  # a copy's run, report and built_at take no part in a count
        a[13], a[16], a[20], a[22] = "", b"", 0, 0
    c = NS(
        id=b["id"],
        raw=b,
        version=a[0],
        kind=["", "observe", "relay", "derive", "retract", "resolve"][a[1]],
        enrolment=a[3],
        at=a[4],
        parents=ids(a[5]),
        subject=a[6],
        verdict=a[7],
        body=a[8],
        evidence=a[9],
        run=digest(a[13]),
        runname=a[13],
        about=ids(a[14]),
        own=a[15] + 1 if a[15] else a[4],
        report=a[16],
        key=a[17],
        method=a[18],
        same=a[19],
        built=max(a[20], a[22]),
        copy=bool(a[23]),
        fixed=a[24],
        seen=list(struct.iter_unpack(">4sQQ", a[25])),
        clock=int(b["id"][:16], 16),
    )
    c.states = c.kind in ("observe", "derive")
    return c


def record(text):
    p = base64.b64decode(text)[:-64]
    r = cbor(p)[0]
    return NS(
        id=hashlib.sha256(p).digest()[:16],
        raw=text,
        kind=r[2],
        issued=r[3],
        name=r.get(4),
        node=r.get(6),
        since=r.get(12, 0),
        until=r.get(13, 0),
        named=ids(r.get(170, b"")),
        curator=r.get(30, False),
        fields=r,
    )
