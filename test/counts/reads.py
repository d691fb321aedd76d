"""Holds a node's answers against the model, and against those of other nodes."""

from probe import *


def finding(what, m, got, whole=True):
    f = got["id"]
    n, j = m.ev[f].n, m.jev[f].n
    val = lambda d, k: us(d.get(k)) if k.endswith("_at") else d.get(k, "" if k == "resolved_by" else 0)
    ctx = f"{f[:6]} {got['subject']} {got['verdict']}"
    for k in n:
        if whole is True or k not in whole:
            differ(f"{what}: {k}", val(got, k), n[k], ctx)
    differ(
        f"{what}: joined", (got["joined_count"], got["joined_open_count"]), (j["count"], j["open_count"]), ctx
    )
    differ(f"{what}: holds", got.get("holds", False), m.holds.get(f, False), ctx)
    g, fs = got.get("group"), m.group[f]
    differ(
        f"{what}: group", g and (g["findings"], g["oldest"]), (len(fs), fs[0]) if len(fs) > 1 else None, ctx
    )
    for k in (
        ("cited", "last_at", "methods", "nodes", "resolved_by", "resolved_at") if g and len(fs) > 1 else ()
    ):
        differ(f"{what}: group {k}", val(g, k), j[k], ctx)


def ordered(m, q):
    got = m.matches(q)
    key = lambda f: (-m.age(f), f)
    return sorted(got, key=lambda f: ((-got[f],) if "sort" in q else ()) + key(f))


