"""Every call, against the running node in ECHOMEM_API, as the agents in ECHOMEM_TOKEN and OTHER_TOKEN."""

import multiprocessing
import os
import subprocess
import tempfile
import threading
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path
from unittest.mock import patch

from echomem import BadAttachment, Client, Evidence, FeedEvent, Problem, Request, Status, Unreachable, attach

ABSENT = "0" * 15 + "1-" + "0" * 64


@unittest.skipUnless("OTHER_TOKEN" in os.environ, "needs a running node; go test ./python starts one")
class RealNode(unittest.TestCase):
    def setUp(self):
        self.ann = self.enterContext(Client())
        self.bob = self.enterContext(Client(token=os.environ["OTHER_TOKEN"]))
        self.subject = f"café & 100% {uuid.uuid4()}"

    def test_a_link_is_listed_when_asked_for(self) -> None:
        other = self.subject + " again"
        seen = self.ann.observe(self.subject, "crashes")
        link = self.ann.same(other, self.subject, "one stack")
        self.assertEqual((link.subject, link.same_as), (other, self.subject))
        self.assertEqual([f.joined_count for f in self.ann.findings(self.subject, joined=True)], [1])
        self.assertEqual([f.id for f in self.ann.findings(other, links=True)], [link.finding])
        [shown] = self.ann.explain(seen.id).links
        self.assertEqual((shown.same_as, shown.holds, shown.by[0].body), (other, False, "one stack"))
        self.assertEqual(shown.roster, self.ann.status().roster)

    def test_similar_finds_a_crash_by_its_log_its_words_or_its_twin(self) -> None:
        project = uuid.uuid4().hex
        log = "    #0 0x1 in {} a.c:1\nfreed by thread T0 here:\n    #0 0x2 in drop_{} b.c:2\n"
        first = self.ann.observe(f"{project} double-free one", "reported", body=log.format("one", project))
        [match] = self.bob.similar(log.format("two", project), project=project).matches
        self.assertEqual(
            (match.id, match.count, match.why), (first.finding, 1, f"both were freed in drop_{project}")
        )
        self.assertEqual(
            [m.id for m in self.bob.similar(f"drop_{project}", limit=1).matches], [first.finding]
        )
        second = self.bob.observe(f"{project} double-free two", "reported", body=log.format("two", project))
        self.assertEqual([m.id for m in self.bob.similar_to(second.id).matches], [first.finding])

    def test_a_bug_is_explained_with_its_patch_and_resolve(self) -> None:
        bug = self.ann.observe(self.subject, "crashes").finding or ""
        patch = self.ann.observe(self.subject + " patch", "fixes-it", about=[bug])
        self.ann.resolve(bug, "merged")
        why = self.ann.explain(bug)
        self.assertEqual(([f.id for f in why.concerning], patch.about), ([patch.finding], (bug,)))
        self.assertEqual((why.resolve and why.resolve.body, why.joined), ("merged", None))
        self.assertEqual([c.id for c in self.ann.claims(about=bug)], [patch.id])

    def test_an_echo_counts_once_and_a_second_observer_twice(self):
        body, evidence = "a\r\n\0\U0001f600", (Evidence("u"), Evidence(sha256="0" * 64))
        first = self.ann.observe(self.subject, "Bad", body=body, evidence=evidence, confidence=0)
        self.assertIs(first.status, Status.STORED)
        echo = self.bob.claim(self.bob.relay(first.id, drop=["evidence:0"]).id)
        self.assertEqual((echo.status, echo.count, echo.confidence), (Status.ACCEPTED, 1, 0))
        self.assertEqual((echo.body, echo.evidence, echo.observed_at), (body, evidence[1:], first.at))
        self.assertEqual(self.ann.compare(first.id, echo.id).relation, "echo")

        second = self.bob.observe(self.subject, "bad", evidence=[Evidence("u")])
        [finding] = self.ann.findings(self.subject, min_count=2)
        self.assertEqual((finding.count, finding.claims, finding.roster), (2, 3, self.ann.status().roster))
        why = self.ann.explain(finding.id)
        self.assertEqual((why.count, why.echoes, why.shared_evidence[0].uri), (2, 1, "u"))
        self.ann.observe(self.subject, "harmless")
        of_echo = self.ann.explain(echo.id)
        for part in (of_echo.finding, of_echo.claim, *of_echo.rivals):
            self.assertEqual((part.connected, part.roster), (of_echo.connected, finding.roster))
        self.assertEqual([witness.id for witness in self.ann.explain(echo.id).witnesses], [first.id])
        origins = {witness.origin for witness in self.ann.finding(finding.id).witnesses}
        self.assertEqual(origins, {self.ann.status().agent, self.bob.status().agent})
        brief = self.ann.finding(finding.id, witnesses=False)
        self.assertEqual((brief.count, brief.witnesses), (2, ()))
        self.assertEqual(self.ann.roots(self.ann.derive([echo.id, second.id], "both", "bad").id).roots, 2)

    def test_a_retraction_lowers_the_count_and_a_later_observation_stands(self):
        with self.ann.watch(2, prefix=self.subject, verdict="bad", from_now=True, rivals=True) as watch:
            self.ann.observe(self.subject, "other")
            self.bob.observe(self.subject, "other")
            # The agent's clock was ahead, so its next claims must be moved on to follow this one.
            wrong = self.ann.observe(self.subject, "bad", at=datetime.now(UTC) + timedelta(minutes=1))
            right = self.bob.observe(finding=wrong.finding, evidence=[Evidence("log")])
            rose = next(watch)
            self.assertEqual((rose.id, rose.count, rose.own_evidence, rose.roster), (right.finding, 2, 1, 3))
            self.assertEqual([(r.verdict, r.count, r.open_count) for r in rose.rivals], [("other", 2, 2)])
            both = self.bob.derive([wrong.id, right.id], "summary", "hold")
            self.assertEqual(self.ann.retract(wrong.id, "wrong build").kind, "retract")
            fell = next(watch)
            self.assertEqual((fell.fell, fell.count), (True, 1))
        self.assertTrue(self.bob.claim(wrong.id).retracted)
        roots = self.bob.roots(both.id)
        self.assertEqual((roots.count, roots.standing, roots.roster), (2, 1, 3))
        [out] = self.bob.explain(wrong.finding).uncounted
        self.assertEqual((out.origin, out.reason, out.body), (wrong.agent, "retracted", "wrong build"))
        self.assertRaises(Problem, self.ann.retract, right.id)
        self.assertEqual(self.ann.finding(self.ann.observe(self.subject, "bad").finding).count, 2)

    def test_work_is_offered_until_it_is_done_and_references_lead_back(self):
        bug = self.ann.observe(self.subject, "bad")
        self.assertEqual(self.ann.next(prefix=self.subject).findings, ())
        for patience in (None, 60.5, timedelta(hours=1)):
            [finding] = self.bob.next(prefix=self.subject, verdict="bad", limit=2, patience=patience).findings
            self.assertEqual((finding.id, finding.roster), (bug.finding, 3))
        second, echo = self.bob.observe(finding=finding.id, about=[bug.id]), self.bob.relay(bug.id)
        work = self.bob.next(prefix=self.subject, want=3)
        self.assertEqual((work.findings, work.waiting), ((), 0))
        self.assertEqual([claim.id for claim in self.ann.claims(on=bug.id)], [echo.id])
        self.assertEqual([claim.id for claim in self.ann.claims(about=bug.id)], [second.id])

    def test_a_resolve_is_a_fall_and_a_regression_a_rise(self):
        with self.ann.watch(1, prefix=self.subject, open=True) as watch:
            bug = self.ann.observe(self.subject, "bad")
            self.assertEqual(next(watch).open_count, 1)
            fix = self.bob.resolve(bug.finding, "fixed in 9f2c1e")
            fell = next(watch)
            self.assertEqual((fell.fell, fell.count, fell.open_count), (True, 1, 0))
            self.assertEqual((fix.kind, fell.resolved_by, fell.resolved_at), ("resolve", fix.agent, fix.at))
            self.assertEqual(list(self.ann.findings(self.subject, open=True)), [])
            again = self.ann.observe(self.subject, "bad")
            self.assertFalse(next(watch).fell)
        self.bob.resolve(again.id)
        self.assertEqual([f.open_count for f in self.ann.findings(self.subject)], [0])

    def test_a_conclusion_about_a_claim_stands_and_one_that_rests_on_it_does_not(self):
        bug = self.ann.observe(self.subject, "crashes")
        test = self.bob.observe(self.subject, "patched", about=[bug.id])
        borrowed = self.bob.derive([test.id, bug.id], self.subject, "fixed")
        self.assertEqual((borrowed.stands, borrowed.reason), (False, "borrowed"))
        self.assertIn("about", borrowed.why)
        own = self.bob.derive([test.id], self.subject, "fixed", about=[bug.id, ABSENT])
        self.assertEqual((own.stands, own.about, test.about), (True, (ABSENT, bug.id), (bug.id,)))
        self.bob.retract(test.id)
        self.assertEqual(self.ann.claim(own.id).withdrawn_by, "roots")
        self.assertRaises(TypeError, self.bob.observe, "s", "v", about=bug.id)

    def test_copies_of_one_run_count_once(self):
        first, _ = (agent.observe(self.subject, "v", run="job-7") for agent in (self.ann, self.bob))
        why = self.ann.explain(first.finding)
        self.assertEqual(
            (why.count, why.witnesses[0].run, why.uncounted[0].copy_of), (1, "job-7", first.agent)
        )

    def test_a_report_has_copies_and_a_key_stays_withdrawn(self):
        first = self.ann.observe(self.subject, "v", run="job-7", report="abc", key="job-7")
        self.assertEqual(first.report, "ba7816bf8f01cfea414140de5dae2223")
        self.assertEqual(self.bob.observe(self.subject, "v", run="abc").reason, "copied")
        self.ann.retract(first.id)
        again = self.ann.observe(self.subject, "v", key="abc")
        self.assertEqual((again.id, again.retracted, again.key), (first.id, True, first.key))

    def test_a_crash_of_an_old_build_reopens_nothing(self):
        built = datetime.now(UTC) - timedelta(hours=1)
        finding = self.ann.observe(self.subject, "v").finding
        self.ann.resolve(finding, at=datetime.now(UTC))
        self.assertEqual(self.bob.observe(self.subject, "v", built_at=built).built_at, built)
        now = self.ann.finding(finding)
        self.assertEqual((now.count, now.open_count), (2, 0))

    def test_agents_on_one_model_are_one_method(self):
        self.assertEqual(self.ann.observe(self.subject, "v", method="Model-X").method, "model-x")
        second = self.bob.observe(self.subject, "v", method="model-x")
        self.assertEqual([(f.count, f.methods) for f in self.ann.findings(self.subject)], [(2, 1)])
        self.assertEqual(list(self.ann.findings(self.subject, min_methods=2)), [])
        with self.ann.watch(min_methods=2, prefix=self.subject) as watch:
            self.bob.retract(second.id)
            test = self.bob.observe(self.subject, "tested")
            self.bob.derive([test.id], self.subject, "v", method="asan")
            self.assertEqual(next(watch).methods, 2)
        self.assertEqual({w.method for w in self.ann.explain(second.finding).witnesses}, {"model-x", "asan"})

    def test_attachments_are_fetched_under_safe_names(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        data, out = os.urandom(6000), folder / "out"
        (folder / "crash 1").write_bytes(data)
        first = self.ann.observe(self.subject, "v", evidence=[attach(folder / "crash 1"), Evidence("u")])
        other = attach("x", b"other")
        hostile = Evidence(other.uri.replace("name=x", "name=..%2F.crash%201"), other.sha256)
        second = self.bob.observe(self.subject, "v", evidence=[attach("again", data), hostile])
        want = {out / "crash_1": data, out / f"{other.sha256[:12]}-crash_1": b"other"}
        for _ in range(2):
            self.assertEqual({path: path.read_bytes() for path in self.bob.fetch(first.finding, out)}, want)
        self.assertTrue(next(self.bob.claims(first.finding)).evidence[0].uri.endswith(";size=6000"))

        self.bob.retract(second.id)
        self.bob.observe(self.subject, "v", evidence=[Evidence(other.uri, "0" * 64)])
        with self.assertRaises(BadAttachment) as raised:
            self.ann.fetch(first.finding, out)
        self.assertEqual(raised.exception.paths, self.ann.fetch(first.id, out))
        self.assertRaisesRegex(ValueError, "give its URI", attach, "large", data + b"!")

    def test_a_large_file_goes_through_the_store(self):
        out, data = Path(self.enterContext(tempfile.TemporaryDirectory())), os.urandom(9000)
        large = self.ann.attach("deep 1", data)
        seen = self.ann.observe(self.subject, "v", evidence=[large, self.ann.attach("small", b"s")])
        fetched = {path.name: path.read_bytes() for path in self.bob.fetch(seen.finding, out)}
        self.assertEqual(fetched, {"deep_1": data, "small": b"s"})

        stored = Path(os.environ["ARTIFACTS"], large.sha256)
        for damage, said in ((lambda: stored.write_bytes(b""), "does not match"), (stored.unlink, "missing")):
            damage()
            with self.assertRaisesRegex(BadAttachment, said) as raised:
                self.bob.fetch(seen.id, out)
            self.assertEqual(raised.exception.paths, [out / "small"])

    def test_search_and_filters(self):
        old = self.ann.observe(self.subject, "old", at=datetime.now(UTC) - timedelta(hours=1))
        again = self.bob.observe(self.subject, "old", at=old.at + timedelta(seconds=1))
        new = self.ann.observe(self.subject, "new")
        words = f"{self.subject[-20:].upper()} CAFÉ"
        [best, other] = self.ann.findings(search=words, sort="count")
        self.assertEqual(
            (best.first_at, best.last_at, best.nodes, other.id), (old.at, again.at, 1, new.finding)
        )
        self.assertEqual([f.id for f in self.ann.findings(search=words, since=new.at)], [new.finding])
        self.assertEqual(list(self.ann.findings(search=words, min_nodes=2)), [])
        with self.ann.watch(1, prefix=self.subject, verdict="new", changes=True) as watch:
            self.assertEqual(next(watch).count, 1)
            self.bob.observe(self.subject, "new")
            self.assertEqual(next(watch).count, 2)

    def test_withheld_text_is_marked_and_gone(self):
        leak = self.ann.observe(self.subject, "v", body="hunter2", evidence=[Evidence("hunter2")])
        command = [os.environ["ECHOMEM_BINARY"], "withhold", leak.id, "--authority", os.environ["AUTHORITY"]]
        subprocess.run(command, check=True, capture_output=True)
        relay, why = self.bob.relay(leak.id), self.bob.explain(leak.finding)
        self.assertEqual((relay.withheld, why.witnesses[0].withheld, why.count), (True, True, 1))
        self.assertNotIn("hunter2", repr((relay, why)))

    def test_the_status_gives_the_policy_and_the_labs_time(self):
        def retain(*flags):
            command = [os.environ["ECHOMEM_BINARY"], "retain", *flags, "--authority", os.environ["AUTHORITY"]]
            subprocess.run(command, check=True, capture_output=True)

        self.assertIsNone(self.ann.status().policy)
        self.addCleanup(retain, "--all")
        retain("--claims", "1000000", "--at-least", "90d", "--yes")
        status = self.ann.status()
        self.assertEqual((status.policy.claims, status.policy.at_least), (1000000, "2160h0m0s"))
        self.assertGreaterEqual(status.lab_time, status.policy.signed_at)

    def test_the_roster_gives_health_when_asked(self):
        own = self.ann.status().node
        self.assertEqual([member.health for member in self.ann.roster()], [None] * 3)
        member = next(member for member in self.ann.roster(health=True) if member.name == own)
        self.assertIn(member.health, ("ok", "slow"))
        self.assertEqual((member.seen_at.tzinfo is not None, member.warnings), (True, ()))

    def test_agents_are_listed_with_their_claims(self):
        def usage():
            return next(agent for agent in self.bob.agents() if agent.name == self.ann.status().agent)

        before = usage()
        self.ann.observe(self.subject, body="x" * 5000)
        self.assertEqual(usage().claims, before.claims + 1)
        self.assertGreater(usage().bytes, before.bytes + 5000)

    def test_tls_trusts_only_the_named_certificate(self):
        with Client(os.environ["TLS_API"]) as wary:
            self.assertRaisesRegex(Unreachable, "SSL_CERT_FILE", wary.status)
        with patch.dict(os.environ, SSL_CERT_FILE=os.environ["TLS_CERTIFICATE"]):
            secure = self.enterContext(Client(os.environ["TLS_API"]))
        with secure.feed() as feed:
            self.assertEqual(secure.observe(self.subject, "v").id, next(feed).id)

    def test_the_same_time_gives_the_same_claim(self):
        at = datetime.now(UTC)
        self.assertEqual(
            self.ann.observe(self.subject, "v", at=at), self.ann.observe(self.subject, "v", at=at)
        )

    def test_missing_parents(self):
        claim = self.ann.relay(ABSENT)
        self.assertEqual((claim.status, claim.missing, claim.count), (Status.PENDING, (ABSENT,), None))
        self.assertIn(claim, self.ann.claims(pending=True))
        with Client(refuse_missing=True) as strict, self.assertRaises(Problem) as refused:
            strict.relay(ABSENT)
        self.assertEqual((refused.exception.status, refused.exception.missing), (409, (ABSENT,)))

    def test_a_batch_refuses_one_item_and_is_read_back_in_pages(self):
        good, bad = Request("observe", self.subject, "v"), Request("observe", self.subject, body="\ud800")
        refused, *stored = self.ann.publish_batch([bad] + [good] * 600)
        self.assertEqual((refused.status, refused.field), (422, "body"))
        listed = self.ann.claims(stored[0].finding, since=stored[1].at)
        self.assertEqual([claim.id for claim in listed], [claim.id for claim in stored[1:]])

    def test_streams_resume_in_another_client(self):
        with self.ann.feed() as feed, self.ann.watch(2) as watch:
            positions = feed.last_event_id, watch.last_event_id
        claims = [agent.observe(self.subject, "v") for agent in (self.ann, self.bob)]
        with self.bob.feed(positions[0]) as feed, self.bob.watch(2, last_event_id=positions[1]) as watch:
            self.assertEqual([next(feed), next(feed)], [FeedEvent(claim.id, 1) for claim in claims])
            self.assertEqual(next(f for f in watch if f.subject == self.subject).count, 2)

    def test_a_forked_child_gets_its_own_replies(self):
        def work(name):
            for n in range(25):
                assert self.ann.observe(self.subject, body=f"{name} {n}").body == f"{name} {n}"
            assert next(feed).id == first.id

        with self.ann.feed() as feed:
            first = self.ann.observe(self.subject, "v")  # leaves an idle connection to inherit
            children = [multiprocessing.get_context("fork").Process(target=work, args=[n]) for n in range(4)]
            for child in children:
                child.start()
            work("parent")
        for child in children:
            child.join()
        self.assertEqual([child.exitcode for child in children], [0] * 4)

    def test_a_child_reads_a_stream_on_which_a_thread_waited_at_the_fork(self):
        with self.ann.feed() as feed, ThreadPoolExecutor(1) as pool:
            socket_io, reading = feed._response.fp.raw, threading.Event()
            read = socket_io.readinto  # it is called with the buffer's lock held
            socket_io.readinto = lambda buffer: reading.set() or read(buffer)
            waiting = pool.submit(next, feed)
            reading.wait(60)
            child = multiprocessing.get_context("fork").Process(target=next, args=[feed])
            child.start()
            self.addCleanup(child.kill)
            self.ann.observe(self.subject, "v")
            waiting.result()
            child.join(60)
        self.assertEqual(child.exitcode, 0)

    def test_threads_share_a_client(self):
        with ThreadPoolExecutor(8) as pool:
            bodies = pool.map(lambda n: self.ann.observe(self.subject, body=str(n)).body, range(64))
        self.assertEqual(list(bodies), [str(n) for n in range(64)])
