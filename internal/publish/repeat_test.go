package publish

import (
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
)

func TestNewContentUnderASpentKeyIsStoredAndWithdrawn(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		keyed := sighting
		keyed.Key = claim.DigestOf("crash-17")
		first := n.say(n.ann, in(0, keyed))
		n.say(n.ann, in(0, retractionOf(first)))
		if n.say(n.ann, in(0, keyed)) != first {
			t.Error("a repeat is another claim")
		}
		keyed.Body = "seen after the fix"
		if held, err := n.Queries.Claim(n.say(n.ann, in(0, keyed))); err != nil || held.Body != keyed.Body || !held.Retracted {
			t.Errorf("the claim has the body %q, and retracted %t: %v", held.Body, held.Retracted, err)
		}
		n.want("after both", 0, 0)
	})
}

func TestAKeyThatNamesAWithdrawnRunOrReportRepeatsItUnlessItSaysMore(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		log := logOf("job-7")
		log.Report = claim.DigestOf("abc")
		first := n.say(n.ann, in(0, log))
		n.say(n.ann, in(0, retractionOf(first)))
		for _, name := range []string{"abc", "job-7"} {
			keyed := sighting
			if keyed.Key = claim.DigestOf(name); n.say(n.ann, in(0, keyed)) != first {
				t.Errorf("a repeat under the key %s is another claim", name)
			}
			if keyed.Body = "news"; n.say(n.ann, in(0, keyed)) == first {
				t.Errorf("a new body under the key %s was not stored", name)
			}
		}
		n.want("after all of them", 0, 0)
	})
}

func TestARepeatOfAnyRetractedClaimOfAKeyGetsThatClaim(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		keyed, ids := sighting, map[string]claim.ID{}
		keyed.Key = claim.DigestOf("crash-17")
		for _, keyed.Body = range []string{"first", "second", "third"} {
			ids[keyed.Body] = n.say(n.ann, in(0, keyed))
			n.say(n.bob, in(0, keyed))
		}
		n.say(n.ann, in(0, retractionOf(ids["third"])))
		for body, id := range ids {
			if keyed.Body = body; n.say(n.ann, in(0, keyed)) != id {
				t.Errorf("a repeat of the %s is another claim", body)
			}
		}
	})
}

func TestAnImportOfAClaimThatItsKeyWithdrewGetsThatClaim(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		keyed := sighting
		keyed.Key = claim.DigestOf("crash-17")
		n.say(n.ann, in(0, retractionOf(n.say(n.ann, in(0, keyed)))))
		keyed.Run = "job-2"
		second := n.say(n.ann, in(0, keyed))
		line := keyed
		if line.Key = claim.DigestOf(line.Run); n.say(n.ann, in(0, line)) != second {
			t.Error("a repeat is another claim")
		}
		n.want("after a repeat", 0, 0)
		line.Body = "another crash of that job"
		n.say(n.ann, in(0, line))
		n.want("after news", 1, 1)
	})
}

func TestALogUnderASecondMethodsNameGetsItsFirstClaim(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		by := func(method, run, body string) Draft {
			c := logOf(run)
			c.Method, c.Body = method, body
			return in(0, c)
		}
		n.say(n.ann, by("", "1", ""))
		first := n.say(n.ann, by("asan", "1", ""))
		if n.say(n.ann, by("addresssanitizer", "1", "")) != first || must(n.Queries.Claim(first)).Method != "asan" {
			t.Error("one log has two methods, or has lost its first")
		}
		unkeyed := by("fuzz", "1", "")
		unkeyed.Key = claim.Digest{}
		for what, id := range map[string]claim.ID{
			"another run":      n.say(n.ann, by("fuzz", "2", "")),
			"another text":     n.say(n.ann, by("fuzz", "1", "news")),
			"another agent":    n.say(n.bob, by("fuzz", "1", "")),
			"one with no key":  n.say(n.ann, unkeyed),
			"the first method": n.say(n.ann, by("ASan", "1", "")),
		} {
			if id == first {
				t.Errorf("%s was not stored", what)
			}
		}
	})
}

func TestABatchGivesALogOneMethod(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		var drafts []Draft
		for i, item := range [][3]string{{"asan", "1", ""}, {"fuzz", "1", ""}, {"lint", "1", ""}, {"fuzz", "2", ""}, {"fuzz", "1", "news"}} {
			c := logOf(item[1])
			c.Method, c.Body = item[0], item[2]
			drafts = append(drafts, in(time.Duration(i)*time.Microsecond, c))
		}
		for _, attempt := range []string{"first", "second"} {
			got := sendBatch(n.t, n.Publisher, n.ann, false, drafts)
			for i, want := range []string{"asan", "asan", "asan", "fuzz", "fuzz"} {
				if held, err := n.Queries.Claim(got[i].ID); got[i].Err != nil || held.Method != want {
					n.t.Errorf("at the %s attempt, item %d has the method %q: %v, %v", attempt, i, held.Method, got[i].Err, err)
				}
			}
		}
	})
}
