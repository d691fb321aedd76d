package store

import (
	"errors"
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

func TestAThresholdOfMethodsOrOfAGroupReadsNoFindingThatCannotMeetIt(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	say := func(by int, subject, method string) {
		w.make(w.enrolments[by], claim.Claim{Kind: claim.Observe, Subject: subject, Verdict: "crashes", Method: method})
	}
	link := func(a, b string) {
		for by := range 2 {
			w.make(w.enrolments[by], claim.Claim{Kind: claim.Observe, Subject: a, SameAs: b})
		}
	}
	// One group is linked before its last finding comes, and grows after a restart.
	say(0, "group a", "afl")
	link("group a", "group b")
	for by, method := range []string{"afl", "gdb", "asan"} {
		say(by, "three", method)
	}
	for i := range 500 {
		for by := range 3 {
			say(by, fmt.Sprint("two ", i), []string{"afl", "gdb"}[by%2])
		}
		say(0, fmt.Sprint("left ", i), "afl")
		say(1, fmt.Sprint("right ", i), "gdb")
		link(fmt.Sprint("left ", i), fmt.Sprint("right ", i))
	}
	for by := 1; by < 4; by++ {
		say(by, "group b", fmt.Sprint("tool ", by))
	}
	for part := range slices.Chunk(w.claims, len(w.claims)-3) {
		s := w.open(fs)
		ingest(t, s, part...)
		must(t, s.Close())
	}
	for q, want := range map[FindingQuery][]string{
		{MinMethods: 3}:               {"group b", "three"},
		{MinMethods: 3, MinCount: 4}:  nil,
		{MinMethods: 4, Joined: true}: {"group a"},
		{MinCount: 4, Joined: true}:   {"group a"},
	} {
		subjects, reads := w.coldFindings(t, fs, q)
		w.equal(fmt.Sprintf("what %+v finds", q), subjects, want)
		if reads > 100 {
			t.Errorf("%+v took %d reads", q, reads)
		}
	}
}

func TestASearchReadsInVainOnlyOnce(t *testing.T) {
	w, fs := newWorld(t, 1, 1), disktest.New()
	w.observe(0, "overflow after a double-free")
	for i := range 3000 { // about 200 blocks, each with both words
		w.observe(0, fmt.Sprint([]string{"overflow ", "double-free "}[i%2], strings.Repeat(fmt.Sprintf("%x", uint32(i)*2654435761), 100)))
	}
	s := w.open(fs)
	ingest(t, s, w.claims...)
	must(t, s.Close())
	s, reads := countReads(t, fs, w.options(fs))
	search := func(matches int) int64 {
		reads.Store(0)
		found, _, err := s.Findings(t.Context(), FindingQuery{Search: "overflow double-free"})
		must(t, err)
		w.equal("the matches", len(found), matches)
		return reads.Load()
	}
	first := search(1)
	ingest(t, s, w.observe(0, "a double-free after an overflow")) // in the open block, which was read in vain too
	if again := search(2); again > first/2 {
		t.Fatalf("it took %d reads, and then %d", first, again)
	}
}

func TestTheHighestCountsOfACommonVerdictAreFoundWithoutTheRest(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	for i := range 20_000 {
		w.observe(0, fmt.Sprint(i))
	}
	for by := range 4 {
		w.saw(by, "another verdict", "")
		for _, subject := range []string{"1", "20", "300"}[:min(4-by, 3)] {
			w.observe(by, subject)
		}
	}
	s := open(t, Options{FS: fs, Dir: "data", Signers: w}) // with one commit, so that no merge changes the reads
	ingest(t, s, w.claims...)
	q := FindingQuery{Verdict: "exploitable", ByCount: true, Limit: 5}
	found, _, err := s.Findings(t.Context(), q)
	must(t, errors.Join(err, s.Close()))
	w.equal("the counts", []int{found[0].Count, found[1].Count, found[2].Count, found[3].Count, found[4].Count}, []int{4, 3, 2, 1, 1})
	q.Limit = 2
	subjects, reads := w.coldFindings(t, fs, q)
	w.equal("what is found", subjects, []string{"1", "20"})
	if reads > 80 {
		t.Fatalf("it took %d reads", reads)
	}
}
