"""Makes random queries, and notes each answer that differs from the model."""

from urllib.parse import urlencode
from faults import *
from model import *

R = random.Random(SEED)
SIZE = int(os.environ.get("SIZE", 50))
ODD = os.environ.get("ODD") == "1"
TICK = 1000  # microseconds between claims
EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
iso = lambda us: (EPOCH + timedelta(microseconds=us)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
us = lambda s: (datetime.fromisoformat(s) - EPOCH) // timedelta(microseconds=1) if s else 0
stats, seen, dump = defaultdict(int), defaultdict(int), {}


def differ(what, got, want, ctx=""):
    stats[what.split(":")[0]] += 1
    if got != want:
        seen[what] += 1
        if seen[what] <= int(os.environ.get("SHOW", 2)):
            print(f"DIFF {what}: got {got!r} want {want!r} {ctx}"[:900], flush=True)
            Path(
                tempfile.gettempdir(), f"diff-{SEED}-{re.sub('[^a-z_]+', '-', what)}-{seen[what]}.txt"
            ).write_text(f"{got}\n{want}\n{ctx}\n" + dump["f"]())


def show(m, order):
    short = lambda i: f"{int(i[:16], 16) % 10**9}/{i[17:21]}"
    return "\n".join(
        f"{short(c.id)} {m.origin(c)}@{m.enr[c.enrolment].node} {c.kind} f={m.f[c.id][:6]} {c.subject} {c.same} {c.verdict} at={c.at % 10**9} own={c.own % 10**9} built={c.built % 10**9} run={c.runname}:{c.run.hex()[:4]} rep={c.report.hex()[:4]} key={c.key.hex()[:4]} m={c.method} ev={[(u, h.hex()[:2]) for u, h in c.evidence]} {[short(p) for p in c.parents]} {m.ev[m.f[c.id]].status.get(c.id, '')} {'REVOKED' * m.revoked(c)} {'VOID' * m.voided(c)}"
        for c in order
        if c.id in m.c
    )


def url(path, q={}):
    return (
        path
        + "?"
        + urlencode(
            {
                "stale": "true",
                **{
                    k: "true" if v is True else iso(v) if k in ("since", "until", "as_of") else v
                    for k, v in q.items()
                },
            }
        )
    )


def query(p, watch=False):
    q = {"prefix": p + R.choice(["", "", "", "a"])}
    if not watch and R.random() < 0.4:
        q = R.choice(
            [{"subject": p + R.choice(["a", "b", "ab"])}, {"q": p.upper() + R.choice(["", "b", " x"])}]
        )
    for k in ("open", "joined", "links"):
        if R.random() < (0.5 if k != "links" else 0.2) and not (k == "links" and "q" in q):
            q[k] = True
    if R.random() < 0.3:
        q["verdict"] = "x"
    for k, chance in (("count", 0.6), ("cited", 0.2), ("nodes", 0.2), ("methods", 0.2)):
        if R.random() < chance:
            q["min_" + k] = R.randint(1, 3)
    if watch and not any(k.startswith("min") for k in q):
        q["min_count"] = 2
    return q


async def pages(node, path, q, field):
    out, q = [], dict(q)
    for _ in range(2000):
        r = await node.get(url(path, q))
        out += r[field]
        if not r.get("next"):
            return out
        q["after"] = r["next"]
    raise Short("a list has no end")