async def check(node, m, p, base, share, order=None, asker=True):
    some = lambda xs, k=1: [x for x in xs if R.random() < share * k]
    for f in some(m.said):
        r = await node.get(url(f"/v1/findings/{f}", {"joined": True} if R.random() < 0.5 else {}))
        finding("finding", m, r)
        differ(
            "finding: witnesses",
            {w["origin"]: w["id"] for w in r.get("witnesses", [])},
            m.ev[f].witnesses,
            f[:6],
        )
    for f in some(m.said):
        r, e = await node.get(url(f"/v1/findings/{f}/explain")), m.ev[f]
        finding("explain", m, r["finding"])
        differ("explain: witnesses", {w["origin"]: w["id"] for w in r["witnesses"]}, e.witnesses, f[:6])
        differ(
            "explain: seen_since",
            {w["origin"]: w["id"] for w in r.get("seen_since", [])},
            m.jev[f].seen_since,
            f[:6],
        )
        differ(
            "explain: uncounted",
            {w["origin"]: (w["id"], w["reason"]) for w in r["uncounted"]},
            e.uncounted,
            f[:6],
        )
        differ("explain: own_evidence", r["own_evidence"], e.own_evidence, f[:6])
        differ("explain: echoes", r["echoes"], e.n["claims"] - e.n["count"], f[:6])
        differ(
            "explain: members",
            [x["id"] for x in r.get("members", [])],
            m.group[f] * (len(m.group[f]) > 1),
            f[:6],
        )
        s = m.said[f]
        if not s.same:
            kin = [g for g, t in m.said.items() if g != f and not t.same and t.subject == s.subject]
            differ("explain: rivals", sorted(x["id"] for x in r["rivals"]), sorted(kin), f[:6])
            differ(
                "explain: rivals' order",
                [x["count"] for x in r["rivals"]],
                sorted((m.ev[g].n["count"] for g in kin), reverse=True),
                f[:6],
            )
            reach = {s.subject}
            for _ in m.holds:
                reach |= {
                    x
                    for g, h in m.holds.items()
                    if h and {m.said[g].subject, m.said[g].same} & reach
                    for x in (m.said[g].subject, m.said[g].same)
                }
            links = [
                g
                for g, h in m.holds.items()
                if m.ev[g].n["count"]
                and (m.said[g].subject in reach if h else s.subject in (m.said[g].subject, m.said[g].same))
            ]
            differ("explain: links", sorted(x["id"] for x in r.get("links", [])), sorted(links), f[:6])
            gave = defaultdict(set)
            for c in m.inf[f]:
                for _, h in (
                    c.evidence
                    if c.kind == "observe" and m.origin(c) in e.witnesses and not m.revoked(c)
                    else ()
                ):
                    gave[h.hex()].add(m.origin(c))
            listed = defaultdict(set)
            for x in r["shared_evidence"]:
                listed[x.get("sha256")] |= set(x["origins"])
            if not any(x.get("withheld") for x in r["shared_evidence"]) and not ODD:
                differ(
                    "explain: shared hashes",
                    [h[:2] for h, os_ in gave.items() if h and len(os_) > 1 and not os_ <= listed[h]],
                    [],
                    f[:6],
                )
        for x in r.get("members", []) + r.get("links", []) + r["rivals"]:
            finding("explain's others", m, x, ["cited_withdrawn"])
    for c in some(m.c.values(), 0.4):
        r, src = await node.get(url(f"/v1/claims/{c.id}")), c
        while src.kind == "relay":
            src = m.c[src.parents[0]]
        roots = [m.c[x] for x in m.roots[c.id] if not m.revoked(m.c[x])]
        count, standing = (
            len({m.origin(x) for x in roots}),
            len({m.origin(x) for x in roots if not m.w[x.id]}),
        )
        differ("claim: count", (r["count"], r["finding"]), (count, m.f[c.id]), c.id[17:21])
        st = m.ev[m.f[c.id]].status.get(src.id)
        if c.states:
            differ(
                "claim: stands", (r["stands"], r.get("reason", "stands")), (st == "stands", st), c.id[17:21]
            )
        if src.states and not m.revoked(src):
            differ(
                "claim: retracted",
                r.get("retracted", False),
                bool(m.w[src.id]) or st == "roots_withdrawn",
                c.id[17:21],
            )
        r = await node.get(url(f"/v1/claims/{c.id}/roots"))
        differ(
            "roots",
            (r["count"], r["standing"], r["roots"]),
            (count, standing, len(m.roots[c.id])),
            c.id[17:21],
        )
        r = await node.get(url(f"/v1/claims/{c.id}/" + R.choice(["explain", "lineage"])))
        differ("claim's explain", (r["count"], r["standing"]), (count, standing), c.id[17:21])
        b = R.choice(list(m.c))
        A, B = m.roots[c.id], m.roots[b]
        r = await node.get(url("/v1/compare", {"a": c.id, "b": b}))
        differ(
            "compare",
            (r["shared"], r["only_a"], r["only_b"], r["new_origins"]),
            (
                len(A & B),
                len(A - B),
                len(B - A),
                len({m.origin(m.c[x]) for x in A | B if not m.revoked(m.c[x])}) - count,
            ),
        )
        k, v, want = R.choice(
            [
                ("on", c.id, lambda x: c.id in x.parents),
                ("about", c.id, lambda x: c.id in x.about),
                ("finding", m.f[c.id], lambda x: m.f[x.id] == m.f[c.id]),
                ("agent", m.origin(c), lambda x: m.origin(x) == m.origin(c)),
            ]
        )
        q = {k: v, "limit": R.choice([1, 3, 100])}
        if k == "agent":
            q["since"] = base - 2 * TICK
            q["until"] = base + 1000 * TICK
        elif R.random() < 0.3:
            q["agent"] = m.origin(m.c[b])
        if R.random() < 0.3:
            q["since"] = m.c[b].clock
        if R.random() < 0.3:
            q["until"] = max(R.choice(list(m.c.values())).clock, q.get("since", 0) + 1)
        got = [x["id"] for x in await pages(node, "/v1/claims", q, "claims")]
        if k == "agent":
            got = [x for x in got if x in m.c]  # other histories have this agent too
        want = [
            x.id
            for x in order or m.c.values()
            if want(x)
            and q.get("agent", m.origin(x)) == m.origin(x)
            and q.get("since", 0) <= x.clock < q.get("until", 1 << 62)
        ]
        differ(f"claims: {k}", *((got, want) if order else (sorted(got), sorted(want))), q)
    for _ in some(range(14)):
        q = {**query(p), "limit": R.choice([1, 2, 100])}
        if R.random() < 0.4:
            q["sort"] = "count"
        if R.random() < 0.25:
            q["since"] = base + R.randrange(SIZE) * TICK
        got = await pages(node, "/v1/findings", q, "findings")
        for x in got:
            finding("list", m, x)
        want = ordered(m, q)
        differ("list: set", sorted(x["id"][:6] for x in got), sorted(f[:6] for f in want), q)
        if "sort" in q or "prefix" not in q:
            rank = lambda f: (m.matches(q).get(f) if "sort" in q else 0, m.age(f))
            differ("list: order", [rank(x["id"]) for x in got], [rank(f) for f in want], q)
    for want in (2, 3) if asker else ():
        if R.random() > share * 2:
            continue
        r = await node.get(url("/v1/next", {"prefix": p, "want": want, "limit": 100, "patience": "1s"}))
        me = node.agents[0]["name"]
        judged = {
            c.subject for c in m.c.values() if c.states and not c.copy and c.verdict and m.origin(c) == me
        }
        reported = lambda n: n["open_count"] or n["copies"] and not n["resolved_by"]
        ok = [
            f
            for f, s in m.said.items()
            if not s.same
            and not any(m.said[g].subject in judged for g in m.group[f])
            and not any(c.states and not c.copy and m.origin(c) == me for g in m.group[f] for c in m.inf[g])
            and reported(m.ev[f].n)
            and reported(m.jev[f].n)
            and m.jev[f].n["open_count"] < want
        ]
        # Of a joined bug's members that need a witness, any one is given.
        given = [x["id"] for x in r["findings"]]
        ok = [f for f in ok if f == next((g for g in given if g in ok and g in m.group[f]), f)]
        differ(
            "next",
            sorted(x["id"][:6] for x in r["findings"]),
            sorted(f[:6] for f in ok),
            f"want {want} waiting {r['waiting']}",
        )
        for x in r["findings"]:
            finding("next's finding", m, x)


