"""Works out every number from signed blocks and records alone, as docs/reference/counting.md tells for feature level 5."""

from collections import defaultdict
from signed import *


class Model:
    def __init__(m, claims, records):
        m.c = {c.id: c for c in sorted(claims, key=lambda c: c.id)}
        m.enr = {r.id: r for r in records if r.kind == 2}
        m.voids = [r for r in records if r.kind in (7, 12)]
        m.gone = {
            e.id
            for e in m.enr.values()
            for r in records
            if (r.kind == 4 and r.name == e.name or r.kind == 3 and r.name == e.node) and e.issued <= r.issued
        }
        m.f, m.roots, m.inf, m.said = {}, {}, defaultdict(list), {}
        for c in m.c.values():
            m.roots[c.id] = {c.id} if c.kind == "observe" else set().union(*(m.roots[p] for p in c.parents))
            f = m.f[c.id] = (
                finding_id(c.subject, c.verdict, c.body, c.same) if c.states else m.f[c.parents[0]]
            )
            m.inf[f].append(c)
            if c.states and f not in m.said:
                s, o = sorted([c.subject, c.same], key=str.encode) if c.same else (c.subject, "")
                m.said[f] = NS(
                    subject=s, same=o, verdict=c.verdict, body="" if c.verdict or c.same else c.body
                )
        m.w = {}
        for cs in m.inf.values():
            m.withdrawals(cs)
        m.home = {f: m.evaluate([c for c in cs if c.kind == "observe"]) for f, cs in m.inf.items()}
        m.grade, m.sound = (
            {},
            {},
        )  # 0 fallen, 1 on copies, 2 sound; by its parents alone, and with its own state
        for c in m.c.values():
            best = defaultdict(int)
            for p in c.parents:
                best[m.f[p]] = max(best[m.f[p]], m.sound[p][0])
            g = min(best.values()) if c.parents else 2 if m.home[m.f[c.id]].status[c.id] == "stands" else 1
            m.grade[c.id] = (
                g,
                set().union(*(m.sound[p][1] for p in c.parents if m.sound[p][0] == 2))
                if c.parents
                else {c.id},
            )
            m.sound[c.id] = (0, set()) if c.states and (m.revoked(c) or m.w[c.id]) else m.grade[c.id]
        m.ev = {f: m.evaluate(cs) for f, cs in m.inf.items()}
        m.join()

    def origin(m, c):
        return m.enr[c.enrolment].name

    def revoked(m, c):
        return c.enrolment in m.gone

    def voided(m, c):
        covering = (v for v in m.voids if v.name == m.origin(c) and v.since <= c.at <= v.until)
        return any(v.kind == 7 or c.id in v.named for v in covering)

    def honoured(m, r):
        return not m.revoked(r) and not m.voided(r) and m.origin(r) == m.origin(m.c[r.parents[0]])

    def withdrawals(m, cs):
        rs = [r for r in cs if r.kind == "retract" and m.c[r.parents[0]].states and m.honoured(r)]
        spent = {}
        for c in cs:
            if not c.states:
                continue
            o = m.origin(c)
            own = (
                "voided"
                if m.voided(c)
                else "retracted"
                if any(
                    m.origin(r) == o
                    and ((r.parents[0] == c.id or c.own < r.own) if r.version >= 6 else c.id < r.id)
                    for r in rs
                )
                else None
            )
            m.w[c.id] = own or (spent.get((o, c.key)) if c.key else None)
            if own and not m.revoked(c):
                for n in (c.key, c.report, c.run):
                    if n:
                        spent.setdefault((o, n), own)

    def label(m, r):
        return (r.run, r.report, bool(r.report) and r.key == r.report)

    def evaluate(m, cs):
        cs = sorted(cs, key=lambda c: c.id)
        st, act, live, users, first = {}, {}, {}, defaultdict(list), {}
        known = {}
        tested = lambda r: (r.built, True) if r.built else (r.at, False)  # and whether it is of code
        for c in cs:
            if not c.states:
                continue
            o, roots = m.origin(c), [m.c[r] for r in m.roots[c.id]]
            if any(m.origin(r) != o for r in roots):
                st[c.id] = "borrowed"
                continue
            if m.revoked(c):
                st[c.id] = "revoked"
                continue
            if m.voided(c):
                st[c.id] = "voided"
                continue
            many = len({m.label(r) for r in roots if r.run}) > 256
            for run, rep, by in (
                sorted({m.label(r) for r in roots if r.run and not m.revoked(r) and not m.voided(r)})
                if not many
                else []
            ):
                lead, tied = (rep, run) if by else (run, rep)
                act.setdefault(lead, lead)
                if tied:
                    act.setdefault(tied, act[lead])
            for at, n in sorted(
                (max((r.at, False), tested(r)) if r is c else m.home[m.f[r.id]].known[n], n)
                for r in roots
                if r.run and not many and not m.revoked(r) and not m.voided(r)
                for n in (r.run, r.report)
                if n
            ):
                known.setdefault(n, at)
            g, left = (
                (1 if c.copy else 2, [c])
                if c.kind == "observe"
                else (m.grade[c.id][0], [m.c[r] for r in m.grade[c.id][1]])
            )
            if m.w[c.id]:
                st[c.id] = m.w[c.id]
            elif many:
                st[c.id] = "too_many_runs"
            elif g < 2:
                st[c.id] = ["roots_withdrawn", "copied"][g]
            else:
                live[c.id] = left

        def judged(r):
            return [n for x in ([r.run, r.report] if m.label(r)[2] else [r.run]) for n in (x, act[x])]

        for cid, left in live.items():
            o = m.origin(m.c[cid])
            fresh = {
                m.f[r.id] for r in left if not r.run or not any(u != o for n in judged(r) for u in users[n])
            }
            st[cid] = "stands" if fresh == {m.f[r.id] for r in left} else "copied"
            gives = lambda r, n: tested(r) if r.id == cid else m.home[m.f[r.id]].time(n)
            for at, n in sorted(
                (gives(r, x), n)
                for r in left
                if r.run
                for x in (r.run, r.report)
                if x
                for n in ([x, act[x]] if x == r.run or m.label(r)[2] else [x])
            ):
                first.setdefault(n, at)
            for r in left:
                for n in (judged(r) + [r.report] * bool(r.report)) if r.run else []:
                    if st[cid] == "stands":
                        users[n].append(o)
        time = lambda n: min(first[n], known[n])

        standing = [c for c in cs if st.get(c.id) == "stands"]
        undone = {r.parents[0] for r in cs if r.kind == "retract" and m.honoured(r)}
        resolves = [
            c
            for c in cs
            if c.kind == "resolve"
            and m.c[c.parents[0]].states
            and not m.revoked(c)
            and not m.voided(c)
            and c.id not in undone
        ]
        resolve = max(resolves, key=lambda c: (c.at, c.id), default=None)

        def is_open(c):
            tags = bytes(4), digest(m.origin(c))[:4]
            named_by_any = any(c.id[17:33] in r.named for r in resolves)

            clock = int(c.id[:16], 16)
            by_id = any(
                r.parents[0] == c.id and r.named_from == clock and c.id[17:33] in r.named for r in resolves
            )

            def listed(at):
                if by_id and at == c.at:
                    return True
                by = [r for r in resolves if at != c.at or named_by_any or at < r.named_from]
                return any(t in tags and a <= at <= b for r in by for t, a, b in r.seen)

            by_date = lambda t: any(t <= (r.at, False) for r in resolves if not r.seen and not r.fixed)
            plain = {tested(r) for r in live[c.id] if not r.run}
            plain = plain - {(0, False)} or plain
            named = {
                time(n)
                for r in live[c.id]
                if r.run
                for n in (act[r.report if m.label(r)[2] else r.run], r.report or r.run)
            }

            def closed(t, alone):
                at, code = t
                if code:
                    return by_date(t) or any(at < r.fixed for r in resolves)
                return by_date(t) or listed(c.at) or alone and listed(at)

            if plain and not closed(max(plain), len(plain) == 1):
                return True
            mixed = len(plain) > 1 and not all(code for _, code in plain)
            if mixed and not by_date(max(plain)) and not listed(c.at):
                return True
            return not all(closed(t, True) for t in named)

        wit, meth, since = {}, {}, {}
        for c in standing:
            wit.setdefault(m.origin(c), c.id)
            if c.method:
                meth.setdefault(m.origin(c), c.method)
            if not resolve or is_open(c):
                since[m.origin(c)] = c.id
        beneath = lambda cs: [
            m.c[r]
            for r in set().union(*(m.roots[c.id] for c in cs if not m.revoked(c)))
            if not m.revoked(m.c[r])
        ]
        cited = {m.origin(r) for r in beneath(c for c in cs if c.states)}
        grounds = beneath(c for c in cs if c.kind == "derive")
        unc = {m.origin(c): (c.id, st[c.id]) for c in cs if c.states and m.origin(c) not in wit}
        givers = [c for c in cs if c.states and not c.copy and not m.revoked(c)]

        def same(a, p, b, q):
            if p[1] and q[1]:
                return p[1] == q[1]
            return (
                bool(p[0])
                and p[0] == q[0]
                and not (m.least_run(a) and m.least_run(b) and m.least_run(a) != m.least_run(b))
            )

        own = {
            m.origin(c)
            for c in standing
            for p in c.evidence
            if m.origin(next((b for b in givers if any(same(c, p, b, q) for q in b.evidence)), c))
            == m.origin(c)
        }

        def most(value):
            offers, taken = defaultdict(set), {}
            for c in standing:
                if resolve and is_open(c) and value(c):
                    offers[m.origin(c)].add(value(c))

            def place(o, asked):
                for v in offers[o]:
                    if v not in asked and (asked.add(v) or v not in taken or place(taken[v], asked)):
                        taken[v] = o
                        return True

            return sum(bool(place(o, set())) for o in list(offers))

        return NS(
            known=known,
            time=time,
            status=st,
            witnesses=wit,
            seen_since=since if resolve else {},
            uncounted=unc,
            own_evidence=len(own),
            curated=any(m.enr[c.enrolment].curator for c in standing),
            n=dict(
                open_nodes=most(lambda c: m.enr[c.enrolment].node),
                open_methods=most(lambda c: c.method),
                count=len(wit),
                copies=len({m.origin(c) for c in cs if st.get(c.id) == "copied"} - set(wit)),
                open_count=len(since),
                nodes=len({m.enr[m.c[i].enrolment].node for i in wit.values()}),
                methods=len(set(meth.values())),
                cited=len(cited),
                cited_withdrawn=len(
                    {m.origin(r) for r in grounds}
                    - set(wit)
                    - {m.origin(r) for r in grounds if not m.w[r.id]}
                ),
                claims=len(cs),
                relays=sum(c.kind == "relay" for c in cs),
                first_at=min((c.at for c in standing), default=0),
                last_at=max((c.at for c in standing), default=0),
                resolved_at=resolve.at if resolve else 0,
                resolved_by=m.origin(resolve) if resolve else "",
            ),
        )

    def least_run(m, c):  # the manual does not say which run a derivation has; this is the node's choice
        roots = [m.c[r] for r in m.roots[c.id]]
        return (
            min((r.runname for r in roots if r.runname), default="")
            if len({m.origin(r) for r in roots}) == 1
            else ""
        )

    def age(m, f):
        return m.inf[f][0].clock

    def join(m):
        m.holds = {f: m.ev[f].n["nodes"] > 1 or m.ev[f].curated for f, s in m.said.items() if s.same}
        top = {}

        def find(s):
            while s in top:
                s = top[s]
            return s

        for f, h in m.holds.items():
            a, b = find(m.said[f].subject), find(m.said[f].same)
            if h and a != b:
                top[a] = b
        groups = defaultdict(list)
        for f, s in m.said.items():
            groups[f if s.same else (find(s.subject), s.verdict, s.body)].append(f)
        m.group, m.jev, m.root = {}, {}, find
        for fs in groups.values():
            fs.sort(key=lambda f: (m.age(f), f))
            e = m.evaluate([c for f in fs for c in m.inf[f]]) if len(fs) > 1 else m.ev[fs[0]]
            for f in fs:
                m.group[f], m.jev[f] = fs, e

    def worded(m, f, q):
        s = m.said[f]
        both = [s.subject] + [s.same] * bool(s.same)
        return (
            (q.get("links") or not s.same)
            and s.subject.startswith(q.get("prefix", ""))
            and q.get("verdict", s.verdict) == s.verdict
            and q.get("subject", s.subject) in both
            and all(w.lower() in s.subject.lower() or w == s.verdict for w in q.get("q", "").split())
        )

    def matches(m, q, watch=False):
        """The findings that a list or a watch selects, each with the count that it goes by."""
        out = {}
        for f in m.said:
            if not m.worded(f, q) or q.get("joined") and f != next(g for g in m.group[f] if m.worded(g, q)):
                continue
            n = (m.jev if q.get("joined") else m.ev)[f].n
            count = n["open_count" if q.get("open") else "count"]
            if q.get("open") and (n["resolved_by"] or watch) and not count:
                continue
            if (
                count >= q.get("min_count", 0)
                and all(
                    n["open_" + k if q.get("open") and n["resolved_by"] and k != "cited" else k]
                    >= q.get("min_" + k, 0)
                    for k in ("cited", "nodes", "methods")
                )
                and n["last_at"] >= q.get("since", 0)
            ):
                out[f] = count
        return out
