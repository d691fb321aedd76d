package store

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/query"
)

func (w *world) link(by int, a, b string) *made {
	return w.make(w.enrolments[by], claim.Claim{Kind: claim.Observe, Subject: a, SameAs: b})
}

// someSeeds is eachSeed, but for only three in a short run.
func someSeeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		if !testing.Short() || seed < *firstSeed+3 {
			test(t, seed)
		}
	})
}

func TestJoinedAnswersEqualAPlainWalk(t *testing.T) {
	someSeeds(t, func(t *testing.T, seed uint64) {
		newWorld(t, seed, []int{3, 12, 40}[seed%3]).withLinks().deliverAndCheck()
	})
}

// joinedReader follows a watch, and holds each event against what it was told before.
type joinedReader struct {
	*world
	query WatchQuery
	told  map[claim.FindingID]string
	last  string
}

func (w *world) joinedReader(q WatchQuery) *joinedReader {
	return &joinedReader{w, q, map[claim.FindingID]string{}, ""}
}

// news is what the reader asked to be told of a finding that stands.
func (r *joinedReader) news(f *Finding) string {
	text := "stands"
	if r.query.Changes {
		text += fmt.Sprint(" at ", r.query.CountOf(f))
	}
	if r.query.Regroups {
		text += fmt.Sprint(" with ", f.Members())
	}
	return text
}

func (r *joinedReader) due(o *oracle) map[claim.FindingID]string {
	q, due := r.query, map[claim.FindingID]string{}
	for id, f := range o.findings {
		if o.listed(f, FindingQuery{
			Verdict: q.Verdict, Prefix: q.Prefix, MinCount: q.MinCount, MinCited: q.MinCited, MinNodes: q.MinNodes, MinMethods: q.MinMethods, Open: q.Open, Joined: q.Joined, Links: q.Links,
		}) {
			due[id] = r.news(&f.Finding)
		}
	}
	return due
}

func (r *joinedReader) take(o *oracle, e *WatchEvent) {
	id, news := e.Finding.ID, ""
	if !e.Fell {
		news = r.news(&e.Finding)
	}
	r.equal("the event is news", r.told[id] != news, true)
	if !e.Outdated {
		want := o.findings[id].Finding
		want.CitedWithdrawn = 0
		r.equal("its numbers", []any{e.Finding, e.Finding.Joined()}, []any{want, want.Joined()})
	}
	r.told[id], r.last = news, e.EventID
	if e.Fell {
		delete(r.told, id)
	}
}

// The reader drops its connection at random events while links are made, retracted and voided.
func TestAJoinedWatchTellsEachRiseAndFallOnce(t *testing.T) {
	someSeeds(t, func(t *testing.T, seed uint64) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed, 8).withLinks()
			s := w.open(disktest.New())
			s.FollowLab(inSync{})
			q := WatchQuery{
				Threshold: pick(w.rng, Threshold{MinCount: 1}, Threshold{MinCount: 3}, Threshold{MinCount: 2, Open: true}, Threshold{MinCited: 4}, Threshold{MinNodes: 3}, Threshold{MinMethods: 2}),
				Verdict:   pick(w.rng, "", "", "exploitable"), Prefix: pick(w.rng, "", "", "s"), Changes: seed%2 == 0, Links: seed%5 == 0,
			}
			q.Joined = seed%8 != 0
			q.Regroups = q.Joined && seed%3 == 0
			r := w.joinedReader(q)
			readSome := func() bool {
				watch, err := s.Watch(q, r.last)
				must(t, err)
				events := soon(t, watch.Next)
				if len(events) == 0 {
					r.last = watch.Position()
					return false
				}
				o := w.oracle(w.claims)
				for _, e := range events[:1+w.rng.IntN(len(events))] {
					r.take(o, e)
				}
				return true
			}
			ingest(t, s, w.grow(int(seed%3)*60+1)...)
			for round := range 15 {
				readSome()
				if round%3 == 0 {
					w.withdraw()
					s.SignersChanged()
				}
				ingest(t, s, w.grow(25)...)
			}
			for readSome() {
			}
			w.equal("what the reader was told", r.told, r.due(w.oracle(w.claims)))
		})
	})
}

