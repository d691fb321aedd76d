"""Every call, against the running node in ECHOMEM_API, as the agents in ECHOMEM_TOKEN and OTHER_TOKEN."""

import multiprocessing
import os
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from echomem import Client, Evidence, FeedEvent, Problem, Request, Status

ABSENT = "0" * 15 + "1-" + "0" * 64


@unittest.skipUnless("OTHER_TOKEN" in os.environ, "needs a running node; go test ./python starts one")
class RealNode(unittest.TestCase):
    def setUp(self):
        self.ann = self.enterContext(Client())
        self.bob = self.enterContext(Client(token=os.environ["OTHER_TOKEN"]))
        self.subject = f"café & 100% {uuid.uuid4()}"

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
        self.assertEqual([witness.id for witness in self.ann.explain(echo.id).witnesses], [first.id])
        origins = {witness.origin for witness in self.ann.finding(finding.id).witnesses}
        self.assertEqual(origins, {self.ann.status().agent, self.bob.status().agent})
        self.assertEqual(self.ann.roots(self.ann.derive([echo.id, second.id], "both", "bad").id).roots, 2)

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

    def test_threads_share_a_client(self):
        with ThreadPoolExecutor(8) as pool:
            bodies = pool.map(lambda n: self.ann.observe(self.subject, body=str(n)).body, range(64))
        self.assertEqual(list(bodies), [str(n) for n in range(64)])
