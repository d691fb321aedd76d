package store

import (
	"fmt"
	"testing"

	"tallowreach.example/echomem/claim"
)

// BenchmarkFold times the first read of a resolved crash with many runs, after the store is opened.
func BenchmarkFold(b *testing.B) {
	const runs = 300_000
	w := newWorld(b, 1, 8)
	o := Options{Dir: b.TempDir(), Signers: w}
	s := openPlain(b, o)
	for i := range runs {
		w.saw(i%8, "x", fmt.Sprint("job ", i))
	}
	first := w.claims[0]
	w.make(w.enrolments[0], claim.Claim{Kind: claim.Resolve}, first)
	_, err := s.Ingest(blocksOf(w.claims...), IngestOptions{SignedHere: true})
	must(b, err)
	w.claims, w.byID = nil, nil
	for b.Loop() {
		b.StopTimer()
		must(b, s.Close())
		s = idle(openPlain(b, o)) // which saves no fold
		b.StartTimer()
		f, _, err := s.Finding(first.Finding())
		must(b, err)
		w.equal("the count", f.Count, 8)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*runs), "ns/run")
}
