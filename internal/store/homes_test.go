package store

import (
	"fmt"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// oneGroupsCost returns the bytes that it takes to count two conclusions, from many sightings of a large finding that are all in one group.
func oneGroupsCost(t *testing.T, sightings int, name func(c *claim.Claim, i int)) uint64 {
	w := newWorld(t, 1, 4)
	w.largeAfter = 64
	s := openPlain(t, w.options(disktest.New()))
	for i := range sightings {
		c := claim.Claim{Kind: claim.Observe, Subject: "x", Verdict: "crashes"}
		name(&c, i)
		w.make(w.enrolments[0], c)
	}
	w.infer(0, w.claims[:sightings/4]...)
	ingest(t, s, w.claims...)
	idle(s) // or its own work would be counted
	return allocated(func() {
		f, _, err := s.Finding(exploitableX)
		w.equal("the count", []any{f.Count, err}, []any{1, nil})
	})
}

func TestRootsInOneGroupOfALargeFindingLoadItOnce(t *testing.T) {
	report := func(n int) claim.Digest { return claim.Digest{1, byte(n), byte(n >> 8)} }
	for shape, name := range map[string]func(*claim.Claim, int){
		"one report": func(c *claim.Claim, i int) { c.Run, c.Report = fmt.Sprint("job ", i), report(0) },
		"a chain":    func(c *claim.Claim, i int) { c.Run, c.Report = fmt.Sprint("job ", i/2), report((i+1)/2) },
	} {
		if few, many := oneGroupsCost(t, 200, name), oneGroupsCost(t, 800, name); many > 8*few {
			t.Errorf("with %s, four times the sightings took %d KiB, in place of %d", shape, many>>10, few>>10)
		}
	}
}

// listingCost returns the bytes that it takes to list the claims of a large finding, most of which its fold omits.
func listingCost(t *testing.T, sightings, resolves int, report claim.Digest) uint64 {
	w := newWorld(t, 1, 4)
	w.largeAfter = 64
	s := openPlain(t, w.options(disktest.New()))
	first := w.saw(1, "x", "job 0") // of which one is a copy
	for i := range sightings + 100 {
		c := claim.Claim{Kind: claim.Observe, Subject: "x", Verdict: "crashes", Run: fmt.Sprint("job ", i)}
		if i > 10 && i < sightings {
			c.Report = report
		}
		w.make(w.enrolments[0], c)
	}
	seen := w.claims
	for range resolves {
		w.resolveListing(2, seen...)
	}
	ingest(t, s, w.claims...)
	idle(s)
	list := func() {
		query := ClaimQuery{Finding: new(first.Finding()), Limit: len(w.claims)}
		for listed := 0; listed < len(w.claims); {
			claims, next, err := s.Claims(t.Context(), query)
			must(t, err)
			listed, query.After = listed+len(claims), next
			w.equal("whether more are to come", next != "" || listed == len(w.claims), true)
		}
	}
	list() // which makes the fold
	return allocated(list)
}

func TestTheClaimsOfALargeFindingCostNoMoreForItsResolvesOrItsGroups(t *testing.T) {
	plain := listingCost(t, 600, 0, claim.Digest{})
	if resolved := listingCost(t, 600, 40, claim.Digest{}); resolved > 2*plain {
		t.Errorf("with resolves they took %d KiB, in place of %d", resolved>>10, plain>>10)
	}
	if grouped := listingCost(t, 600, 0, claim.Digest{1}); grouped > 2*plain {
		t.Errorf("in one group they took %d KiB, in place of %d", grouped>>10, plain>>10)
	}
}
