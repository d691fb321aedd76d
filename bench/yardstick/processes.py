"""A lab of real nodes, and the load on it."""

import argparse
import asyncio
import json
import os
import random
import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Sequence
from pathlib import Path
from typing import Any, TypeVar

now = time.monotonic
PER_MACHINE = 10
# The command line, which yardstick.py fills in.
args = argparse.Namespace()

T = TypeVar("T")
# All of the cores' clock ticks, the idle ones and the stolen ones.
Ticks = tuple[int, int, int]


def growth(before: defaultdict[str, float], after: defaultdict[str, float]) -> defaultdict[str, float]:
    """By how much each metric has risen."""
    return defaultdict(float, {name: max(0, value - before[name]) for name, value in after.items()})


def cpus(text: str) -> list[int]:
    spans = (part.partition("-") for part in text.split(","))
    return [c for first, _, last in spans for c in range(int(first), int(last or first) + 1)]


def quantile(values: Sequence[float], q: float) -> float:
    return sorted(values)[min(len(values) - 1, int(q * len(values)))] if values else 0


class Node:
    def __init__(self, lab: "Lab", entry: dict[str, Any]) -> None:
        self.lab, self.entry, self.name = lab, entry, entry["name"]
        self.dir, self.host = lab.dir / entry["dir"], entry["peer"].rpartition(":")[0]
        self.port, self.token = int(entry["api"].rpartition(":")[2]), entry["agents"][0]["token"]
        self.process: subprocess.Popen[bytes] | None = None
        self.idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
        self.sound, self.held, self.spent, self.started = False, True, 0.0, 0.0

    def send(self, how: signal.Signals) -> subprocess.Popen[bytes]:
        assert self.process, f"{self.name} is not running"
        self.process.send_signal(how)
        return self.process

    def start(self) -> None:
        command = ["taskset", "-c", args.cores, args.echomem, "serve", "--dir", self.dir]
        if args.profile:
            command += ["--pprof", f"127.0.0.1:{self.port + 20000}"]
        with open(self.lab.dir / f"{self.name}.log", "a") as log:
            self.process = subprocess.Popen(
                command, stdout=log, stderr=log, env={"GOMAXPROCS": "2", **os.environ}
            )
        self.held, self.started = False, now()

    async def stop(self, how: signal.Signals) -> None:
        self.sound, self.held = False, True
        self.spent = self.cpu()
        process, self.process = self.send(how), None
        while process.poll() is None:
            await asyncio.sleep(0.05)

    def cpu(self) -> float:
        """Seconds, over all the node's runs."""
        if not self.process:
            return self.spent
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(")")[2].split()
        return self.spent + (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def request(self, path: str, body: bytes = b"", more: str = "") -> bytes:
        head = f"{'POST' if body else 'GET'} {path} HTTP/1.1\r\nHost: lab\r\n"
        head += f"Authorization: Bearer {self.token}\r\n{more}"
        return f"{head}Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body

    async def call(
        self, path: str, body: object = None, limit: float = 10
    ) -> tuple[int, dict[str, str], bytes]:
        """Returns the status, which is 0 for no answer, the headers and the body."""
        while True:
            kept, writer = bool(self.idle), None
            try:
                async with asyncio.timeout(limit):
                    reader, writer = (
                        self.idle.pop() if kept else await asyncio.open_connection("127.0.0.1", self.port)
                    )
                    writer.write(self.request(path, json.dumps(body).encode() if body else b""))
                    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                    headers = {k.lower(): v for k, _, v in (line.partition(": ") for line in lines)}
                    data = await reader.readexactly(int(headers.get("content-length", 0)))
                    while headers.get("transfer-encoding") == "chunked":
                        size = int(await reader.readline(), 16)
                        data += (await reader.readexactly(size + 2))[:-2]
                        if size == 0:
                            break
                self.idle.append((reader, writer))
                return int(first.split()[1]), headers, data
            except (OSError, EOFError, ValueError) as error:
                if writer:
                    writer.close()
                if not kept or isinstance(error, TimeoutError):
                    return 0, {}, b""

    async def status(self) -> dict[str, Any]:
        code, _, body = await self.call("/v1/status")
        return dict(json.loads(body)) if code == 200 else {}

    async def metrics(self) -> defaultdict[str, float]:
        text = (await self.call("/metrics"))[2].decode()
        return defaultdict(
            float,
            {k: float(v) for k, v in re.findall(r"^(?:echomem_)?(\w+(?:\{code=\S+)?) (\S+)$", text, re.M)},
        )


class Lab:
    def __init__(self, scratch: Path) -> None:
        self.dir = scratch / "lab"
        self.loads: list[subprocess.Popen[bytes]] = []
        self.tasks: set[asyncio.Task[None]] = set()
        self.figures: dict[str, float] = {}
        machines = max(2, args.nodes // PER_MACHINE)
        hosts = ",".join(f"127.{1 + m % 2}.{m // 500}.{1 + m // 2 % 250}" for m in range(machines))
        zones = ["--zones", "a,b,c"] if args.scenario == "zones" else []
        self.run("cluster", "init", "--dir", self.dir, "--nodes", args.nodes, "--hosts", hosts, *zones)
        self.zones = [hosts.split(",")[zone::3] for zone in range(3)]
        self.cluster = json.loads((self.dir / "cluster.json").read_text())
        self.nodes = [Node(self, entry) for entry in self.cluster["nodes"]]
        self.halves = [[n for n in self.nodes if n.host.startswith(f"127.{side}.")] for side in (1, 2)]
        self.random = random.Random(args.seed)

    def run(self, *words: object, env: dict[str, str] | None = None) -> None:
        subprocess.run([args.echomem, *map(str, words)], check=True, stdout=subprocess.DEVNULL, env=env)

    def spawn(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    async def each(
        self, method: Callable[[Node], Awaitable[T]], nodes: Iterable[Node] | None = None
    ) -> list[T]:
        return await asyncio.gather(*(method(n) for n in nodes or self.nodes))

    async def up(self) -> None:
        began = now()
        for node in self.nodes:
            node.start()
            await asyncio.sleep(args.stagger)
        for node in self.nodes:
            while (await node.call("/readyz"))[0] != 200:
                if now() > began + args.stagger * args.nodes + args.limit:
                    raise RuntimeError(f"{node.name} was not ready {args.limit:.0f} s after the last start")
                await asyncio.sleep(0.2)
            node.sound = True
        self.figures.update(start_s=now() - began, start_cpu_s=self.cpu() / len(self.nodes))
        await asyncio.sleep(5)

    def offer(
        self,
        rate: float,
        nodes: list[Node] | None = None,
        burst: float = 1,
        more: Sequence[str] = ("--duration", "900s", "--warmup", "1s"),
    ) -> None:
        """Starts a load whose claims cite only those of some nodes."""
        nodes, folder = nodes or self.nodes, Path(tempfile.mkdtemp(dir=self.dir))
        (folder / "cluster.json").write_text(json.dumps({**self.cluster, "nodes": [n.entry for n in nodes]}))
        flags = f"--rate {rate} --burst {burst} --seed {self.random.randrange(1 << 30)}"
        flags += " --reads 0 --watch 1 --findings 0 --text mix"
        command = [
            args.echomem,
            "load",
            "--dir",
            folder,
            "--faulty",
            ",".join(n.name for n in nodes[1:]),
            *flags.split(),
            *more,
        ]
        self.loads.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        time.sleep(0.01)  # a load's subjects name the millisecond at which it began

    def quiet(self) -> None:
        while self.loads:
            self.loads[-1].kill()
            self.loads.pop().wait()

    async def fill(self, claims: int, groups: list[list[Node]]) -> None:
        """Gives each group so many more claims, as fast as the lab takes them."""
        goals = [(await g[0].metrics())["claims"] + claims for g in groups]
        for group in groups:
            self.offer(
                min(20000, 30000 * len(cpus(args.cores)) / args.nodes),
                group,
                more=("--duration", "900s", "--warmup", "1s", "--batch", "20"),
            )
        while any([(await g[0].metrics())["claims"] < goal for g, goal in zip(groups, goals, strict=False)]):
            await asyncio.sleep(0.25)
        self.quiet()
        for group in groups:
            await self.agree(group)
        for _ in range(30):  # until the stores have done what they had put off
            before = self.ticks()
            await asyncio.sleep(1)
            if self.busy_since(before) < 0.25:
                break

    async def agree(self, nodes: list[Node] | None = None, limit: float = 120) -> float:
        """Returns the seconds until all digests are equal. While any differs it asks few, to spare them."""
        nodes, began = list(nodes or self.nodes), now()
        while now() < began + limit:
            for some in (nodes[:4], nodes):
                digests = [s.get("digest") for s in await self.each(Node.status, some)]
                if None in digests or len(set(digests)) > 1:
                    nodes.insert(1, nodes.pop(max(range(len(some)), key=lambda i: digests[i] != digests[0])))
                    break
            else:
                return now() - began
            await asyncio.sleep(0.5)
        return float("inf")

    def ticks(self) -> Ticks:
        names = {f"cpu{c}" for c in cpus(args.cores)}
        lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
        rows = [list(map(int, words[1:9])) for words in lines if words[0] in names]
        return sum(map(sum, rows)), sum(r[3] + r[4] for r in rows), sum(r[7] for r in rows)

    def busy_since(self, before: Ticks) -> float:
        total, idle, _ = (b - a for a, b in zip(before, self.ticks(), strict=False))
        return 1 - idle / max(1, total)

    def cpu(self) -> float:
        return sum(n.cpu() for n in self.nodes)

    async def steady(self) -> None:
        """Starts the load, and measures it before any fault."""
        rate = args.rate or 20000 * len(cpus(args.cores)) / args.nodes
        for attempt in range(4):
            self.offer(rate)
            await asyncio.sleep(4)
            before, used = self.ticks(), [n.cpu() for n in self.nodes]
            await asyncio.sleep(6)
            busy, used = (
                self.busy_since(before),
                [(n.cpu() - u) / 6 for n, u in zip(self.nodes, used, strict=False)],
            )
            if args.rate or abs(busy - args.busy) < 0.04 or attempt == 3:
                break
            self.quiet()
            rate *= (args.busy / busy) ** 1.3
        self.rate, self.usual = rate, sum(used)
        self.figures.update(
            rate=round(rate),
            busy_before=busy,
            median_node_us=1e6 * quantile(used, 0.5) / rate,
            busiest_node_us=1e6 * max(used) / rate,
        )
        if args.burst > 1:
            self.quiet()
            self.offer(rate, burst=args.burst)

    def root_machine(self) -> list[Node]:
        """The nodes on the first root's host (it never took an uplink), or else on the busiest node's."""
        roots = [n for n in self.nodes if "tree=0" not in (self.dir / f"{n.name}.log").read_text()]
        return [n for n in self.nodes if n.host == max(roots or self.nodes, key=Node.cpu).host]

    def end(self) -> None:
        self.quiet()
        running = [n.process for n in self.nodes if n.process]
        for process in running:
            process.kill()
        for process in running:
            process.wait()
        if args.keep:
            for log in self.dir.glob("*.log"):
                shutil.copy(log, args.keep)
