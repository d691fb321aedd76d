package publish

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/test/lengthy"
)

func builtAt(at time.Time) claim.Claim {
	c := sighting
	c.BuiltAt = uint64(at.UnixMicro())
	return c
}

func dated(at time.Time, c claim.Claim) Draft {
	d := asOf(at, c)
	d.Dated, d.Timing = true, nil
	return d
}

func conclusionOf(parents ...claim.ID) claim.Claim {
	c := sighting
	c.Kind, c.Parents = claim.Derive, parents
	return c
}

func crashOf(run string) claim.Claim {
	c := sighting
	c.Verdict, c.Run = "reported", run
	return c
}

func TestNoClockHidesARegression(t *testing.T) {
	run := func() string { return fmt.Sprint(time.Now().UnixMicro()) }
	regressions := map[string]func(n *datingNode, wrong time.Duration) Draft{
		"sighting": func(_ *datingNode, wrong time.Duration) Draft { return in(wrong, sighting) },
		"dated":    func(_ *datingNode, wrong time.Duration) Draft { return dated(time.Now().Add(wrong), sighting) },
		"log":      func(_ *datingNode, wrong time.Duration) Draft { return in(wrong, logOf(run())) },
		"conclusion from a log": func(n *datingNode, wrong time.Duration) Draft {
			return in(wrong, conclusionOf(n.say(n.ann, in(wrong, crashOf(run())))))
		},
		"conclusion from a sighting": func(n *datingNode, wrong time.Duration) Draft {
			return in(wrong, conclusionOf(n.say(n.ann, in(wrong, crashOf("")))))
		},
	}
	for name, regression := range regressions {
		for _, wrong := range []time.Duration{-72 * time.Hour, -3 * time.Second, 0, 5 * time.Minute} {
			withDatingNode(t, func(n *datingNode) {
				fix := resolveOf(n.say(n.ann, in(0, sighting)))
				n.say(n.bob, in(4*time.Minute, fix))
				sent := map[claim.ID]Draft{}
				for range 3 {
					draft, resolve := regression(n, wrong), in(-wrong, fix)
					resolve.At = min(resolve.At, in(time.Minute, fix).At)
					sent[n.say(n.ann, draft)] = draft
					n.want(fmt.Sprint("after a ", name, " by a clock that is out by ", wrong), 1, 1)
					sent[n.say(n.ann, resolve)] = resolve
					n.want(fmt.Sprint("after the resolve of a ", name, " by a clock that is out by ", wrong), 1, 0)
				}
				n.say(n.ann, regression(n, wrong))
				for id, draft := range sent {
					if again := n.say(n.ann, draft); again != id {
						t.Errorf("the retry of %v gave %v", id, again)
					}
				}
				n.want("after another "+name+", and the retries", 1, 1)
			})
		}
	}
}

func TestAConclusionWithANewRootReopensThoughItsOldRootIsDatedLater(t *testing.T) {
	for _, runs := range [][2]string{{"", ""}, {"1", "2"}, {"1", ""}, {"", "2"}} {
		withDatingNode(t, func(n *datingNode) {
			old := n.say(n.ann, in(0, crashOf(runs[0])))
			n.say(n.bob, in(0, resolveOf(n.say(n.ann, in(0, conclusionOf(old))))))
			n.say(n.ann, in(0, conclusionOf(old)))
			n.want("after the old conclusion again", 1, 0)
			both := n.say(n.ann, in(0, conclusionOf(n.say(n.ann, in(-time.Hour, crashOf(runs[1]))), old)))
			n.want(fmt.Sprint("after one from both of ", runs), 1, 1)
			n.say(n.bob, in(0, resolveOf(both)))
			n.want("after its resolve", 1, 0)
		})
	}
}

func TestAnOldLogReopensNothing(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		first := n.say(n.ann, in(0, logOf("1")))
		n.say(n.bob, in(0, resolveOf(first)))
		n.say(n.ann, in(0, logOf("1")))
		n.say(n.bob, in(0, logOf("1")))
		n.want("after it is imported again, and copied", 1, 0)
		n.say(n.ann, in(0, retractionOf(first)))
		n.want("once the copy stands", 1, 0)
	})
}

func TestTheTimeOfTheFixDecidesForBuilds(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		older, fixed := time.Now().Add(-time.Hour), time.Now().Add(-time.Minute)
		fix := resolveOf(n.say(n.ann, in(0, builtAt(older))))
		var refusal *claim.FieldError
		if err := sendBatch(t, n.Publisher, n.bob, false, []Draft{in(0, fix)})[0].Err; !errors.As(err, &refusal) || refusal.Field != "at" {
			t.Errorf("a resolve with no time gave %v", err)
		}
		n.say(n.bob, dated(fixed, fix))
		n.say(n.bob, in(5*time.Minute, builtAt(fixed.Add(-time.Microsecond))))
		n.want("after a crash of older code", 2, 0)
		n.say(n.ann, in(-20*time.Second, builtAt(fixed)))
		n.want("after a crash of the fix", 2, 1)
	})
}

