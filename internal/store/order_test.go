package store

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/test/lengthy"
)

// pages follows a query to its end. It calls between after each page.
func (w *world) pages(ctx func() context.Context, s *Store, q FindingQuery, between func(listed int)) (all []Finding) {
	w.t.Helper()
	for more := true; more; more = q.After != "" {
		page, next, err := s.Findings(ctx(), q)
		must(w.t, err)
		all, q.After = append(all, page...), next
		between(len(all))
	}
	return all
}

// crowd makes findings that are too many to sort, on one subject and on many, with few distinct times and counts.
func (w *world) crowd(n int) {
	for i := range n {
		c := claim.Claim{Kind: claim.Observe, Subject: fmt.Sprint("s", i%(n/3)), Verdict: fmt.Sprint("v", i/(n/3))}
		if i%2 == 0 {
			c.Subject, c.Verdict, c.Body = "s", "", fmt.Sprint(i)
		}
		for by := range pick(w.rng, 1, 4, 4, 4, 5, 6) {
			c.At = 1_800_000_000_000_000 + w.rng.Uint64N(300)
			w.make(w.enrolments[by], c)
		}
	}
}

var crowdQueries = []FindingQuery{{}, {Subject: "s"}, {Prefix: "s"}, {Search: "s1"}, {Verdict: "v1"}, {MinCount: 4}, {ByCount: true}, {ByCount: true, Prefix: "s"}}

func TestLongListsOfFindingsComeInOneOrder(t *testing.T) {
	w := newWorld(t, 1, 8)
	w.crowd(2400)
	s, o := w.open(disktest.New()), w.oracle(w.claims)
	ingest(t, s, w.deliveries(w.claims)...)
	for _, q := range crowdQueries {
		q.Limit = 300
		w.checkListed(o, q, w.pages(t.Context, s, q, func(int) {}))
	}
}

func withDeadline(t *testing.T) func() context.Context {
	return func() context.Context {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		t.Cleanup(cancel)
		return ctx
	}
}

// slowContext lets a tenth of a second pass at each look, as a cold disk would.
type slowContext struct{ context.Context }

func (c slowContext) Err() error {
	time.Sleep(time.Second / 10)
	return c.Context.Err()
}

func TestARankingThatTakesLongerThanADeadlineComesInPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 8)
		for i := range 16_000 {
			for by := range 4 { // all but the first are copies
				w.saw(by, fmt.Sprint("rule ", i), "job")
			}
		}
		for by := range 5 {
			w.observe(by, "crash")
			w.observe(by%4, "leak")
		}
		s := w.open(disktest.New())
		ingest(t, s, slices.Concat(w.claims[len(w.claims)-10:], w.claims)...)
		slow := func() context.Context { return slowContext{withDeadline(t)()} }
		var got []string
		for _, f := range w.pages(slow, s, FindingQuery{ByCount: true, MinCount: 4}, func(int) {}) {
			got = append(got, f.Subject)
		}
		w.equal("the findings", got, []string{"crash", "leak"})
	})
}

func TestPagesListEachFindingOnceWhileItsOldestClaimChanges(t *testing.T) {
	for _, n := range []int{30, 1500} {
		for _, q := range []FindingQuery{{}, {Subject: "s"}, {Prefix: "s"}, {ByCount: true}} {
			w := newWorld(t, 1, 4)
			note := func(i, at int) *made {
				return w.make(w.enrolments[0], claim.Claim{Kind: claim.Observe, Subject: "s", Body: fmt.Sprint(i), At: 1_800_000_000_000_000 + uint64(at)})
			}
			var oldest []*made
			for i := range n {
				oldest = append(oldest, note(i, n+i))
				note(i, 3*n-i)
			}
			s := w.open(disktest.New())
			ingest(t, s, w.claims...)
			q.Limit = n / 3
			want := w.pages(t.Context, s, q, func(int) {})
			got := w.pages(t.Context, s, q, func(listed int) {
				if listed == n/3 && !q.ByCount { // these have been listed, and become the oldest
					for i := n - listed; i < n; i++ {
						ingest(t, s, note(i, i))
					}
				} else if listed == 2*n/3 { // these have not, and become the newest
					must(t, drop(s, oldest[:n/3]))
				}
			})
			id := func(a, b Finding) bool { return a.ID == b.ID }
			w.equal(fmt.Sprintf("%d findings for %+v keep their order", n, q), slices.EqualFunc(got, want, id), true)
			w.checkListed(w.oracle(w.acceptedBy(s)), q, w.pages(t.Context, s, q, func(int) {}))
			w.verify(s)
		}
	}
}

func TestAFindingIsFoundByAShortStartOfItsID(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	ingest(t, s, w.observe(0, "x"), w.observe(0, "y"))
	for digits := 4; digits <= 64; digits++ {
		found, _, err := s.Findings(t.Context(), FindingQuery{Search: exploitableX.String()[:digits]})
		must(t, err)
		w.equal(fmt.Sprintf("it is found by %d digits", digits), len(found) == 1 && found[0].ID == exploitableX, true)
	}
}

func TestASearchThatTakesLongerThanADeadlineComesInPages(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // so that one block is read at a time
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 4)
		for i := range 80_000 {
			w.observe(0, fmt.Sprint(strings.Repeat("path/", 20), i))
		}
		fs := disktest.New()
		o := Options{FS: fs, Dir: "data", Signers: w}
		s := open(t, o)
		ingest(t, s, w.claims...)
		must(t, s.Close())
		s, _ = countReads(t, fs, o)
		fs.SetHook(func(op disktest.Op) error {
			if op.Kind == disktest.Read {
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		})
		found := w.pages(withDeadline(t), s, FindingQuery{Search: "/3999"}, func(int) {})
		w.equal("the matches", len(found), 11)
	})
}

func TestAnOldSubjectsFindingsAreNotSoughtAmongAllNewerOnes(t *testing.T) {
	lengthy.Test(t)
	w := newWorld(t, 1, 4)
	for i := range 1200 {
		w.make(w.enrolments[0], claim.Claim{Kind: claim.Observe, Subject: "notes", Body: fmt.Sprint(i), At: w.now() - uint64(i%600*700)})
	}
	notes := w.oracle(w.claims)
	for i := range 150_000 {
		w.observe(0, fmt.Sprint(i))
	}
	fs := disktest.New()
	o := Options{FS: fs, Dir: "data", Signers: w}
	s := open(t, o)
	ingest(t, s, w.claims...)
	must(t, s.Close())
	s, reads := countReads(t, fs, o)
	q := FindingQuery{Subject: "notes", Limit: 1}
	_, _, err := s.Findings(t.Context(), q)
	must(t, err)
	if reads.Load() > 80 {
		t.Errorf("its first page took %d reads", reads.Load())
	}
	q.Limit = 500
	w.checkListed(notes, q, w.pages(t.Context, s, q, func(int) {}))
}

func TestTheCursorOfAnotherKindOfListIsRefused(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	ingest(t, s, w.observe(0, "x"), w.observe(0, "xy"))
	_, next, err := s.Claims(t.Context(), ClaimQuery{Limit: 1})
	must(t, err)
	_, _, err = s.Findings(t.Context(), FindingQuery{Prefix: "x", After: next})
	w.equal("the error", err, ErrBadCursor)
}
