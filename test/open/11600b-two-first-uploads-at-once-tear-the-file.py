"""Two witnesses attach the same new input at once, to a store that writes in place, as rclone's WebDAV and S3 servers do. The first is confirmed. The second's upload then arrives, and breaks off.
The file that the first witness's claim names is lost for good.

Promise: "a failure leaves at worst a file that nothing names" (journal/design/attachments.md).
Cause: internal/artifacts/checked.go:Put finds the file missing and then writes under its final name, with nothing to keep another's upload from between the two.
With CONTROL the second upload does not break off.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

import http.server
import threading


class Store(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    files = {}
    breaking = False
    slow_came, go_on = threading.Event(), threading.Event()

    def answer(self, status, body=b""):
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def do_PUT(self):
        size = int(self.headers["Content-Length"])
        if not self.slow_came.is_set():
            self.slow_came.set()
            self.go_on.wait(35)
        self.files[self.path] = b""
        if Store.breaking:
            self.files[self.path] = self.rfile.read(size // 2)
            self.close_connection = True
            return
        self.files[self.path] = self.rfile.read(size)
        self.answer(201)

    def do_GET(self):
        self.answer(200 if self.path in self.files else 404, self.files.get(self.path, b""))

    do_HEAD = do_GET

    def log_message(self, *_):
        pass


def start_store():
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Store)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}/echomem"


def use_store(lab, place):
    for node in lab.nodes:
        with open(node.dir / "settings.toml", "a") as settings:
            settings.write(f'\nartifacts = "{place}"\n')


async def attach(node, *paths, agent=0):
    """Returns the finding."""
    flags = [part for path in paths for part in ("--attach", path)]
    code, out = await cli(node, "observe", "png read_row", "reported", *flags, "--json", agent=agent)
    need(code == 0, f"harness: the attachment failed: {out.strip()[:200]}")
    return json.loads(out.splitlines()[0])["finding"]


async def main(scratch: Path) -> str:
    crash = scratch / "crash-1"
    crash.write_bytes(os.urandom(200_000))
    with make(scratch, 2) as lab:
        use_store(lab, start_store())
        await lab.up()
        node, other = lab.nodes
        slow = asyncio.create_task(
            cli(other, "observe", "png read_row", "reported", "--attach", crash, agent=1)
        )
        need(await asyncio.to_thread(Store.slow_came.wait, 30), "harness: no upload began")
        finding = await attach(node, crash)
        Store.breaking = not CONTROL
        Store.go_on.set()
        await slow
        Store.breaking = False
        code, out = await cli(node, "fetch", finding, "--out", scratch / "out", agent=2)
    held = [len(data) for data in Store.files.values()]
    need(code == 0, f"the first witness's file of 200000 bytes cannot be fetched, and the store has {held}")
    return "the first witness's file is whole"


run(main)