func TestADatedResolveLeavesWhatIsDatedLater(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		fix := dated(time.Now().Add(-time.Minute), resolveOf(n.say(n.ann, in(-time.Hour, sighting))))
		n.say(n.bob, in(0, sighting))
		first := n.say(n.bob, fix)
		n.want("after it", 2, 1)
		n.say(n.ann, in(-72*time.Hour, sighting))
		if n.say(n.bob, fix) != first {
			t.Error("a retry is another claim")
		}
		n.want("after a sighting by a slow clock, and a retry", 2, 2)
	})
}

func TestRetractingAResolveReopensOnlyWhatNoOtherCloses(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		fix := resolveOf(n.say(n.ann, in(0, sighting)))
		n.say(n.bob, in(5*time.Minute, fix))
		n.say(n.bob, in(0, sighting))
		n.say(n.ann, in(0, retractionOf(n.say(n.ann, in(0, fix)))))
		n.want("after it", 2, 1)
	})
}

func TestAResolveClosesTheEarlierItemsOfItsBatch(t *testing.T) {
	byFinding := func(d Draft) Draft {
		d.Parents, d.Finding = nil, new(sighting.Finding())
		return d
	}
	for _, postponed := range []bool{false, true} {
		withDatingNode(t, func(n *datingNode) {
			if !postponed {
				n.say(n.ann, in(0, sighting))
			}
			fix := resolveOf(claim.ID{})
			batch := []Draft{in(0, logOf("1")), byFinding(in(time.Microsecond, fix)), in(2*time.Microsecond, logOf("2"))}
			last := n.say(n.ann, batch...)
			n.want("after a log, a resolve and a new log", 1, 1)
			if n.say(n.ann, batch...) != last {
				t.Error("a retry is another claim")
			}
			n.want("after the retry", 1, 1)
			n.say(n.ann, in(0, logOf("3")), byFinding(in(time.Microsecond, fix)))
			n.want("after a log and a resolve", 1, 0)
		})
	}
}

func TestAResolveOfVeryManySightingsClosesThemAndNoOthers(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		var batch []Draft
		for i := range claim.MaxSeenDates + 100 {
			batch = append(batch, in(time.Duration(i)*time.Second-3*time.Hour, sighting))
		}
		among := in(-3*time.Hour+50500*time.Millisecond, sighting)
		n.say(n.bob, in(0, resolveOf(n.say(n.ann, batch...))))
		n.want("after the resolve", 1, 0)
		n.say(n.bob, among)
		n.want("after a sighting that a slow clock dates among the oldest", 2, 1)
		n.say(n.ann, among)
		n.want("after one that their own origin dates there", 2, 2)
	})
}

func TestACoarseClockHidesNoRegressionAmongAnotherOriginsDates(t *testing.T) {
	for _, tick := range []time.Duration{time.Second, time.Millisecond} {
		for _, crashes := range [][2]claim.Claim{{sighting, sighting}, {logOf("1"), logOf("2")}} {
			withDatingNode(t, func(n *datingNode) {
				shared := time.Now().Truncate(tick)
				n.say(n.bob, in(0, resolveOf(n.say(n.ann, dated(shared, crashes[0])))))
				n.want("after the resolve", 1, 0)
				n.say(n.bob, dated(shared, crashes[1]))
				n.want(fmt.Sprint("after a regression by a slow clock with a tick of ", tick), 2, 1)
			})
		}
	}
}

func TestAResolveLeavesANewSightingWithTheVeryDateOfAnOldOne(t *testing.T) {
	said := func(body string) claim.Claim {
		c := sighting
		c.Body = body
		return c
	}
	for _, tick := range []time.Duration{time.Second, time.Microsecond} {
		for _, crashes := range [][2]claim.Claim{{said("old"), said("new")}, {logOf("1"), logOf("2")}} {
			for _, inOneBatch := range []bool{false, true} {
				withDatingNode(t, func(n *datingNode) {
					shared := time.Now().Truncate(tick)
					fix := asOf(shared, resolveOf(n.say(n.ann, in(-time.Hour, sighting))))
					steps := []Draft{asOf(shared, crashes[0]), fix, asOf(shared, crashes[1])}
					if inOneBatch {
						n.say(n.ann, steps...)
					} else {
						n.say(n.ann, steps[0])
						n.say(n.bob, steps[1])
						n.want("after the resolve", 1, 0)
						n.say(n.ann, steps[2])
					}
					n.want(fmt.Sprint("after a regression by a clock with a tick of ", tick), 1, 1)
					n.say(n.bob, in(time.Second, fix.Claim))
					n.want("after a further resolve", 1, 0)
				})
			}
		}
	}
}

func TestAResolveClosesMoreSightingsThanItCanName(t *testing.T) {
	lengthy.Test(t)
	withDatingNode(t, func(n *datingNode) {
		var batch []Draft
		for i := range claim.MaxNamed + 100 { // three to a date, so that the names end within one
			batch = append(batch, in(time.Duration(i/3)*time.Second-10*time.Hour, logOf(fmt.Sprint(i))))
		}
		among := batch[len(batch)/2]
		fresh := logOf("new")
		among.Run, among.Report, among.Key = fresh.Run, fresh.Report, fresh.Key
		n.say(n.bob, in(0, resolveOf(n.say(n.ann, batch...))))
		n.want("after the resolve", 1, 0)
		n.say(n.ann, among)
		n.want("after a sighting with the date of a named one", 1, 1)
	})
}
