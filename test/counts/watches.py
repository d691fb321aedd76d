"""Reads a watch that breaks and resumes at random, and holds its events against the model."""

from probe import *


class Watch:
    def __init__(w, node, p, m, step):
        w.node, w.q, w.events, w.last, w.task, w.step, w.done, w.p, w.gone = (
            node,
            query(p, True),
            [],
            None,
            None,
            step,
            asyncio.Event(),
            p,
            False,
        )
        if R.random() < 0.5:
            w.q["changes"] = True
        if w.q.get("joined") and R.random() < 0.4:
            w.q["regroups"] = True
        w.lazy, w.models, w.breaks = R.random() < 0.5, [m], random.Random(R.random())
        if step and R.random() < 0.3:
            w.q["from"] = "now"

    async def open(w):
        if w.task or w.gone:
            return
        opened = asyncio.Event()
        w.task = asyncio.create_task(w.read(opened))
        await opened.wait()

    async def close(w):
        if w.task:
            w.task.cancel()
            await asyncio.gather(w.task, return_exceptions=True)
            w.task = None

    async def read(w, opened):
        known = len(w.models) - 1
        reader, writer = await w.node._dial()
        try:
            writer.write(
                (
                    f"GET {url('/v1/watch', w.q)} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {w.node.agents[0]['token']}\r\n"
                    + (f"Last-Event-ID: {w.last}\r\n" if w.last else "")
                    + "\r\n"
                ).encode()
            )
            head = (await reader.readuntil(b"\r\n\r\n")).decode()
            if " 200 " not in head[:15]:
                w.gone = head[9:12]
                stats["watch refused " + w.gone] += 1
                w.done.set()
                return
            rest = b""
            async for chunk in chunks(
                reader, dict(l.lower().split(": ", 1) for l in head.strip().split("\r\n")[1:])
            ):
                *events, rest = (rest + chunk).split(b"\n\n")
                for e in events:
                    e = dict(l.split(": ", 1) for l in e.decode().split("\n") if ": " in l)
                    w.last = e.get("id", w.last)
                    opened.set()
                    if "data" in e:
                        d = {**json.loads(e["data"]), "known": known}
                        if d["subject"] == w.p + "azz":
                            w.done.set()
                        else:
                            w.events.append(d)
                        if w.lazy and not w.done.is_set() and w.breaks.random() < 0.15:
                            w.task = None
                            return
            w.task = None
            stats["watch ended by the node"] += 1
        finally:
            opened.set()
            writer.close()

    def judge(w, models):
        want, got, was = defaultdict(list), defaultdict(list), {}
        for i, m in enumerate(models[w.step :], w.step):
            now = {
                f: (n if w.q.get("changes") else 0, m.group[f] if w.q.get("regroups") else 0)
                for f, n in m.matches(w.q, True).items()
            }
            for f in set(now) | set(was):
                if now.get(f) != was.get(f) and not (i == w.step and "from" in w.q):
                    want[f].append((now[f][0] if f in now else "fell", i))
            was = now
        for e in w.events:
            got[e["id"]].append(
                (
                    "fell"
                    if e.get("fell")
                    else e["joined_" * bool(w.q.get("joined")) + "open_" * bool(w.q.get("open")) + "count"]
                    if w.q.get("changes")
                    else 0,
                    e,
                )
            )
        for f in set(want) | set(got):
            differ(
                "watch: events",
                [x[0] for x in got[f]],
                [x[0] for x in want[f]],
                f"{f[:6]} {w.q} lazy={w.lazy} from {w.step} {want[f]}",
            )
            for (_, e), (_, later) in zip(got[f], want[f][1:]):
                if later <= e["known"]:
                    differ(
                        "overtaken: synced_at",
                        e["synced_at"],
                        None,
                        f"{f[:6]} {w.q} {want[f]} opened at {e['known']}",
                    )
                else:
                    stats["synced"] += bool(e["synced_at"])
            for (_, e), (_, i) in zip(got[f], want[f]):
                state = lambda m: (
                    m.ev[f].n["count"],
                    m.ev[f].n["open_count"],
                    m.ev[f].n["nodes"],
                    m.ev[f].n["methods"],
                    m.ev[f].n["cited"],
                    m.jev[f].n["count"],
                    m.jev[f].n["open_count"],
                    m.ev[f].own_evidence,
                )
                mine = tuple(
                    e[k]
                    for k in "count open_count nodes methods cited joined_count joined_open_count own_evidence".split()
                )
                differ(
                    "watch: numbers",
                    mine,
                    mine if any(state(m) == mine for m in models[i:]) else state(models[i]),
                    f"{f[:6]} {w.q} step {i}",
                )
