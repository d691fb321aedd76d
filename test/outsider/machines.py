"""A lab of real processes, and what can be done to their machines. It needs namespaces of its own."""

import asyncio
import fcntl
import json
import os
import shutil
import signal
import struct
import subprocess
from pathlib import Path

from blocks import Json

NOW = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
STEPPED_NOW = (
    """var clockStep = func() *int64 {
	path, _ := syscall.Getenv("CLOCK_FILE")
	fd, err := syscall.Open(path, syscall.O_RDONLY, 0)
	if err != nil {
		return new(int64)
	}
	mapped, _ := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	return (*int64)(raw.Pointer(&mapped[0]))
}()

"""
    + NOW
    + "\tsec += *clockStep\n"
)
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


def build(checkout: Path, out: Path) -> None:
    """Builds `echomem` as it is, and `steppable`, whose wall clock a file can step."""
    goroot = subprocess.check_output(["go", "env", "GOROOT"], text=True, cwd=checkout).strip()
    source = Path(goroot, "src/time/time.go")
    text = source.read_text().replace("import (\n", 'import (\n\t"syscall"\n\traw "unsafe"\n', 1)
    if NOW not in text:
        raise RuntimeError("Go's time.Now has changed")
    (out / "time.txt").write_text(text.replace(NOW, STEPPED_NOW))
    (out / "overlay").write_text(json.dumps({"Replace": {str(source): str(out / "time.txt")}}))
    for name, flags in ("echomem", []), ("steppable", [f"-overlay={out}/overlay"]):
        command = ["go", "build", "-trimpath", "-buildvcs=false", *flags, f"-o={out / name}", "./cmd/echomem"]
        subprocess.run(command, check=True, cwd=checkout)


class Node:
    """One machine, with its folder, its clock and its process."""

    def __init__(self, root: Path, binary: Path, entry: Json) -> None:
        self.name: str = entry["name"]
        self.dir: Path = root / entry["dir"]
        self.api: str = entry["api"]
        self.host, self.port = self.api.removeprefix("http://").split(":")
        self.tokens: dict[str, str] = {a["name"]: a["token"] for a in entry["agents"]}
        self.reader: str = entry["agents"][0]["name"]
        self.ephemeral: bool = entry.get("ephemeral", False)
        self.binary, self.log = binary, root / f"{self.name}.log"
        self.image, self.clock = self.dir.with_suffix(".img"), self.dir.with_suffix(".clock")
        self.clock.write_bytes(bytes(8))
        self.bundle = shutil.copytree(self.dir, self.dir.with_suffix(".bundle"))
        self.flags: list[str] = []
        self.process: subprocess.Popen[bytes] | None = None
        self.starts = 0
        self.deaths: list[int] = []  # the exit codes of processes that nobody had stopped
        self.idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []

    def start(self) -> None:
        self.starts += 1
        env = {**os.environ, "GOMAXPROCS": "2", "CLOCK_FILE": str(self.clock)}
        command = [str(self.binary), "serve", "--dir", str(self.dir), *self.flags]
        with self.log.open("ab") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=env)

    def signal(self, number: int) -> None:
        if self.process:
            self.process.send_signal(number)

    async def stop(self, gently: bool = False) -> None:
        process, self.process = self.process, None
        if not process:
            return
        if process.poll() is not None:
            self.deaths.append(process.returncode)
        process.send_signal(signal.SIGTERM if gently else signal.SIGKILL)
        await asyncio.to_thread(process.wait)
        while self.idle:
            self.idle.pop()[1].close()

    def step_clock(self, seconds: int) -> None:
        with self.clock.open("r+b") as file:
            file.write(struct.pack("q", seconds))

    def mount(self) -> None:
        """Puts the folder on an ext4 file system of its own."""
        if not self.image.exists():
            make = ["mkfs.ext4", "-q", "-d", str(self.dir), str(self.image), "1G"]
            subprocess.run(make, check=True, capture_output=True)
        subprocess.run(["mount", "-o", "loop", self.image, self.dir], check=True)

    async def cut_power(self) -> None:
        """Kills the process, and drops all that it had not flushed."""
        await self.stop()
        folder = os.open(self.dir, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(folder)
        async with asyncio.timeout(30):
            while await asyncio.to_thread(
                subprocess.call, ["umount", str(self.dir)], stderr=subprocess.DEVNULL
            ):
                await asyncio.sleep(0.05)
        await asyncio.to_thread(self.mount)


def drop_packets(*ways: tuple[list[Node], list[Node]]) -> None:
    """Drops what each first list of nodes sends to the second. No ways is a heal."""
    rules = [f"ip saddr {a.host} ip daddr {b.host} drop" for one, other in ways for a in one for b in other]
    chain = ["chain input {", "type filter hook input priority 0", *rules, "}"]
    script = ["table inet split", "delete table inet split", "table inet split {", *chain, "}", ""]
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input="\n".join(script))
