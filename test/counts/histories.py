"""Publishes a dense random history on real nodes."""

from reads import *


async def generate(lab, gens, agents, p, base):
    claims, key = [], ["--authority", lab.root / "authority.key"]
    subjects, names = (
        [p + s for s in R.sample(["a", "b", "ab", "c", "d"], R.randint(2, 5))],
        [f"r{i}" for i in range(R.choice([2, 4, 8]))],
    )
    pr = {
        k: R.choice(v)
        for k, v in dict(
            run=[0, 0.3, 0.8],
            report=[0, 0.5],
            key=[0, 0.3, 0.7],
            method=[0, 0.5],
            built=[0, 0.3],
            back=[0, 0.3, 0.8],
            ev=[0, 0.6],
            copy=[0, 0.15, 0.5],
        ).items()
    }
    weights = [
        5,
        R.choice([1, 4]),
        1,
        R.choice([0, 0.5, 2]),
        R.choice([0, 0.5, 1]),
        R.choice([0, 1, 2]),
        R.choice([0, 0.15]),
        R.choice([0, 0, 0.1]),
    ]
    if R.random() < 0.2:
        weights[7] = 0.4
    if R.random() < 0.2:
        pr.update(run=0.7, key=0.7, back=0.6)
        weights[1], weights[3], weights[6] = 4, 1, 0.2
    who, hit = R.sample(sorted(agents), R.randint(3, 6)), lambda k: R.random() < pr[k]
    verdicts = R.choice([["x"], ["x", "x", "y", ""]])

    async def records():
        return [record(r) for r in (await gens[0].get("/v1/records"))["records"]]

    async def publish(node, index, req):
        code, r = await node.call("/v1/claims", req, index)
        if code not in (201, 202):
            stats[f"publish {code} {r.get('detail', '')[:40]}"] += 1
            return
        code, b = await node.call(url(f"/v1/claims/{r['id']}/block"))
        if code == 403:
            b = json.loads(
                subprocess.run(
                    [
                        "curl",
                        "-s",
                        node.api + url(f"/v1/claims/{r['id']}/block"),
                        "-H",
                        "Authorization: Bearer " + node.agents[0]["token"],
                        "-H",
                        "Operator-Token: " + (node.dir / "operator.token").read_text().strip(),
                    ],
                    capture_output=True,
                ).stdout
            )
        c = block(b)
        c.who = r["agent"]
        if all(c.id != x.id for x in claims):
            claims.append(c)
        return c

    async def settle():
        for _ in range(2000):
            if len({(s["digest"], s["pending"]) for s in [await n.status() for n in gens]}) == 1:
                return
            await asyncio.sleep(0.005)
        raise Short("harness: the publishers do not agree")

    for i in range(SIZE):
        name = R.choice(who)
        node, index = agents[name]
        at = base + (R.randrange(SIZE) if hit("back") else i - R.randrange(2)) * TICK
        if os.environ.get("WILD") == "1" and R.random() < 0.3:
            at = R.choice([0, 1, 2, 3, 2**24, 2**32, 2**50, int(time.time() * 1e6) + 5 * 10**8])
        if ODD and claims and R.random() < 0.2:  # what only a node that lacks the parent will sign
            kind = R.choice(["retract", "resolve", "relay", "derive", "observe"])
            lone = lab.nodes[5]
            index = R.randrange(2)
            req = (
                {"kind": kind, "at": iso(at), "parents": [R.choice(claims).id]}
                if kind != "observe"
                else {"kind": kind, "at": iso(at)}
            )
            if kind in ("derive", "observe"):
                req.update(subject=R.choice(subjects), verdict="x")
            if c := await publish(lone, index, req):
                await raw(gens[0], "/v1/blocks", (json.dumps(c.raw) + "\n").encode())
                await settle()
                stats["odd " + kind] += 1
            continue
        if ODD and claims and R.random() < 0.03 and (c := R.choice(claims)).states:
            await settle()
            stats[f"withhold {(await cli(gens[0], 'withhold', c.id, *key))[0]}"] += 1
        kind = R.choices(
            ["observe", "derive", "relay", "retract", "resolve", "link", "void", "enrol"], weights
        )[0]
        req = {"kind": kind, R.choice(["at", "default_at"]): iso(at)}
        mine, citable = (
            [c for c in claims if c.who == name],
            [c for c in claims if c.kind in ("observe", "derive", "relay")],
        )
        if kind == "void":
            a = base + R.randrange(SIZE) * TICK
            await command(
                gens[0],
                "void",
                "agent",
                name,
                "--since",
                iso(a),
                "--until",
                iso(a + R.choice([1, 5, 20]) * TICK),
                "--dated-only",
                *key,
            )
            await settle()
            continue
        if kind == "enrol":
            if R.random() < 0.4:
                await command(gens[0], "revoke", "agent", name, *key)
                await settle()
            node = R.choice(gens)
            r = json.loads(
                (
                    await command(
                        gens[0],
                        "enrol",
                        "agent",
                        name,
                        "--node",
                        node.name,
                        "--replace",
                        *[f"--curator={R.choice(['true', 'false', 'false'])}"] * bool(weights[5]),
                        "--json",
                        *key,
                    )
                ).split("\n")[0]
            )
            node.agents.append(
                {
                    "name": name,
                    "token": json.loads((node.dir / "agents" / f"{name}.key").read_text())["token"],
                }
            )
            agents[name] = node, len(node.agents) - 1

            async def works():
                return (await node.call("/v1/status", None, len(node.agents) - 1))[0] == 200

            await until(works, 20, "harness: a new token")
            await settle()
            continue
        if kind in ("observe", "derive", "link"):
            req["subject"] = R.choice(subjects)
            if kind == "link":
                req.update(kind="observe", same_as=R.choice([s for s in subjects if s != req["subject"]]))
            elif v := R.choice(verdicts):
                req["verdict"] = v
            else:
                req["body"] = "text"
            if kind != "derive" and hit("run"):
                req["run"] = R.choice(names)
                if hit("report"):
                    req["report"] = R.choice(names)
            if kind != "derive" and hit("copy"):
                req["copy"] = True
            if hit("key"):
                req["key"] = R.choice([req.get("report"), req.get("run"), None]) or R.choice(names)
            if hit("method"):
                req["method"] = R.choice("lmn")
            if kind != "derive" and hit("built"):
                req["built_at"] = iso(max(at - R.randrange(SIZE // 2) * TICK, 0))
            if hit("ev"):
                req["evidence"] = [
                    R.choice([{"uri": u}, {"sha256": h}, {"uri": u, "sha256": h}])
                    for u, h in [
                        (f"f:{R.randrange(5)}", R.choice("12345") * 64) for _ in range(R.randint(1, 2))
                    ]
                ]
            if claims and R.random() < 0.2:
                req["about"] = [R.choice(claims).id]
        pool = {
            "derive": [c for c in citable if c.who == name and c.kind != "relay"]
            if R.random() < 0.85
            else citable,
            "relay": citable,
            "retract": [c for c in mine if c.states or c.kind == "resolve"],
            "resolve": [c for c in claims if c.states],
        }.get(kind)
        if pool == []:
            continue
        if pool:
            req["parents"] = [
                c.id for c in R.sample(pool, min(len(pool), R.randint(1, 3) if kind == "derive" else 1))
            ]
        await publish(node, index, req)
        if R.random() < 0.06:
            await settle()
            m = Model(claims, await records())
            dump["f"] = lambda: show(m, claims)
            await check(gens[0], m, p, base, 0.4, asker=False)
    await settle()
    history = claims[:]
    end = [
        await publish(
            n, 0, {"kind": "observe", "subject": p + "azz", "verdict": "x", "method": n.name, "at": iso(base)}
        )
        for n in gens
    ]
    await settle()
    return history, end, await records()
