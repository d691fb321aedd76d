package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/similar"
)

func useAfterFree(reader, freer string) similar.Statement {
	return similar.Statement{
		Subject: "p heap-use-after-free " + reader,
		Body:    fmt.Sprintf("#0 in %s a.c:1\nfreed by thread T0\n#0 in xfree util.c:1\n#1 in %s b.c:2", reader, freer),
	}
}

func (w *world) crashIn(by int, s similar.Statement) *made {
	return w.make(w.enrolments[by], claim.Claim{Kind: claim.Observe, Subject: s.Subject, Verdict: "reported", Body: s.Body})
}

// crashes makes so many that share only a helper.
func (w *world) crashes(n int) (claims []*made) {
	for i := range n {
		claims = append(claims, w.crashIn(0, useAfterFree(fmt.Sprint("read_", i), fmt.Sprint("drop_", i))))
	}
	return claims
}

func (w *world) like(s *Store, asked similar.Statement) (matches []string) {
	found, err := s.Queries().SimilarTo(w.t.Context(), asked, 25)
	must(w.t, err)
	for _, m := range found {
		matches = append(matches, fmt.Sprintf("%s: %.4f, %s", m.Subject, m.Score, m.Why))
	}
	return matches
}

// findsEach requires that another crash of each of some bugs is surely like that bug's first.
func (w *world) findsEach(s *Store, from, to int) {
	w.t.Helper()
	for i := from; i < to; i++ {
		found, err := s.Queries().SimilarTo(w.t.Context(), useAfterFree("other", fmt.Sprint("drop_", i)), 1)
		if err != nil || len(found) == 0 || found[0].Subject != fmt.Sprint("p heap-use-after-free read_", i) || found[0].Score < 0.5 {
			w.t.Fatalf("bug %d is like %+v: %v", i, found, err)
		}
	}
}

func TestSimilarCrashesAreFoundAfterACommitAPowerCutAndARestart(t *testing.T) {
	w, fs := newWorld(t, 1, 2), disktest.New()
	s, claims := w.open(fs), w.crashes(200)
	ingest(t, s, claims[:150]...)
	w.findsEach(s, 0, 150)
	must(t, s.checkpoints.take())
	w.findsEach(s, 0, 150)
	for _, m := range claims[150:] { // one at a time, so that the writer takes the terms itself
		ingest(t, s, m)
	}
	must(t, s.Sync())
	w.findsEach(w.open(fs.Crash(rand.New(rand.NewPCG(1, 2)))), 0, 200)
	must(t, s.Close())
	w.findsEach(w.open(fs), 0, 200)
}

func TestACommitChangesNoScore(t *testing.T) {
	w := newWorld(t, 1, 2)
	s := w.open(disktest.New())
	ingest(t, s, w.crashes(3)...)
	before := w.like(s, useAfterFree("other", "drop_1"))
	must(t, s.checkpoints.take())
	w.equal("the matches", []any{w.like(s, useAfterFree("other", "drop_1")), len(before)}, []any{before, 3})
}

// A secret must not even weigh on the scores of others, or those would tell whether it has a word.
func TestWithheldAndExpiredFindingsAreAsIfNeverMade(t *testing.T) {
	removals := map[string]func(*world, *Store, []*made){
		"withheld": func(w *world, _ *Store, secrets []*made) {
			for _, m := range secrets {
				w.withhold(m)
			}
		},
		"expired": func(w *world, s *Store, secrets []*made) { must(w.t, drop(s, secrets)) },
		"reclaimed": func(w *world, s *Store, secrets []*made) {
			must(w.t, drop(s, secrets))
			must(w.t, s.Reclaim(w.t.Context()))
		},
	}
	for name, remove := range removals {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 2)
			secret := useAfterFree("hush", "drop_1")
			secrets := []*made{w.crashIn(1, secret), w.make(w.enrolments[1], claim.Claim{Kind: claim.Observe, Subject: "note", Body: "hunter2 in drop_1"})}
			open := append(w.crashes(3), w.make(w.enrolments[0], claim.Claim{Kind: claim.Observe, Subject: "other", Body: "drop_1 leaks"}))
			s, without := w.open(disktest.New()), w.open(disktest.New())
			ingest(t, s, append(secrets, open...)...)
			ingest(t, without, open...)
			questions := []similar.Statement{secret, {Body: "hunter2 drop_1 leaks"}, {Body: "hush"}}
			for _, asked := range questions {
				w.equal("more matches beforehand", len(w.like(s, asked)) > len(w.like(without, asked)), true)
			}
			remove(w, s, secrets)
			for _, asked := range questions {
				w.equal("the matches", w.like(s, asked), w.like(without, asked))
			}
		})
	}
}

func TestAFindingThatOutlivesItsFirstClaimIsStillFound(t *testing.T) {
	w := newWorld(t, 1, 2)
	s, claims := w.open(disktest.New()), w.crashes(300)
	ingest(t, s, claims...)
	for i := range 20 {
		ingest(t, s, w.crashIn(1, useAfterFree(fmt.Sprint("read_", i), fmt.Sprint("drop_", i))))
	}
	must(t, drop(s, claims[:260]))
	must(t, s.Reclaim(t.Context()))
	w.findsEach(s, 0, 20)
	w.findsEach(s, 260, 300)
	w.equal("an expired bug's matches", w.like(s, similar.Statement{Body: "drop_100"}), []string(nil))
}

func TestAWithheldFindingIsNotLikeWhatItsBodyIsLike(t *testing.T) {
	w := newWorld(t, 1, 2)
	s := w.open(disktest.New())
	secret := w.crashIn(1, similar.Statement{Subject: "secret", Body: useAfterFree("hush", "drop_1").Body})
	ingest(t, s, secret, w.make(w.enrolments[0], claim.Claim{Kind: claim.Observe, Subject: "note", Body: "drop_1 leaks"}))
	for _, want := range []int{1, 0} {
		found, err := s.Queries().SimilarToFinding(t.Context(), claim.FindingOf("secret", "reported", ""), nil, 5)
		w.equal("matches", []any{len(found), err}, []any{want, nil})
		w.withhold(secret)
	}
}
