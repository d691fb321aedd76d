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
