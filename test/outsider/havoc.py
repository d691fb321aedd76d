"""The faults. None takes more disks at once than the promises allow."""

import asyncio
import contextlib
import random
import shutil
import signal
import time
from collections.abc import AsyncIterator
from pathlib import Path

from machines import Node, drop_packets
from recorder import Recorder
from scenarios import AT_LEAST, GRACE

ZONES = ("east", "north", "west")
DAMAGED = ("log/*.log", "log/*.log", "log/*", "index/*.run", "index/*.run", "index/*")


class Faults:
    def __init__(self, lab: Recorder, rng: random.Random) -> None:
        self.lab, self.rng = lab, rng
        self.last_loss = 0.0

    async def inflict(self, names: tuple[str, ...], seconds: float) -> None:
        """Inflicts each fault once, and then any of them until the time is over."""
        end, due = time.time() + seconds, self.rng.sample(names, len(names))
        await asyncio.sleep(8)
        while due or time.time() < end:
            name = due.pop() if due else self.rng.choice(names)
            self.lab.log("fault", what=name)
            await getattr(self, name)()
            await self.linger(6)

    async def linger(self, most: float) -> None:
        await asyncio.sleep(self.rng.uniform(0, most))

    def some(self) -> list[Node]:
        nodes = self.rng.sample(self.lab.nodes, self.rng.randint(1, (len(self.lab.nodes) + 1) // 2))
        self.lab.log("note", nodes=[n.name for n in nodes])
        return nodes

    @contextlib.asynccontextmanager
    async def apart(self, side: list[Node], both_ways: bool = True) -> AsyncIterator[None]:
        rest = [n for n in self.lab.nodes if n not in side]
        drop_packets((side, rest), (rest, side if both_ways else []))
        yield
        drop_packets()

    @contextlib.asynccontextmanager
    async def down(self, nodes: list[Node], power: bool = False, gently: bool = False) -> AsyncIterator[None]:
        await asyncio.gather(*(n.cut_power() if power else n.stop(gently) for n in nodes))
        yield
        for node in nodes:
            node.start()
        if power:
            self.lab.log("reboot", nodes=[n.name for n in nodes])

    @contextlib.asynccontextmanager
    async def losing(self, nodes: list[Node], how: str) -> AsyncIterator[None]:
        """Waits until what the last loss left with one copy has spread, and records this loss."""
        await asyncio.sleep(self.last_loss + 6 - time.time())
        await self.lab.wait_for_lab(same=False)
        began = time.time()
        yield
        self.last_loss = time.time()
        self.lab.log("loss", nodes=[n.name for n in nodes], t0=began, how=how)

    async def kill(self) -> None:
        async with self.down(self.some(), gently=self.rng.random() < 0.25):
            await self.linger(3)

    async def outage(self) -> None:
        """Keeps a node away while the others drop claims without it."""
        async with self.down(self.some()[:1]):
            await asyncio.sleep(GRACE + 8)

    async def pause(self) -> None:
        nodes = self.some()
        for node in nodes:
            node.signal(signal.SIGSTOP)
        await self.linger(9)
        for node in nodes:
            node.signal(signal.SIGCONT)

    async def starve(self) -> None:
        """Overloads the lab, by letting its nodes run for a fiftieth of the time."""
        for _ in range(30):
            for number, seconds in (signal.SIGSTOP, 0.49), (signal.SIGCONT, 0.01):
                for node in self.lab.nodes:
                    node.signal(number)
                await asyncio.sleep(seconds)

    async def split(self) -> None:
        async with self.apart(self.some()):
            await self.linger(8)
            await self.kill()

    async def long_split(self) -> None:
        """Builds up a backlog, and sometimes kills nodes in the heal."""
        async with self.apart(self.some()):
            await asyncio.sleep(AT_LEAST + self.rng.uniform(0, 2 * GRACE))
        await self.linger(2)
        if self.rng.random() < 0.5:
            await self.kill()

    async def one_way(self) -> None:
        async with self.apart(self.some(), both_ways=False):
            await self.linger(9)

    async def flap(self) -> None:
        for _ in range(4):
            async with self.apart(self.some()):
                await self.linger(2)
            await self.linger(0.5)

    async def power_cut(self) -> None:
        async with self.down(self.some(), power=True):
            await self.linger(2)

    async def blackout(self) -> None:
        """Cuts every node's power, and again while they recover."""
        for _ in range(2):
            async with self.down(self.lab.nodes, power=True):
                pass
            await self.linger(1)

    async def lone_power_cut(self) -> None:
        """Cuts the power of nodes that hold claims which no other has."""
        side = self.some()
        async with self.apart(side):
            await asyncio.sleep(self.rng.uniform(3, 8))
            async with self.down(side, power=True):
                pass

    async def destroy(self, nodes: list[Node]) -> None:
        """Cuts nodes off with the ephemeral ones, lets them take claims, and takes all their disks."""
        side = nodes + [n for n in self.lab.nodes if n.ephemeral]
        async with self.losing(side, "wipe"), self.apart(side):
            await self.linger(7)
            async with self.down(side):
                for node in side:
                    shutil.rmtree(node.dir / "data")

    async def lose_disk(self) -> None:
        await self.destroy([self.rng.choice(self.lab.permanent)])

    async def lose_zone(self) -> None:
        await self.destroy(self.lab.permanent[self.rng.randrange(len(ZONES)) :: len(ZONES)])

    async def old_disk(self) -> None:
        node = self.rng.choice(self.lab.permanent)
        data, copy = node.dir / "data", node.dir.with_suffix(".old")
        async with self.losing([node], "old disk"):
            async with self.down([node]):
                shutil.copytree(data, copy)
            await asyncio.sleep(5)
            async with self.down([node]):
                shutil.rmtree(data)
                shutil.move(copy, data)

    async def restore(self) -> None:
        """Restores into the running lab, which brings back all that has expired."""
        node = self.rng.choice(self.lab.permanent)
        await self.lab.command(node, "restore", str(self.lab.folder / "backup"), f"--dir={node.dir}")

    async def lose_index(self) -> None:
        node = self.rng.choice(self.lab.nodes)
        async with self.down([node]):
            shutil.rmtree(node.dir / "data/index", ignore_errors=True)

    async def vanish(self) -> None:
        """Replaces each ephemeral node by a new machine with a fresh copy of its bundle."""
        nodes = [n for n in self.lab.nodes if n.ephemeral]
        began = time.time()
        async with self.apart(nodes):
            await self.linger(3)
            async with self.down(nodes):
                for node in nodes:
                    shutil.rmtree(node.dir)
                    shutil.copytree(node.bundle, node.dir)
                    node.flags = [f"--peer={node.host}:{8000 + node.starts}"]
        self.lab.log("loss", nodes=[n.name for n in nodes], t0=began, how="vanish")

    async def damage(self) -> None:
        """Flips bits or overwrites sectors in one node's log and index, running or not."""
        rng, node = self.rng, self.rng.choice(self.lab.permanent)
        async with (
            self.losing([node], "damage"),
            self.down(rng.choice([[], [node]]), gently=rng.random() < 0.5),
        ):
            for pattern in rng.choices(DAMAGED, k=rng.randint(1, 6)):
                if files := list((node.dir / "data").glob(pattern)):
                    with contextlib.suppress(FileNotFoundError):
                        self.spoil(rng.choice(files))

    def spoil(self, path: Path) -> None:
        with path.open("r+b") as file:
            content = file.read().rstrip(b"\0")
            at = file.seek(self.rng.randrange(len(content) + 1))
            size = self.rng.choice([1, 1, 512])
            file.write(bytes(b ^ 1 << self.rng.randrange(8) for b in content[at : at + size]))
        self.lab.log("note", damaged=str(path), at=at, size=size)

    async def step_two_clocks(self) -> None:
        """Leaves the median right, since a policy goes by it."""
        await self.step_clocks(2)

    async def step_clocks(self, most: int | None = None) -> None:
        """Leaves some clocks wrong by seconds, hours or a year, and sets the others right."""
        wrong = self.some()[:most]
        for node in self.lab.nodes:
            step = self.rng.choice([-1, 1]) * self.rng.choice([2, 30, 3600, 365 * 86400]) * (node in wrong)
            node.step_clock(step)
            self.lab.log("note", node=node.name, step=step)
