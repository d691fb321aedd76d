"""Starts a lab of real nodes, and calls it as a client would. ECHOMEM names the program; without it the checkout in the working folder is built."""

import asyncio
import base64
import hashlib
import json
import os
import random
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from datetime import datetime, timedelta, timezone
from pathlib import Path
from urllib.parse import quote, urlsplit

SEED = int(os.environ.get("SEED") or random.SystemRandom().randrange(1 << 30))
RELEASED = os.environ.get("RELEASED", "6bb436f")
CONTROL = os.environ.get("CONTROL") == "1"  # leave the trigger out
DOWN = (OSError, asyncio.IncompleteReadError, asyncio.TimeoutError)


class Short(Exception):
    """A check fell short; the message is the figure."""


def need(holds, figure):
    if not holds:
        raise Short(figure)


def run(main):
    """Run a case in a scratch folder, and print its figure last."""
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    with tempfile.TemporaryDirectory() as scratch:
        try:
            print(asyncio.run(main(Path(scratch))), f"(seed {SEED})")
        except Short as short:
            print(short, f"(seed {SEED})")
            sys.exit(1)


def build(scratch):
    if "ECHOMEM" in os.environ:
        return os.environ["ECHOMEM"]
    need(Path("cmd/echomem").is_dir(), "run this in the project's checkout, or set ECHOMEM")
    binary = scratch / "echomem"
    if not binary.exists():
        need(
            subprocess.run(["go", "build", "-o", binary, "./cmd/echomem"]).returncode == 0, "the build failed"
        )
    return str(binary)


def released(scratch):
    """The last release's program and tree."""
    tree = scratch / "released"
    if not tree.exists():
        tree.mkdir()
        subprocess.run(
            f"git archive {RELEASED} | tar -x -C {tree} && go build -C {tree} -o echomem ./cmd/echomem",
            shell=True,
            check=True,
        )
    return tree


async def chunks(reader, headers):
    if headers.get("transfer-encoding") == "chunked":
        while size := int(await reader.readuntil(b"\r\n"), 16):
            yield (await reader.readexactly(size + 2))[:-2]
        await reader.readuntil(b"\r\n")
    elif "content-length" in headers:
        yield await reader.readexactly(int(headers["content-length"]))
    else:
        while data := await reader.read(1 << 16):
            yield data


class Node:
    def __init__(self, binary, root, entry):
        self.binary, self.dir, self.name = binary, root / entry["dir"], entry["name"]
        self.api, self.host, self.agents = entry["api"], entry["peer"].rsplit(":", 1)[0], entry["agents"]
        self.process, self.idle, self.more_env = None, [], {}

    def start(self):
        with open(self.dir.parent / f"{self.name}.log", "ab") as log:
            self.process = subprocess.Popen(
                [self.binary, "serve", "--dir", self.dir],
                stdout=log,
                stderr=log,
                env={"GOMAXPROCS": "2", **os.environ, **self.more_env},
            )  # as the manual says for nodes that share a machine

    def kill(self, how=signal.SIGKILL):
        if self.process:
            self.process.send_signal(how)
            self.process.wait()
        for _, writer in self.idle:
            writer.close()
        self.process, self.idle = None, []

    def cpu_seconds(self):
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def private_mib(self):
        lines = Path(f"/proc/{self.process.pid}/status").read_text().splitlines()
        return sum(int(line.split()[1]) for line in lines if line.startswith(("RssAnon", "RssShmem"))) / 1024

    def env(self, agent=0):
        return {**os.environ, "ECHOMEM_API": self.api, "ECHOMEM_TOKEN": self.agents[agent]["token"]}

    async def _send(self, link, path, body, agent):
        reader, writer = link
        data = b"" if body is None else json.dumps(body).encode()
        writer.write(
            f"{'GET' if body is None else 'POST'} {path} HTTP/1.1\r\nHost: {urlsplit(self.api).netloc}\r\n"
            f"Authorization: Bearer {self.agents[agent]['token']}\r\nContent-Type: application/json\r\n"
            f"Content-Length: {len(data)}\r\n\r\n".encode()
            + data
        )
        first, *rest = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
        return int(first.split()[1]), dict(line.lower().split(": ", 1) for line in rest)

    async def _dial(self):
        url = urlsplit(self.api)
        return await asyncio.open_connection(url.hostname, url.port)

    async def call(self, path, body=None, agent=0):
        while self.idle and self.idle[-1][0].at_eof():
            self.idle.pop()[1].close()
        link = self.idle.pop() if self.idle else await self._dial()
        try:
            async with asyncio.timeout(60):
                code, headers = await self._send(link, path, body, agent)
                data = b"".join([chunk async for chunk in chunks(link[0], headers)])
        except BaseException:
            link[1].close()
            raise
        self.idle.append(link)
        return code, json.loads(data) if data else None

    async def get(self, path):
        code, reply = await self.call(path)
        need(code == 200, f"{self.name}: GET {path[:60]} gave {code}")
        return reply

    async def events(self, path):
        link = await self._dial()
        try:
            code, headers = await self._send(link, path, None, 0)
            need(code == 200, f"{self.name}: GET {path} gave {code}")
            rest = b""
            async for chunk in chunks(link[0], headers):
                *lines, rest = (rest + chunk).split(b"\n")
                for line in lines:
                    if line.startswith(b"data:"):
                        yield json.loads(line[5:])
        finally:
            link[1].close()

    async def status(self):
        try:
            code, reply = await self.call("/v1/status")
            return reply if code == 200 else {}
        except DOWN:
            return {}


async def until(condition, limit, what):
    """Wait for an async condition, and return the seconds that it took."""
    began = time.monotonic()
    while not await condition():
        need(time.monotonic() - began < limit, f"{what}: not within {limit} s")
        await asyncio.sleep(0.2)
    return time.monotonic() - began


class Lab:
    def __init__(self, scratch, size, *flags, binary=None):
        self.binary, self.root = binary or build(scratch), Path(tempfile.mkdtemp(dir=scratch)) / "lab"
        init = [
            self.binary,
            "cluster",
            "init",
            "--dir",
            self.root,
            "--nodes",
            str(size),
            "--port",
            os.environ.get("PORT", "7400"),
            *flags,
        ]
        need(subprocess.run(init, stdout=subprocess.DEVNULL).returncode == 0, "cluster init failed")
        self.nodes = [
            Node(self.binary, self.root, e)
            for e in json.loads((self.root / "cluster.json").read_text())["nodes"]
        ]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            node.kill()
        shutil.rmtree(self.root)

    async def statuses(self):
        return await asyncio.gather(*(node.status() for node in self.nodes))

    async def up(self, limit=60):
        for node in self.nodes:
            if not node.process:
                node.start()

        async def ready():
            return all(s.get("state") == "ready" for s in await self.statuses())

        return await until(ready, limit, "all nodes ready")

    async def agree(self, claims, limit=60):
        async def level():
            seen = {
                (s.get("state"), s.get("claims"), s.get("pending"), s.get("digest"))
                for s in await self.statuses()
            }
            return len(seen) == 1 and seen.pop()[:3] == ("ready", claims, 0)

        return await until(level, limit, f"the same {claims} claims on all nodes")
