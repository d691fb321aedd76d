package store

import (
	"fmt"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// A list by count has a bound for each sort key, which later claims and drops must not make wrong.
func TestAListByCountStaysInOrderAsSortKeysMove(t *testing.T) {
	const n, minute = 400, 60_000_000
	w, fs := newWorld(t, 1, 4), disktest.New()
	see := func(i, by, minutes int) *made {
		return w.make(w.enrolments[by], claim.Claim{Kind: claim.Observe, Subject: fmt.Sprint("s", i), Verdict: "v", At: 1_700_000_000_000_000 + uint64(minutes)*minute})
	}
	s := w.open(fs)
	check := func() {
		t.Helper()
		o := w.oracle(w.acceptedBy(s))
		for _, q := range []FindingQuery{{MinCount: 2, Limit: 150}, {ByCount: true, Limit: 150}} {
			w.checkListed(o, q, w.pages(t.Context, s, q, func(int) {}))
		}
	}
	var eldest, older []*made
	for i, born := range w.rng.Perm(n) {
		eldest = append(eldest, see(i, 0, n+born))
		see(i, 1, 2*n+w.rng.IntN(n))
		see(i, 2, 3*n)
	}
	ingest(t, s, w.claims...)
	check()
	for i := n / 2; i < n; i += 3 {
		older = append(older, see(i, 3, w.rng.IntN(2*n)))
	}
	ingest(t, s, older...)
	check()
	must(t, drop(s, eldest[:n/3]))
	check()
	s = w.open(fs.Kill())
	check()
}
