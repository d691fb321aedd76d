package store

import (
	"fmt"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// chainOfFindings has an origin conclude from each last link and a new root, each time in a finding of its own.
func (w *world) chainOfFindings(by, links int, subjectOfRoot func(i int) string) (roots, chain []*made) {
	for i := range links {
		roots = append(roots, w.saw(by, subjectOfRoot(i), ""))
		parents := append([]*made{roots[i]}, chain[max(i-1, 0):]...)
		chain = append(chain, w.make(w.enrolments[by], claim.Claim{Kind: claim.Derive, Subject: fmt.Sprint("link-", i), Verdict: "holds"}, parents...))
	}
	return roots, chain
}

func TestLinksInFindingsOfTheirOwnShareOneWalk(t *testing.T) {
	const links = 2000
	w := newWorld(t, 1, 2)
	s := openPlain(t, Options{FS: disktest.New(), Dir: "data", Signers: w})
	roots, chain := w.chainOfFindings(1, links, func(i int) string { return fmt.Sprint(i) })
	w.retract(1, w.saw(1, "other", ""))
	_, err := s.Ingest(blocksOf(w.claims...), IngestOptions{SignedHere: true})
	must(t, err)
	standing := func() (n int) {
		for i := range chain {
			r, err := s.Claim(chain[i*7%links].id)
			must(t, err)
			if r.Stands {
				n++
			}
		}
		return n
	}
	if allocated := allocatedBy(func() { w.equal("links that stand", standing(), links) }); allocated > links*16<<10 {
		t.Fatalf("it allocated %d bytes", allocated)
	}
	ingest(t, s, w.retract(1, roots[500]))
	w.equal("links that stand once a root is retracted", standing(), 500)
}

// Roots share findings, so a later link can stand again. The last seeds retract in more findings than an outline holds.
func TestLongChainsCountAsThePlainWalkDoes(t *testing.T) {
	for seed, findings := range []int{3, 10, 40, 100} {
		w := newWorld(t, uint64(seed), 3)
		s := w.open(disktest.New())
		_, chain := w.chainOfFindings(1, 1, func(int) string { return "0" })
		for round, taken := 0, 0; round < 3; round++ {
			for range 70 {
				root := w.saw(1, fmt.Sprint(w.rng.IntN(findings)), "")
				c := claim.Claim{Kind: claim.Derive, Subject: fmt.Sprint("link-", len(chain)), Verdict: "holds"}
				chain = append(chain, w.make(w.enrolments[1], c, root, chain[len(chain)-1]))
				if w.rng.IntN(110) < findings {
					w.retract(1, root)
				}
			}
			ingest(t, s, w.claims[taken:]...)
			w.check(s, w.claims)
			taken = len(w.claims)
		}
	}
}

// Bug 7004. Each of these once made every finding go down the whole chain.
func TestAChainIsWalkedOnceWhateverLiesBeneathIt(t *testing.T) {
	const links = 2000
	for name, begin := range map[string]func(w *world) (by int, first *made){
		"a second key": func(w *world) (int, *made) {
			w.saw(2, "other", "") // a store knows only the keys that have signed
			return 0, w.saw(0, "first", "")
		},
		"a void": func(w *world) (int, *made) {
			w.voidOnly(w.saw(1, "other", ""))
			return 1, w.saw(1, "first", "")
		},
		"a run": func(w *world) (int, *made) { return 1, w.saw(1, "first", "job") },
		"a run and its copy": func(w *world) (int, *made) {
			w.saw(0, "first", "copied")
			return 1, w.derive(1, "both", w.saw(1, "first", "copied"), w.saw(1, "first", "job"))
		},
		"a run and a retracted derivation": func(w *world) (int, *made) {
			root := w.saw(1, "first", "job")
			withdrawn := w.derive(1, "middle", root)
			w.retract(1, withdrawn)
			return 1, w.derive(1, "both", withdrawn, w.derive(1, "middle", root))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 2)
			by, last := begin(w)
			var chain []*made
			for i := range links {
				last = w.derive(by, fmt.Sprint("link-", i), last, w.saw(by, fmt.Sprint(i), ""))
				chain = append(chain, last)
			}
			s := openPlain(t, Options{FS: disktest.New(), Dir: "data", Signers: w})
			_, err := s.Ingest(blocksOf(w.claims...), IngestOptions{SignedHere: true})
			must(t, err)
			allocated := allocatedBy(func() {
				for i := range chain {
					f, _, err := s.Finding(chain[links-1-i].Finding())
					must(t, err)
					w.equal("a link's count", f.Count, 1)
				}
			})
			if allocated > links*32<<10 {
				t.Fatalf("it allocated %d KiB a link", allocated/links>>10)
			}
		})
	}
}