// A reader takes a state that rests on less for old news.
func TestAJoinedVersionGrowsWhenAGroupParts(t *testing.T) {
	w := newWorld(t, 1, 5).withLinks()
	s := w.open(disktest.New())
	first, near := w.observe(0, "a"), w.link(1, "a", "b")
	version := func() (int, query.Version) {
		f, _, version, err := s.reads().ReadFinding(t.Context(), first.Finding(), false, true)
		must(t, err)
		return f.Joined().Count, version
	}
	ingest(t, s, first, w.observe(2, "b"), w.observe(3, "c"), near, w.link(1, "c", "b"))
	joined, before := version()
	ingest(t, s, w.retract(1, near))
	parted, after := version()
	w.equal("counts and steps", []int{joined, before.Steps, parted, after.Steps}, []int{3, 5, 1, 6})
}

func TestAGroupOfOver256SubjectsIsNotJoined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 4).withLinks()
		s := w.open(disktest.New())
		first := w.observe(0, "0")
		w.observe(2, "200")
		for i := range 255 {
			w.link(1, fmt.Sprint(i), fmt.Sprint(i+1))
		}
		ingest(t, s, w.claims...)
		watch, err := s.Watch(WatchQuery{Threshold: Threshold{MinCount: 2, Joined: true}}, "")
		must(t, err)
		expect := func(count int, tooLarge bool) {
			t.Helper()
			e, err := s.ExplainFinding(t.Context(), first.Finding(), 1000)
			must(t, err)
			events := soon(t, watch.Next)
			w.equal("the group", []any{e.Finding.Joined().Count, e.TooLarge, len(events)}, []any{count, tooLarge, 1})
			w.equal("its event", []any{events[0].Finding.ID, events[0].Fell}, []any{first.Finding(), tooLarge})
		}
		expect(2, false)
		last := w.link(1, "255", "256")
		ingest(t, s, last)
		expect(1, true)
		ingest(t, s, w.retract(1, last))
		expect(2, false)
	})
}

func TestExplainSuggestsSubjectsThatDifferInALineOrACaller(t *testing.T) {
	families := [][]string{
		{"png heap-buffer-overflow WRITE read.c copy_row < read_header < main", "png heap-buffer-overflow WRITE read.c copy_row < read_body < load"},
		{"png heap-buffer-overflow WRITE read.c copy_rows < read_header < main"},
		{"png signed-integer-overflow sum.c:20 add < main", "png signed-integer-overflow sum.c:21 add < main"},
		{"png signed-integer-overflow sum.c:20 sub < main"},
		{"png gcc -Wdouble-free src/read.c:16:3-16:10", "png gcc -Wdouble-free src/read.c:12 among #3f0c9a17be52d468"},
		{"png data-race c.c get < a / c.c put < a", "png data-race c.c get < b / c.c put < c"},
		{"png data-race c.c get < a / c.c evict < a"},
		{"png double-free a.c drop, freed in b.c free_row < load", "png double-free a.c drop < main, freed in b.c reset"},
		{"png SEGV a.cc get < main", "png SEGV a.cc Reader::get < main"},
		{"png SEGV b.cc Reader::get < main", "png SEGV b.cc get < main"},
		{"png ABRT Bad #3f0c9a17be52d468 j.cc run < main", "png ABRT Bad #0000000000000001 j.cc run < main"},
	}
	w := newWorld(t, 1, 2)
	s := w.open(disktest.New())
	for _, subject := range slices.Concat(families...) {
		ingest(t, s, w.observe(0, subject))
	}
	for _, family := range families {
		e, err := s.ExplainFinding(t.Context(), claim.FindingOf(family[0], "exploitable", ""), 1000)
		must(t, err)
		got := family[:1:1]
		for _, f := range e.Alike {
			got = append(got, f.Subject)
		}
		w.equal("suggested, and not joined", []any{got, e.Finding.Joined().Count}, []any{family, 1})
	}
}
