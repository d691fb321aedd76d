"""Gives a history to a node that is cut off, in a random order and with restarts, and checks it on the way."""

from pager import Pager
from reads import *
from watches import Watch


async def deliver(node, claims, end, records, p, base):
    held = {r.id for r in node.records}
    new = [r for r in records if r.id not in held]

    async def give(rs):
        if rs:
            need(
                (await node.call("/v1/records", {"records": [r.raw for r in rs]}))[0] == 200,
                "harness: records",
            )
            node.records += rs

    async def post(cs):
        code, _, out = await raw(node, "/v1/blocks", "".join(json.dumps(c.raw) + "\n" for c in cs).encode())
        need(code == 200 and b"refused" not in out, f"harness: import {code} {out[:200]}")

    await give([r for r in new if r.kind == 2])
    todo, order, left = [], [], R.sample(claims, len(claims))
    if R.random() < 0.3:
        left.sort(key=lambda c: c.id, reverse=True)
    while left:
        have = {c.id for c in todo}
        c = next(c for c in left if set(c.parents) <= have)
        todo.append(c)
        left.remove(c)
    for r in new:
        if r.kind in (3, 4, 7, 9):
            todo.insert(R.randint(0, len(todo)), r)
    models, watches, cursors = [Model([], node.records)], [], []
    watches += [Watch(node, p, models[0], 0) for _ in range(R.choice([1, 3, 18]))]
    for w in watches:
        w.models = models
        await w.open()
    folder = tempfile.mkdtemp(dir=node.dir.parent)
    pagers = [Pager(node, p, folder) for _ in range(3)]
    for pager in pagers:
        pager.start()
    dump["f"] = lambda: show(models[-1], order)
    while todo:
        if hasattr(todo[0], "issued"):
            await give([todo.pop(0)])
            models.append(Model(order, node.records))
        else:
            for _ in range(R.choice([1, 1, 3, 10])):
                if todo and not hasattr(todo[0], "issued"):
                    await post([todo[0]])
                    order.append(todo.pop(0))
                    models.append(Model(order, node.records))
        m = models[-1]
        if not m.c:
            continue
        await check(node, m, p, base, 0.25, order)
        for cur in cursors[:]:
            code, r = await node.call(url("/v1/findings", {**cur.q, "after": cur.next}))
            if code != 200:
                parted = cur.q.get("joined") and any(
                    m.worded(f, cur.q) and not set(group) <= set(m.group[f])
                    for f, group in models[cur.step].group.items()
                )
                differ("paging: refusal", (code, parted or cur.process is not node.process), (422, True), r)
                stats["cursors refused"] += 1
                cursors.remove(cur)
                continue
            cur.got += [x["id"] for x in r["findings"]]
            cur.next = r.get("next")
            cur.always &= set(m.matches(cur.q))
            for x in r["findings"]:
                finding("later page", m, x)
            if not cur.next:
                cursors.remove(cur)
                differ("paging: repeats", len(cur.got), len(set(cur.got)), cur.q)
                differ(
                    "paging: gaps",
                    sorted(f[:6] for f in cur.always - set(cur.got)),
                    [],
                    f"{cur.q} from {cur.step}",
                )
        if R.random() < 0.4:
            q = {**query(p), "limit": 1, **R.choice([{}, {"sort": "count"}])}
            r = await node.get(url("/v1/findings", q))
            if r.get("next"):
                cursors.append(
                    NS(
                        q=q,
                        process=node.process,
                        next=r["next"],
                        got=[x["id"] for x in r["findings"]],
                        always=set(m.matches(q)),
                        step=len(models) - 1,
                    )
                )
        if R.random() < 0.15:
            watches.append(Watch(node, p, m, len(models) - 1))
            watches[-1].models = models
            await watches[-1].open()
        for pager in pagers:
            if R.random() < 0.05:
                pager.kill()
                pager.start()
        for w in watches:
            if w.lazy and R.random() < 0.3:
                await (w.close() if w.task else w.open())
        if R.random() < float(os.environ.get("RESTART", 0.01)):
            for w in watches:
                await w.close()
            node.kill(R.choice([signal.SIGKILL, signal.SIGTERM]))
            stats["restarts"] += 1
            if R.random() < 0.3:
                shutil.rmtree(node.dir / "data/index", ignore_errors=True)
            node.start()

            async def back():
                try:
                    return (await node.call(url("/v1/findings", {"limit": 1})))[0] == 200
                except DOWN:
                    return False

            await until(back, 30, "harness: restart")
    await check(node, models[-1], p, base, 1, order)
    await asyncio.gather(*(pager.judge(models[-1]) for pager in pagers))
    await post(end)
    for w in watches:
        w.lazy = False
        for _ in range(1000):
            if w.done.is_set():
                break
            await w.open()
            await asyncio.sleep(0.01)
        differ("watch: reaches the end", w.done.is_set(), True, f"{w.q} {w.task}")
        await w.close()
        if not w.gone:
            w.judge(models)
