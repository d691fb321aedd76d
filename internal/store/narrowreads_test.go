package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// coldFindings starts a store, and returns the subjects that it finds and how many reads that takes.
func (w *world) coldFindings(t *testing.T, fs *disktest.FS, q FindingQuery) (subjects []string, reads int64) {
	s, n := countReads(t, fs, w.options(fs))
	found, _, err := s.Findings(t.Context(), q)
	reads = n.Load()
	must(t, err)
	must(t, s.Close())
	for _, f := range found {
		subjects = append(subjects, f.Subject)
	}
	return subjects, reads
}

func TestTheFirstSearchAfterAStartReadsFewBlocks(t *testing.T) {
	w, fs := newWorld(t, 1, 1), disktest.New()
	for i := range 8000 { // about 500 blocks
		w.observe(0, fmt.Sprintf("%s/File%xé", strings.Repeat("path", 240), uint32(i)*2654435761))
	}
	for part := range slices.Chunk(w.claims, 3000) { // a shelf is open at each restart
		o := w.options(fs)
		o.checkpointBytes, o.segmentSize = 0, 0
		s := open(t, o)
		ingest(t, s, part...)
		must(t, s.Close())
	}
	kept, doomed := w.part(w.claims, 4000, 20)
	for dropped := range 2 {
		for range 15 {
			m := pick(w.rng, kept[:pick(w.rng, 150, len(kept))]...)
			subjects, reads := w.coldFindings(t, fs, FindingQuery{Search: strings.ToUpper(m.Subject[957:])})
			w.equal("what is found", subjects, []string{m.Subject})
			if dropped == 0 && reads > 150 {
				t.Fatalf("it took %d reads", reads)
			}
		}
		if dropped == 0 {
			s := w.open(fs)
			must(t, drop(s, doomed))
			must(t, s.Reclaim(t.Context()))
			must(t, s.Close())
		}
	}
}

func TestMinCountReadsNoFindingWithFewerWitnesses(t *testing.T) {
	w, fs := newWorld(t, 1, 7), disktest.New()
	for by := range 7 {
		w.observe(by, "wanted")
		for i := 0; i < 600 && by < 6; i++ {
			w.observe(by, fmt.Sprint(i))
		}
	}
	s := w.open(fs)
	ingest(t, s, w.claims...)
	must(t, s.Close())
	subjects, reads := w.coldFindings(t, fs, FindingQuery{MinCount: 7})
	w.equal("what is found", subjects, []string{"wanted"})
	if reads > 30 {
		t.Fatalf("it took %d reads", reads)
	}
}

// The index has two bytes of each id, which some of these share.
func TestFindingsOfOneClockComeInOrderOfID(t *testing.T) {
	w := newWorld(t, 1, 1)
	var want, got []claim.FindingID
	for i, at := 0, w.now(); i < 1500; i++ {
		want = append(want, w.make(w.enrolments[0], claim.Claim{Kind: claim.Observe, Subject: fmt.Sprint(i), Verdict: "v", At: at}).Finding())
	}
	slices.SortFunc(want, func(a, b claim.FindingID) int { return slices.Compare(b[:], a[:]) })
	s := w.open(disktest.New())
	ingest(t, s, w.claims...)
	for q, more := (FindingQuery{Limit: 2}), true; more && len(got) <= len(want); more = q.After != "" {
		found, next, err := s.Findings(t.Context(), q)
		must(t, err)
		q.After = next
		for _, f := range found {
			got = append(got, f.ID)
		}
	}
	w.equal("the order", slices.Equal(got, want), true)
}
