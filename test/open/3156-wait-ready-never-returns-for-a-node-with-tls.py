"""Once a node serves its API over TLS, as the manual tells, `wait_ready` loops for ever in silence, and with it `upgrade_nodes`.

Steps: set tls_cert and tls_key on a node whose folder is /var/lib/echomem. When it is ready, run `wait_ready` from deploy/lab.sh.
  The case stands in for ssh with a local shell. It needs openssl and curl.
Right: it returns, or fails and says why.
Promise: "To serve it beyond loopback, set `tls_cert` and `tls_key`", and "restart one node at a time with `upgrade_nodes`" (docs/operations.md);
  "wait_ready NODE returns once the node answers reads" (deploy/lab.sh).
Cause: deploy/lab.sh, wait_ready (and drain): the address is always http://127.0.0.1:7400, and a node with a certificate serves HTTPS alone.
"""

import os
import ssl
import sys
import urllib.request

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rolled_back_disk import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        node = lab.nodes[0]
        need(node.api == "http://127.0.0.1:7400", f"harness: the API is at {node.api}")
        system("mount", "-t", "tmpfs", "empty", "/var/lib")  # in this case's own mount namespace
        os.symlink(node.dir, "/var/lib/echomem")
        system("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", "90", "-subj", "/CN=rack1",
               "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", node.dir / "api.key", "-out", node.dir / "api.pem")  # fmt: skip
        if not CONTROL:
            with open(node.dir / "settings.toml", "a") as settings:
                settings.write('\ntls_cert = "api.pem"\ntls_key = "api.key"\n')
        node.start()

        async def is_ready():
            try:
                trust = ssl.create_default_context(cafile=node.dir / "api.pem")
                return (
                    urllib.request.urlopen(
                        f"http{'s' * (not CONTROL)}://127.0.0.1:7400/readyz", timeout=2, context=trust
                    ).status
                    == 200
                )
            except OSError:
                return False

        await until(is_ready, 30, "harness: the node ready")
        path = f"{Path(node.binary).parent}:{os.environ['PATH']}"
        done = subprocess.run(
            ["timeout", "20", "bash", "-c", 'source deploy/lab.sh; ssh() { shift; sh -c "$*"; }; wait_ready rack1'],
            env={**os.environ, "PATH": path}, capture_output=True, text=True,
        )  # fmt: skip
        need(
            done.returncode != 124,
            "wait_ready has not returned 20 s after the node was ready, and has said nothing",
        )
        need(done.returncode == 0 or done.stderr, f"wait_ready gave {done.returncode}, and said nothing")
    return f"wait_ready gave {done.returncode}"


run(main)
