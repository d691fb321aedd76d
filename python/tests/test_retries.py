"""Retries and resumption, against a server that follows a script."""

import hashlib
import json
import os
import socket
import tempfile
import threading
import time
import unittest
from datetime import UTC, datetime, timedelta
from email.utils import formatdate
from http.client import HTTPResponse
from http.server import BaseHTTPRequestHandler, HTTPServer
from unittest.mock import patch

from echomem import BadAttachment, Client, EchomemError, Evidence, Problem, Request, Status, Unreachable

LOCAL = b"""{"id":"i","status":"local","kind":"observe","agent":"a","at":"2027-01-05T12:00:00.1Z",
"parents":[],"derived_from":[],"subject":"s","verdict":"v","body":"","evidence":[],"from_a_newer_node":1}"""
HANG_UP = (None, b"")
RAW = "raw"


class Scripted(unittest.TestCase):
    def client(self, *script, behind=timedelta(), health=b"HTTP/1.0 204 No Content\r\n\r\n", **options):
        script, self.seen = list(script), []
        seen = self.seen

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                if self.path == "/healthz" and behind is None:
                    self.wfile.write(health)
                    return
                if self.path == "/healthz":
                    self.send_response_only(200)
                    self.send_header("Echomem-Time", (datetime.now(UTC) - behind).isoformat())
                    self.end_headers()
                    self.wfile.write(b"{}")
                    return
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                seen.append((self.path, self.headers.get("Last-Event-ID"), body))
                status, reply, *headers = script.pop(0)
                if status == RAW:
                    self.wfile.write(reply)
                elif status:
                    self.send_response_only(status)
                    for header in headers:
                        self.send_header(*header)
                    self.end_headers()
                    self.wfile.write(reply)

            do_POST = do_GET

        server = HTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return self.enterContext(Client(f"http://127.0.0.1:{server.server_port}", "token", **options))

    def test_every_attempt_sends_the_same_claim(self):
        client = self.client(HANG_UP, (429, b"", ("Retry-After", "1")), (503, b""), (202, LOCAL))
        start = time.monotonic()
        claim = client.observe("s", "v")
        self.assertGreaterEqual(time.monotonic() - start, 1)
        self.assertIs(claim.status, Status.LOCAL)
        self.assertIsNone(claim.count)
        self.assertEqual(self.seen, [self.seen[0]] * 4)
        self.assertIn(b'"default_at": "2', self.seen[0][2])

    def test_a_file_that_the_store_fails_to_give_costs_no_other(self) -> None:
        sha256 = hashlib.sha256(b"input").hexdigest()
        files = [{"uri": "artifact:input;size=5", "sha256": name} for name in ("a", "b", sha256)]
        claim = json.dumps(json.loads(LOCAL) | {"evidence": files}).encode()
        broken = (200, b"in", ("Content-Length", "5"))
        client = self.client((200, claim), broken, (503, b""), (200, b"input"), retry_for=0)
        with tempfile.TemporaryDirectory() as out, self.assertRaisesRegex(BadAttachment, "broke") as raised:
            client.fetch("a-claim", out)
        self.assertEqual([path.name for path in raised.exception.paths], ["input"])

    def test_a_proxy_that_refuses_a_large_file_is_named(self) -> None:
        with self.assertRaisesRegex(Problem, "proxy"):
            self.client((413, b"<html>")).attach("core", bytes(7000))

    def test_a_batch_that_is_too_large_for_a_proxy_is_halved(self):
        large, one = (413, b"<html>"), (200, b'{"results":[%b]}' % LOCAL)
        client = self.client(large, one, large, large, one)
        results = client.publish_batch([Request(kind="observe", subject=s) for s in "abc"])
        self.assertEqual([r.status for r in results], [Status.LOCAL, 413, Status.LOCAL])
        whole, *parts = (json.loads(body)["claims"] for _, _, body in self.seen)
        self.assertEqual(parts, [whole[:1], whole[1:], whole[1:2], whole[2:]])

    def test_the_token_comes_from_a_file_unless_it_is_set(self):
        file = self.enterContext(tempfile.NamedTemporaryFile(buffering=0))
        file.write(b"filed\n")
        transport = self.enterContext(patch("echomem.client.Transport"))
        for given, used in ("", "filed"), ("set", "set"):
            with patch.dict(os.environ, ECHOMEM_TOKEN=given, ECHOMEM_TOKEN_FILE=file.name):
                Client("http://127.0.0.1:7400")
            self.assertEqual(transport.call_args.args[1], used)

    def test_a_claim_is_dated_by_the_nodes_clock(self):
        behind, began = timedelta(seconds=4), datetime.now(UTC)
        client = self.client((202, LOCAL), (200, b'{"results":[%b]}' % LOCAL), behind=behind)
        client.observe("s", "v")
        client.publish_batch([Request(kind="observe", subject="s")])
        one, batch = (json.loads(body) for _, _, body in self.seen)
        for sent in one, batch["claims"][0]:
            at = datetime.fromisoformat(sent["default_at"])
            self.assertTrue(began - 2 * behind < at <= datetime.now(UTC) - behind, at)

    def test_a_request_with_a_default_time_is_repeated_as_it_was(self):
        client = self.client((202, LOCAL), (202, LOCAL))
        request = Request(kind="retract", parents=["p"], default_at=datetime.now(UTC))
        client.publish(request)
        client.publish(request)
        self.assertEqual(self.seen[0], self.seen[1])
        self.assertIn(b'"default_at": "2', self.seen[0][2])

    def test_a_reply_that_is_cut_in_its_headers_is_retried(self):
        for cut in (
            b"HTTP/1.1 202 Accepted\r\nContent-Ty",
            b"HTTP/1.1 503 Busy\r\nContent-Type: application/problem+json\r\n",
            b"HTTP/1.1 503 Busy\r\nEchomem-Connected: 1/",
        ):
            self.assertEqual(self.client((RAW, cut), (202, LOCAL)).observe("s", "v").id, "i")

    def test_a_reply_that_ends_early_is_retried(self):
        cut = (202, LOCAL[:20], ("Content-Type", "application/json"))
        self.assertEqual(self.client(cut, (202, LOCAL)).observe("s", "v").id, "i")

    def test_a_proxy_may_answer_for_the_health(self):
        self.assertEqual(self.client((202, LOCAL), behind=None, retry_for=0).observe("s", "v").id, "i")

    def test_a_proxy_may_call_its_answer_for_the_health_json(self):
        for body in b"OK", b"", b'"OK"', b"true":
            health = b"HTTP/1.0 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%b"
            client = self.client((202, LOCAL), behind=None, health=health % (len(body), body), retry_for=0)
            self.assertEqual(client.observe("s", "v").id, "i")

    def test_retry_after_may_be_a_date(self):
        client = self.client(
            (503, b"", ("Retry-After", formatdate(time.time() + 3600, usegmt=True))), retry_for=0
        )
        with self.assertRaises(Problem) as refusal:
            client.status()
        self.assertAlmostEqual(refusal.exception.retry_after, 3600, delta=600)

    def test_a_nan_is_refused_alone(self):
        client = self.client((200, b'{"results":[%b,%b]}' % (LOCAL, LOCAL)))
        requests = [Request(kind="observe", subject="s", confidence=c) for c in (1, float("nan"), None)]
        statuses = [result.status for result in client.publish_batch(requests)]
        self.assertEqual(statuses, [Status.LOCAL, 422, Status.LOCAL])

    def test_a_frozen_node_is_a_time_out(self):
        frozen = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.enterContext(patch("echomem.transport.SILENCE_LIMIT", 0.05))
        for scheme in ("http", "https"):
            with Client(f"{scheme}://127.0.0.1:{frozen.getsockname()[1]}", "token", retry_for=0) as client:
                for call in (
                    client.status,
                    client.feed,
                    client.now,
                    lambda: client.observe("s", body="b" * 20_000_000, at=datetime.now(UTC)),
                ):
                    self.assertRaisesRegex(Unreachable, "timed out", call)

    def test_a_frozen_node_gets_only_the_time_for_retries_after_a_time_out(self):
        waits = []

        def frozen(reader, _):
            waits.append(reader.gettimeout())
            raise TimeoutError("timed out")

        server = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.enterContext(patch.object(socket.socket, "recv_into", frozen))
        self.enterContext(patch("time.monotonic", lambda: 1 + sum(waits)))
        with Client(f"http://127.0.0.1:{server.getsockname()[1]}", "token") as client:
            for call in client.status, client.feed, lambda: client.observe("s", "v"):
                waits.clear()
                self.assertRaises(Unreachable, call)
                self.assertEqual(waits, [45, 15])

    def test_a_proxy_may_route_only_v1(self):
        hour_ago = datetime.now(UTC) - timedelta(hours=1)
        for code in 404, 503:
            no_route = b"HTTP/1.0 %d No Route\r\nContent-Length: 0\r\n\r\n" % code
            status = (200, b"{}", ("Echomem-Time", hour_ago.isoformat()))
            client = self.client(status, behind=None, health=no_route, retry_for=0)
            with patch("echomem.clock.SLACK", 600):
                self.assertAlmostEqual(client.now(), hour_ago, delta=timedelta(minutes=20))

    def test_a_refusal_is_heard_though_the_node_stops_reading(self):
        server = self.enterContext(socket.create_server(("127.0.0.1", 0)))

        def refuse():
            with server.accept()[0] as connection:
                connection.recv(1)
                connection.sendall(b"HTTP/1.1 401 Unauthorized\r\nContent-Length: 0\r\n\r\n")
            server.close()

        threading.Thread(target=refuse, daemon=True).start()
        client = Client(f"http://127.0.0.1:{server.getsockname()[1]}", "token", retry_for=0)
        with client, self.assertRaises(Problem) as refused:
            client.observe("s", body="b" * 50_000_000, at=datetime.now(UTC))
        self.assertEqual(refused.exception.status, 401)

    def test_an_upload_that_keeps_moving_has_no_time_limit(self):
        sendall = socket.socket.sendall

        def on_a_narrow_line(sender, data):  # of 10 KB/s; the time-out is for the whole call
            if len(data) / 10_000 > (sender.gettimeout() or float("inf")):
                raise TimeoutError("timed out")
            sendall(sender, data)

        client = self.client((202, LOCAL), retry_for=0)
        with patch.object(socket.socket, "sendall", on_a_narrow_line):
            self.assertEqual(client.observe("s", body="b" * 3_000_000).id, "i")
        self.assertEqual(self.seen[0][2].count(b"b" * 1000), 3000)

    def test_the_status_has_the_warnings(self):
        status = b"""{"node":"n","version":"v","agent":"a","state":"ready","claims":0,"pending":0,"digest":"",
        "warnings":["its clock is slow"]}"""
        self.assertEqual(self.client((200, status)).status().warnings, ("its clock is slow",))

    def test_retries_can_be_turned_off(self):
        client = self.client((503, b"<html>"), HANG_UP, retry_for=0)
        with self.assertRaises(Problem) as refused:
            client.observe("s", "v")
        self.assertTrue(refused.exception.temporary)
        self.assertRaises(Unreachable, client.observe, "s", "v")

    def test_a_redirect_is_an_error_that_names_the_new_address(self):
        for code in (301, 302, 307, 308):
            client = self.client((code, b"", ("Location", "https://moved.example/v1/claims")))
            self.assertRaisesRegex(Problem, "redirects to https://moved.example/", client.observe, "s", "v")
            self.assertEqual(len(self.seen), 1)

    def test_another_server_is_not_taken_for_a_node(self):
        client = self.client((200, b"<html>"))
        self.assertRaisesRegex(EchomemError, "not from an echomem node", client.status)

    def test_a_proxy_that_has_lost_the_node_is_tried_again(self):
        event = b'id: 1\ndata: {"id":"a","count":1}\n\n'
        client = self.client(
            (502, b""), (200, b"id: 0\n\n"), (502, b""), (504, b""), (200, b"id: 0\n\n" + event)
        )
        with client.feed() as feed:
            self.assertEqual(next(feed).id, "a")

    def test_every_answer_says_what_it_covers(self):
        covers = ("Echomem-Connected", "3/5"), ("Echomem-Synced-At", "2027-01-05T12:00:00.5Z")
        refusal = b'{"detail":"catching up","reason":"it covers 1 of 5 nodes"}'
        client = self.client(
            (201, LOCAL, *covers),
            (200, b'{"findings":[]}', *covers),
            (404, b"", *covers),
            (503, refusal, ("Content-Type", "application/problem+json")),
            retry_for=0,
        )
        claim, nothing = client.observe("s", "v"), client.findings(search="absent")
        self.assertEqual(list(nothing), [])
        with self.assertRaises(Problem) as absent:
            client.claim("i")
        for view in (claim, nothing.view, absent.exception.view):
            self.assertEqual(
                (view.connected, view.roster, view.synced_at.second, view.partial), (3, 5, 0, True)
            )
        with self.assertRaises(Problem) as behind:
            client.claim("i")
        self.assertEqual(behind.exception.reason, "it covers 1 of 5 nodes")

    def test_stale_goes_with_reads_and_streams(self):
        client = self.client((200, LOCAL), (200, b'{"findings":[]}'), (200, b"id: 0\n\n"), stale=True)
        client.claim("i")
        list(client.findings())
        client.watch(2).close()
        self.assertEqual(["stale=true" in path for path, _, _ in self.seen], [True] * 3)

    def test_fresh_goes_with_reads_and_streams(self):
        client = self.client((200, LOCAL), (200, b"id: 0\n\n"), fresh=True)
        client.claim("i")
        client.watch(2).close()
        self.assertEqual(["fresh=true" in path for path, _, _ in self.seen], [True] * 2)
        with self.assertRaises(ValueError):
            self.client(fresh=True, stale=True)

    def test_one_item_in_place_of_a_list_is_named(self):
        client = self.client()
        self.assertRaisesRegex(
            TypeError, r"parents is a list, so write \['id'\]", client.derive, "id", "s", "v"
        )
        self.assertRaisesRegex(TypeError, "drop is a list", client.relay, "id", drop="body")
        for evidence in ("s3://log", ["s3://log"], [{"uri": "s3://log"}], Evidence(uri="s3://log")):
            self.assertRaisesRegex(
                TypeError, "evidence is a list", client.observe, "s", "v", evidence=evidence
            )

    def test_a_time_needs_a_zone(self):
        self.assertRaisesRegex(ValueError, "time zone", self.client().observe, "s", "v", at=datetime.now())

    def test_paging_goes_past_an_empty_page(self):
        client = self.client((200, b'{"claims":[],"next":"a&b"}'), (200, b'{"claims":[%s]}' % LOCAL))
        self.assertEqual([claim.id for claim in client.claims()], ["i"])
        self.assertIn("after=a%26b", self.seen[1][0])

    def test_an_event_that_a_signal_cuts_short_comes_again(self):
        event = b'id: %d\ndata: {"id":"%b","count":1}\n\n'
        events = (200, b"id: 0\n\n" + event % (1, b"a") + event % (2, b"b"))
        readline = HTTPResponse.readline

        def interrupted(response):
            if (line := readline(response)).startswith(b"data"):
                raise KeyboardInterrupt
            return line

        with self.client(events, events).feed() as feed:
            with patch.object(HTTPResponse, "readline", interrupted), self.assertRaises(KeyboardInterrupt):
                next(feed)
            self.assertEqual(next(feed).id, "a")

    def test_a_stream_resumes_after_its_last_whole_event(self):
        a, b = b'id: 1\ndata: {"id":"a","count":1}\n', b'id: 2\ndata: {"id":"b","count":2}\n'
        client = self.client(
            (200, b"id: 0\n\n"),
            (200, b"id: 0\n\n:\n\n" + a + b"\n" + b),
            (503, b""),
            (200, b"id: 1\n\n" + b + b"\n"),
            (410, b""),
        )
        with client.feed() as feed:
            self.assertEqual([next(feed).id, next(feed).id], ["a", "b"])
            with self.assertRaises(Problem) as gone:
                next(feed)
        self.assertEqual(gone.exception.status, 410)
        self.assertEqual([position for _, position, _ in self.seen], [None, "0", "1", "1", "2"])