def unlike(a, b, at=""):
    """Where two answers first differ, but for what may differ between nodes."""
    if isinstance(a, dict) and isinstance(b, dict):
        return next(
            (
                d
                for k in sorted(
                    {*a, *b} - {"connected", "roster", "synced_at", "accepted_at", "next", "loosened"}
                )
                if (d := unlike(a.get(k), b.get(k), f"{at}.{k}"))
            ),
            None,
        )
    if isinstance(a, list) and isinstance(b, list) and len(a) == len(b):
        return next((d for x, y in zip(a, b) if (d := unlike(x, y, at))), None)
    return None if a == b else (at, a, b)


async def alike(nodes, m, p):
    """Nodes that hold the same must answer the same, in the fields that the model lacks too."""
    paths = [
        url(f"/v1/findings/{f}{x}", q)
        for f in m.said
        for x, q in (("", {}), ("", {"joined": True}), ("/explain", {}), ("/explain", {"limit": 1}))
    ]
    paths += [
        url(f"/v1/claims/{c}{x}")
        for c in R.sample(list(m.c), min(len(m.c), 25))
        for x in ("", "/explain", "/lineage", "/roots")
    ]
    paths += [url("/v1/compare", {"a": R.choice(list(m.c)), "b": R.choice(list(m.c))}) for _ in range(20)] + [
        url("/v1/findings", query(p)) for _ in range(10)
    ]
    for path in paths:
        first, *rest = [await n.get(path) for n in nodes]
        for r in rest:
            d = unlike(first, r)
            differ(
                f"alike: {re.sub('[0-9a-f-]{64,}', '', path.split('?')[0])} {d[0] if d else ''}",
                d and d[1],
                d and d[2],
                path,
            )


async def extras(lab, node, m, claims, records, base, scratch):
    dump["f"] = lambda: show(m, claims)
    authority = (await node.status())["authority"]
    for f in R.sample(sorted(m.said), min(int(os.environ.get("PROOFS", 3)), len(m.said))):
        file = scratch / "proof"
        file.unlink(missing_ok=True)
        code, out = await cli(node, "export", "--finding", f, file, "--dir", node.dir)
        differ("proof: export", code, 0, f"{f[:6]} {out}")
        if code:
            continue
        code, out = await cli(node, "verify", file, "--trust", authority, "--json")
        r = json.loads(out)
        for k in ("count", "open_count", "nodes", "methods", "cited"):
            if k in r:
                differ(f"proof: {k}", r[k], m.ev[f].n[k], f[:6])
        if "witnesses" in r:
            differ(
                "proof: witnesses", {w["origin"]: w["id"] for w in r["witnesses"]}, m.ev[f].witnesses, f[:6]
            )
    for _ in range(4):
        name, a = m.origin(R.choice(claims)), base + R.randrange(SIZE) * 1000
        b = a + R.choice([1, 5, 20]) * 1000
        r = await node.get(url("/v1/preview/void", {"agent": name, "since": a, "until": b}))
        after = Model(m.c.values(), records + [NS(kind=7, name=name, since=a, until=b - 1)])
        differ(
            "preview: falls",
            {x["id"][:6]: x["count_after"] for x in r["findings"]},
            {f[:6]: after.ev[f].n["count"] for f in m.said if after.ev[f].n["count"] < m.ev[f].n["count"]},
            f"{name} {a % 10**9} {b % 10**9}",
        )
        differ(
            "preview: raised",
            r["raised"],
            sum(any(after.ev[f].n[k] > m.ev[f].n[k] for k in ("count", "open_count")) for f in m.said),
            f"{name} {a % 10**9} {b % 10**9}",
        )
