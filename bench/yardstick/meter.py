"""What clients see of a lab during a fault."""

import asyncio
import contextlib
import re
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Coroutine, Sequence
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple, Self

from processes import Lab, Node, args, growth, now, quantile

# So many nodes are watched, and so many reads and probe claims are sent each second.
WATCHED, READS, PROBES = 16, 200, 20


class Read(NamedTuple):
    at: float
    sound: bool
    code: int
    connected: int
    node: Node


class Meter:
    """Reads from every node in turn, and sends probe claims through nodes that are never touched."""

    def __init__(self, lab: Lab, touched: Sequence[Node] = (), probed: list[Node] | None = None) -> None:
        self.lab = lab
        self.reads: list[Read] = []
        self.answers: Counter[int] = Counter()
        # When each probe was sent and acknowledged, by its number.
        self.sent: dict[int, float] = {}
        self.acked: dict[int, float] = {}
        # The cores' busy share in each second, the times that nodes took to return, and watermarks' ages.
        self.seconds: list[float] = []
        self.returns: list[float] = []
        self.ages: list[float] = []
        self.senders = [n for n in probed or lab.nodes if n not in touched]
        self.seen: dict[Node, dict[int, float]] = {
            n: {} for n in lab.random.sample(self.senders, min(WATCHED, len(self.senders)))
        }
        self.untouched = [n for n in lab.nodes if n not in touched]

    async def begin(self) -> Self:
        self.before = await self.lab.each(Node.metrics, self.untouched)
        self.watches = [self.lab.spawn(self.watch(n)) for n in self.seen]
        await asyncio.sleep(0.5)
        self.began, self.ticks, self.cpu = now(), self.lab.ticks(), self.lab.cpu()
        self.lab.figures["began_unix"] = time.time()
        self.work = [
            self.lab.spawn(w)
            for w in (self.pace(READS, self.read), self.pace(PROBES, self.probe), self.sample())
        ]
        if args.profile:
            self.lab.spawn(self.profile(*args.profile))
        return self

    async def profile(self, after: int, seconds: int) -> None:
        async def one(node: Node) -> None:
            with contextlib.suppress(OSError, IndexError):
                reader, writer = await asyncio.open_connection("127.0.0.1", node.port + 20000)
                writer.write(f"GET /debug/pprof/profile?seconds={seconds} HTTP/1.0\r\n\r\n".encode())
                Path(args.keep, f"{'busiest-' * (node in busiest)}{node.name}.prof").write_bytes(
                    (await reader.read()).split(b"\r\n\r\n", 1)[1]
                )

        await asyncio.sleep(after)
        busiest = sorted(self.lab.nodes, key=Node.cpu)[-2:]
        await self.lab.each(one, {*busiest, *self.lab.nodes[:: max(1, len(self.lab.nodes) // 64)]})

    async def pace(self, rate: int, call: Callable[[int], Coroutine[Any, Any, None]]) -> None:
        for i in range(1 << 30):
            await asyncio.sleep(self.began + i / rate - now())
            self.lab.spawn(call(i))

    async def read(self, i: int) -> None:
        node = self.lab.nodes[i % len(self.lab.nodes)]
        at, sound = now(), node.sound
        code, headers, _ = (0, {}, b"") if node.held else await node.call("/v1/findings?subject=none")
        if code == 200 and not node.held and not node.sound and at > node.started:
            node.sound = True
            self.returns.append(now() - node.started)
        self.reads.append(
            Read(
                at,
                sound and node.sound,
                code,
                int(headers.get("echomem-connected", "0/").partition("/")[0]),
                node,
            )
        )
        if i < READS and headers.get("echomem-synced-at", "never") != "never":
            self.ages.append(time.time() - datetime.fromisoformat(headers["echomem-synced-at"]).timestamp())

    async def probe(self, i: int) -> None:
        at, claim = now(), dict(kind="observe", subject=f"probe/{i}", verdict="seen")
        code = (await self.lab.random.choice(self.senders).call("/v1/claims", claim))[0]
        self.answers[code] += 1
        if code in (201, 202):
            self.sent[i], self.acked[i] = at, now()

    async def watch(self, node: Node) -> None:
        while True:
            try:
                reader, writer = await asyncio.open_connection("127.0.0.1", node.port)
                writer.write(
                    node.request(
                        "/v1/watch?min_count=1&prefix=probe/&stale=true",
                        more="TE: trailers\r\nConnection: TE, close\r\n",
                    )
                )
                while line := await reader.readline():
                    if found := re.search(rb'"probe/(\d+)"', line):
                        self.seen[node].setdefault(int(found[1]), now())
            except OSError:
                pass
            await asyncio.sleep(0.2)

    async def sample(self) -> None:
        while True:
            before = self.lab.ticks()
            await asyncio.sleep(1)
            self.seconds.append(self.lab.busy_since(before))

    def in_time(self, node: Node, at: float) -> bool:
        """Whether a watched node had nine tenths of the probes acknowledged 4 to 6 s before a moment."""
        had = [self.seen[node].get(i, at) < at for i, acked in self.acked.items() if at - 6 < acked < at - 4]
        return bool(had) and sum(had) >= 0.9 * len(had)

    async def end(self, fault_ended: float, least: float) -> None:
        """Watches for at least so long after the fault, and then until the lab has been settled for 5 s."""
        lab, size = self.lab, len(self.lab.nodes)

        def unsettled() -> float:
            return max(
                [at for at, _, code, connected, _ in self.reads if code != 200 or connected < size], default=0
            )

        while now() < fault_ended + least or now() < min(unsettled() + 5, fault_ended + args.limit):
            await asyncio.sleep(1)
        for task in self.work:
            task.cancel()
        ended, ticks, cpu = now(), lab.ticks(), lab.cpu() - self.cpu
        lab.quiet()
        agreed = await lab.agree()
        await asyncio.sleep(0.5)
        grown = [
            growth(a, b)
            for a, b in zip(self.before, await lab.each(Node.metrics, self.untouched), strict=False)
        ]
        total = defaultdict(float, {name: sum(g[name] for g in grown) for name in set().union(*grown)})
        sound = [r for r in self.reads if r.sound]
        refused = [r for r in sound if r.code != 200]
        delays = [[seen.get(i, now()) - at for i, at in self.sent.items()] for seen in self.seen.values()]
        stored = quantile([g["accepted_claims_total"] for g in grown], 0.5)
        lab.figures.update(
            seconds=ended - self.began,
            busy=sum(self.seconds) / len(self.seconds),
            full_s=sum(b > 0.97 for b in self.seconds),
            stolen=(ticks[2] - self.ticks[2]) / (ticks[0] - self.ticks[0]),
            extra_cpu_s=cpu - lab.usual * (ended - self.began),
            reads=len(sound),
            reads_refused=len(refused),
            nodes_refusing=len({r.node for r in refused}),
            publishes_refused=round(sum(v for k, v in total.items() if '"429"' in k)),
            probes_refused=self.answers.total() - len(self.sent),
            p50_ms=1000 * quantile([d for some in delays for d in some], 0.5),
            p99_ms=1000 * max(quantile(d, 0.99) for d in delays),
            settled_s=max(0, unsettled() - fault_ended) if unsettled() < ended - 3 else float("inf"),
            agreed_s=agreed,
            stored=round(stored),
            pulled_per_node=total["repaired_blocks_total"] / len(grown),
            duplicates_per_node=total["duplicate_blocks_total"] / len(grown),
            uplink_changes=round(total["link_changes_total"]),
        )
        lab.figures["synced_age_before_s"] = quantile(self.ages, 0.5)
        if needless := [self.in_time(node, at) for at, _, _, _, node in refused if node in self.seen]:
            lab.figures["refused_though_in_time"] = sum(needless) / len(needless)
        if self.returns:
            lab.figures.update(back_median_s=quantile(self.returns, 0.5), back_last_s=max(self.returns))
        for second, busy in enumerate(self.seconds if args.verbose else ()):
            reads = [r for r in sound if int(r.at - self.began) == second]
            late = [
                seen.get(i, now()) - at
                for seen in self.seen.values()
                for i, at in self.sent.items()
                if int(at - self.began) == second
            ]
            print(
                f"{second:4} s  busy {busy:4.0%}"
                f"  refused {sum(r.code != 200 for r in reads):3} of {len(reads):3}"
                f"  median connected {quantile([r.connected for r in reads], 0.5):4}"
                f"  delay {quantile(late, 0.5):6.2f} {max(late, default=0):6.2f}"
            )
