"""Runs a real pager, which is killed at random, and holds its reports and its questions against the model.

Its node is cut off, so it must report all that stands, and no fall but that of a regression.
"""

from probe import *


class Pager:
    def __init__(g, node, p, folder):
        g.node, g.q, g.process = node, query(p, True), None
        g.condition = R.choice([None, ("x", 2), ("y", 1)])
        g.state, g.out = (Path(folder, f"{id(g)}.{name}") for name in ("state", "out"))
        if R.random() < 0.3:
            g.q["changes"] = True

    def start(g):
        flags = [f"--{k.replace('_', '-')}={v}" for k, v in g.q.items()]
        if g.condition:
            flags.append("--if={}:{}".format(*g.condition))
        with g.out.open("a") as out:
            command = [g.node.binary, "watch", "--json", "--stale", "--state", g.state, *flags]
            g.process = subprocess.Popen(command, env=g.node.env(), stdout=out, stderr=subprocess.DEVNULL)

    def kill(g):
        differ("pager: it runs", g.process.poll(), None, g.q)
        g.process.kill()
        g.process.wait()

    def reports(g):
        """Each once, though a kill may have repeated it."""
        return {r["report"]: r for r in map(json.loads, g.out.read_text().split("\n")[:-1])}

    def count(g, report):
        return report["joined_" * ("joined" in g.q) + "open_" * ("open" in g.q) + "count"] * (
            "changes" in g.q
        )

    def bug(g, m, f):
        return m.group[f][0] if "joined" in g.q else f

    def told(g, m):
        last = {r["id"]: r for r in g.reports().values()}
        return sorted((g.bug(m, f), g.count(r)) for f, r in last.items() if not r.get("fell"))

    def meets_condition(g, m, f, nodes):
        verdict, least = g.condition
        place, numbers = (m.root, m.jev) if "joined" in g.q else (str, m.ev)
        return any(
            s.verdict == verdict
            and place(s.subject) == place(m.said[f].subject)
            and numbers[other].n["count"] >= least
            and numbers[other].n["nodes"] >= nodes
            for other, s in m.said.items()
        )

    def due(g, m, by_the_node=False):
        """The pager holds a condition to the threshold's nodes too. A node holds it only to its count."""
        nodes = 0 if by_the_node else g.q.get("min_nodes", 0)
        return sorted(
            (g.bug(m, f), count * ("changes" in g.q))
            for f, count in m.matches(g.q, True).items()
            if not g.condition or g.meets_condition(m, f, nodes)
        )

    async def judge(g, m):
        await asyncio.sleep(1)
        give_up = now() + 30
        while not set(g.due(m)) <= set(g.told(m)) and now() < give_up:
            await asyncio.sleep(0.2)
        g.kill()
        differ("pager: missed", set(g.due(m)) - set(g.told(m)), set(), f"{g.q} {g.condition}")
        question = {k: v for k, v in g.q.items() if k != "changes"}
        if g.condition:
            question["if"] = "{}:{}".format(*g.condition)
        answers = [await g.node.get(url(f"/v1/findings/{f}/standing", question)) for f in m.said]
        stand = sorted((g.bug(m, a["id"]), g.count(a)) for a in answers if a.get("leader") == a["id"])
        differ("pager: answers", stand, g.due(m, by_the_node=True), question)
        reports, standing = g.reports(), {}
        differ("pager: numbers", list(reports), list(range(1, len(reports) + 1)), g.q)
        for r in reports.values():
            is_now = None if r.get("fell") else g.count(r)
            differ("pager: news", standing.get(r["id"]) != is_now, True, f"{g.q} {r['report']}")
            differ("pager: a fall", "fell" in r and "regressed" not in r, False, f"{g.q} {r}")
            standing[r["id"]] = is_now
