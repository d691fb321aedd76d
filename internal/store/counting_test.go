package store

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestAnEchoAlongFiveHundredPathsCountsOne(t *testing.T) {
	w := newWorld(t, 1, 500)
	s := w.open(disktest.New())
	root := w.observe(0, "rumour")
	var tips []*made
	for i := range 500 {
		tips = append(tips, w.relay((i+7)%500, w.relay(i, root)))
	}
	merged := w.derive(1, "summary", tips...)
	ingest(t, s, w.claims...)
	roots, err := s.Roots(t.Context(), merged.id)
	must(t, err)
	w.equal("roots", roots, Roots{Count: 1, Standing: 1, Roots: 1, Witnesses: []Witness{{Origin: "agent-000", ID: root.id}}})
	f, _, err := s.Finding(root.Finding())
	must(t, err)
	w.equal("count, cited and claims", []int{f.Count, f.Cited, f.Claims}, []int{1, 1, 1001})
}

func TestTheTipOfADeepChainTakesNoWalk(t *testing.T) {
	w := newWorld(t, 1, 10)
	fs := disktest.New()
	o := Options{FS: fs, Dir: "data", Signers: w}
	s := open(t, o)
	root, tip := w.chain(100_000)
	_, err := s.Ingest(blocksOf(w.claims...), IngestOptions{SignedHere: true})
	must(t, err)
	must(t, s.Close())

	s, reads := countReads(t, fs, o)
	r, err := s.Claim(tip.id)
	must(t, err)
	roots, err := s.Roots(t.Context(), tip.id)
	must(t, err)
	w.equal("the tip", []any{r.Count, r.Source, r.Hops, roots.Roots}, []any{1, root.id, 100_000, 1})
	if reads.Load() > 30 {
		t.Fatalf("it took %d reads", reads.Load())
	}
}

func BenchmarkReadChain(b *testing.B) {
	w := newWorld(b, 1, 10)
	s := open(b, Options{Dir: b.TempDir(), Signers: w})
	root, tip := w.chain(100_000)
	ingest(b, s, w.claims...)
	for _, at := range []struct {
		name string
		*made
	}{{"root", root}, {"first relay", w.claims[1]}, {"tip", tip}} {
		b.Run(at.name, func(b *testing.B) {
			for b.Loop() {
				if r, err := s.Claim(at.id); err != nil || r.Count != 1 {
					b.Fatal(r.Count, err)
				}
			}
		})
	}
}

func TestAFindingIsFoundOnlyByItsWholeID(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs := disktest.New()
	s := w.open(fs)
	first, second := w.observe(1, "two"), w.observe(2, "two")
	ingest(t, s, first)
	id := first.Finding()
	for i := range id {
		other := id
		other[i] ^= 1
		if _, _, err := s.Finding(other); !errors.Is(err, ErrNotFound) {
			t.Errorf("an id that differs in byte %d gives %v", i, err)
		}
	}
	must(t, s.Close())
	s = w.open(fs)
	ingest(t, s, second)
	w.check(s, w.claims)
}

func TestAWidePrefixWithARareCountReadsFewFindings(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs := disktest.New()
	o := Options{FS: fs, Dir: "data", Signers: w}
	s := open(t, o)
	for i := range 3000 {
		w.observe(0, fmt.Sprint("pkg:", i))
	}
	for _, subject := range []string{"pkg:998", "other", "pkg:999"} {
		w.observe(1, subject)
		w.observe(2, subject)
	}
	ingest(t, s, w.claims...)
	must(t, s.Close())
	s, reads := countReads(t, fs, o)
	q := FindingQuery{Prefix: "pkg:", MinCount: 2, Limit: 1}
	var subjects []string
	for more := true; more; more = q.After != "" {
		found, next, err := s.Findings(t.Context(), q)
		must(t, err)
		subjects, q.After = append(subjects, found[0].Subject), next
	}
	w.equal("subjects", subjects, []string{"pkg:999", "pkg:998"})
	if reads.Load() > 40 { // going by the prefix would read every row
		t.Fatalf("it took %d reads", reads.Load())
	}
}

func TestVerifyFindsAWrongTally(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	ingest(t, s, w.grow(400)...)
	must(t, s.writer.turn(func(*writer) error {
		s.db.Table("heads").Put(make([]byte, 8), []byte{0, 0, 0, 0, 1, 99})
		return nil
	}))
	must(t, s.Close())
	report, err := Verify(t.Context(), s.options, nil)
	if err != nil || !strings.Contains(fmt.Sprint(report.Problems), "finding's numbers") {
		t.Fatal(report.Problems, err)
	}
}
