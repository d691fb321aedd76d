package store

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/test/lengthy"
)

func allocatedBy(fn func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	fn()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestSharedEvidenceStaysWithoutItsTextWhenAWitnessIsWithheld(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	secret := claim.Evidence{URI: "https://ci/token=1", SHA256: slices.Repeat([]byte{7}, 32)}
	ingest(t, s, w.report(1, "", 0, secret), w.report(2, "", 0, secret))
	w.withhold(w.claims[1])
	e, err := s.ExplainFinding(t.Context(), exploitableX, 10)
	must(t, err)
	w.equal("shared", e.Shared, []SharedEvidence{{Origins: []string{"agent-001", "agent-002"}, Withheld: true}})
}

// fillWithEvidence has four origins give x so many claims each, of 64 pieces. Origin 1 gives only what 0 has. So does 2, but for its very last piece.
func (w *world) fillWithEvidence(s *Store, each int) {
	for round := range each {
		for by := range 4 {
			evidence := make([]claim.Evidence, claim.MaxEvidence)
			for i := range evidence {
				evidence[i].URI = fmt.Sprint(by/3, "/", round, "/", i)
			}
			if by == 2 && round == each-1 {
				evidence[claim.MaxEvidence-1].URI = "its own"
			}
			w.report(by, "", uint64(1+4*round+by), evidence...)
		}
		if round%100 == 99 || round == each-1 {
			_, err := s.Ingest(blocksOf(w.claims...), IngestOptions{SignedHere: true})
			must(w.t, err)
			w.claims, w.byID = nil, map[claim.ID]*made{}
		}
	}
}

func TestVastEvidenceIsWeighedWithoutBeingKept(t *testing.T) {
	lengthy.Test(t)
	w := newWorld(t, 1, 4)
	s := openPlain(t, Options{Dir: t.TempDir(), Signers: w})
	w.fillWithEvidence(s, 4200)
	before := liveHeap()
	e, err := s.ExplainFinding(t.Context(), exploitableX, 10)
	must(t, err)
	if kept := liveHeap() - before; kept > 16<<20 {
		t.Fatalf("it keeps %d bytes", kept)
	}
	w.equal("count, own evidence and more", []any{e.Finding.Count, e.OwnEvidence, e.More}, []any{4, 3, true})
	w.equal("who shares", e.Shared[0].Origins, []string{"agent-000", "agent-001", "agent-002"})
	ingest(t, s, w.report(1, "", 1, claim.Evidence{URI: "0/9/9"}))
	e, err = s.ExplainFinding(t.Context(), exploitableX, 10)
	must(t, err)
	w.equal("own evidence, once the copier proves to have been first", e.OwnEvidence, 4)
	given, _, err := s.Evidence(t.Context(), exploitableX, EvidenceQuery{Like: "its own", Limit: 10})
	must(t, err)
	w.equal("claims that gave a piece", len(given), 1)
}

// BenchmarkExplainVastEvidence explains a finding of 200,000 claims with 64 pieces each, as each new claim comes.
func BenchmarkExplainVastEvidence(b *testing.B) {
	w := newWorld(b, 1, 4)
	s := open(b, Options{Dir: b.TempDir(), Signers: w})
	w.fillWithEvidence(s, 50_000)
	explain := func() {
		ingest(b, s, w.report(0, "", 0))
		_, err := s.ExplainFinding(b.Context(), exploitableX, 1000)
		must(b, err)
	}
	began := time.Now()
	explain()
	first := time.Since(began)
	for b.Loop() {
		explain()
	}
	b.ReportMetric(first.Seconds(), "s-at-first")
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	b.ReportMetric(float64(stats.Sys>>20), "MiB")
}
