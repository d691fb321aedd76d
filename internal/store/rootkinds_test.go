package store

import (
	"fmt"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/test/lengthy"
)

// rerunAndConclude has two agents run the same few jobs again and again, and conclude from some of their last claims.
// One claim in every so many upsets that: it is a resolve, a late retraction, a copy, a sighting with no run, or another agent's earlier report.
func (w *world) rerunAndConclude(claims, jobs, upsets int) {
	var own [2][]*made
	for range claims {
		by := w.rng.IntN(len(own))
		recent := func() *made { return own[by][len(own[by])-1-w.rng.IntN(min(len(own[by]), 50))] }
		c := claim.Claim{Kind: claim.Observe, Subject: pick(w.rng, "x", "y"), Verdict: "crashes", Run: fmt.Sprint(by, " ", w.rng.IntN(jobs))}
		switch upset := w.rng.IntN(4 * upsets); {
		case len(own[by]) < 10 || upset > 3 && w.rng.IntN(2) == 0:
			own[by] = append(own[by], w.make(w.enrolments[by], c))
		case upset == 0 && len(w.claims) > claims*3/4:
			w.retract(by, w.saw(by, "y", ""))
		case upset == 0:
			w.resolve(3, w.infer(3, w.saw(3, "z", "")))
		case upset == 1:
			c.At = w.now() - uint64(w.rng.IntN(700*len(w.claims)))
			w.make(w.enrolments[2], c)
		case upset <= 3:
			c.Run, c.Copy = "", upset == 2
			own[by] = append(own[by], w.make(w.enrolments[by], c))
		default:
			own[by] = append(own[by], w.infer(by, recent(), recent(), recent()))
		}
	}
}

func TestConclusionsWithManyAlikeRootsEqualAPlainWalk(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			lengthy.Test(t)
			t.Parallel()
			w := newWorld(t, seed, 4)
			w.older, w.largeAfter = false, []uint64{8, 400}[seed%2]
			w.rerunAndConclude([]int{700, 900, 900, 1500}[seed], []int{30, 100, 100, 100_000}[seed], 30)
			s := w.open(disktest.New())
			for i, m := range w.claims {
				ingest(t, s, m)
				got, _, err := s.Finding(exploitableX)
				if err == nil && i%200 == 0 {
					want := w.oracle(w.claims[:i+1]).findings[exploitableX]
					w.equal("the numbers", []any{got.Count, got.OpenCount, got.LastAt}, []any{want.Count, want.OpenCount, want.LastAt})
				}
			}
			w.check(s, w.claims)
		})
	}
}

func TestConclusionsWithManyAlikeRootsDoNotCostTheirSquare(t *testing.T) {
	cost := func(claims int) uint64 {
		w := newWorld(t, 1, 4)
		w.rerunAndConclude(claims, 100, 1<<30)
		s := openPlain(t, w.options(disktest.New()))
		ingest(t, s, w.claims...)
		idle(s) // or its own work would be counted
		return allocated(func() {
			f, _, err := s.Finding(exploitableX)
			w.equal("the count", []any{f.Count, err}, []any{2, nil})
		})
	}
	if few, many := cost(3000), cost(12_000); many > 5*few {
		t.Errorf("four times the claims took %d MiB, in place of %d", many>>20, few>>20)
	}
}

// The first conclusions make the reader go by the kinds of roots. It meets those of y only beneath one with too many runs.
func TestRootsThatBecomeCopiesAreOfAnotherKind(t *testing.T) {
	for _, copied := range []string{"x", "y"} {
		w := newWorld(t, 1, 4)
		w.older, w.largeAfter = false, 64
		start, runs := w.now(), map[string][]string{"x": numbered("x", 70), "y": numbered("y", 70), "z": numbered("z", 200)}
		w.elapsed += 100
		beneath := map[string]*made{}
		for _, subject := range []string{"x", "y", "z"} {
			var crashes []*made
			for _, run := range runs[subject] {
				crashes = append(crashes, w.saw(0, subject, run))
			}
			beneath[subject] = w.make(w.enrolments[0], claim.Claim{Kind: claim.Derive, Subject: "summary", Verdict: subject}, crashes...)
		}
		w.infer(0, w.logs(0, numbered("first", 70)...)...)
		w.infer(0, beneath["x"])
		w.infer(0, beneath["y"], beneath["z"])
		s, sent := w.open(disktest.New()), 0
		send := func() {
			ingest(t, s, w.claims[sent:]...)
			sent = len(w.claims)
			_, _, err := s.Finding(exploitableX)
			must(t, err)
		}
		send()
		for _, run := range runs[copied] {
			w.make(w.enrolments[1], claim.Claim{Kind: claim.Observe, Subject: copied, Verdict: "crashes", Run: run, At: start})
		}
		last := w.infer(0, beneath[copied])
		send()
		got, err := s.Claim(last.id)
		w.equal("whether a conclusion from copies stands", []any{got.Stands, err}, []any{false, nil})
		w.check(s, w.claims)
	}
}
