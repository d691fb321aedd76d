package retention

import (
	"log/slog"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store"
)

// loneStore is a store under a policy that keeps an hour.
type loneStore struct {
	*Collector
	t      *testing.T
	lab    claim.LabID
	key    *identity.AgentKey
	latest identity.Policy
}

func newLoneStore(t *testing.T) *loneStore {
	lab := identitytest.NewLab(t)
	lab.AddNode("node", "127.0.0.1:1")
	l := &loneStore{t: t, key: lab.AddAgent("ada", "node")}
	l.latest = identity.Policy{Issued: 1, Retention: identity.Retention{Claims: 1, AtLeast: time.Hour, KeepCount: 2, Step: time.Second, Grace: time.Hour}}
	registry := lab.Registry()
	l.lab, l.Collector = registry.Lab(), &Collector{store: openStore(t, registry)}
	l.restart()
	return l
}

func (l *loneStore) restart() {
	l.Collector = NewCollector(l.store, query.New(l.store), func() identity.Policy { return l.latest }, slog.New(slog.DiscardHandler))
}

func (l *loneStore) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

// ingest stores an observation of some age, or a resolve if it is given a parent.
func (l *loneStore) ingest(age time.Duration, parents ...claim.ID) []store.Result {
	c := claim.Claim{Kind: claim.Observe, Subject: age.String(), Verdict: "v"}
	if parents != nil {
		c = claim.Claim{Kind: claim.Resolve, Parents: parents}
	}
	return l.sign(age, c)
}

func (l *loneStore) sign(age time.Duration, c claim.Claim) []store.Result {
	c.Lab, c.Enrolment, c.At = l.lab, l.key.Enrolment(), uint64(time.Now().Add(-age).UnixMicro())
	block, _, err := claim.Seal(c, l.key.Key)
	l.must(err)
	results, err := l.store.Ingest([]claim.Block{block}, store.IngestOptions{})
	l.must(err)
	l.must(results[0].Err)
	return results
}

func (l *loneStore) propose() Cut {
	cut, err := l.Do(l.t.Context(), Task{Verb: Look, Cut: l.Cut(), Policy: l.latest, Clock: uint64(time.Now().UnixMicro())}, Needed{})
	l.must(err)
	return cut
}

func (l *loneStore) do(cut Cut, verbs ...Verb) {
	for _, verb := range verbs {
		_, err := l.Do(l.t.Context(), Task{Verb: verb, Cut: cut, Policy: l.latest}, Needed{})
		l.must(err)
	}
}

func TestALooserPolicyLeavesWordOfHowFarTheLabHadDropped(t *testing.T) {
	l := newLoneStore(t)
	l.ingest(0)
	cut := l.propose()
	l.do(cut, Mark, Forget)
	l.latest.Issued, l.latest.Loosened = 2, 2
	if got := l.Abandoned(); got != 0 {
		t.Errorf("a policy that never dropped leaves %d", got)
	}
	cut = l.propose()
	l.do(cut, Mark, Drop, Settle)
	l.latest.Issued, l.latest.Loosened = 3, 3
	l.do(cut, Retreat)
	if l.restart(); l.Horizon() != 0 || l.Abandoned() != cut.Horizon {
		t.Errorf("the horizon is %d, and it remembers %d of %d", l.Horizon(), l.Abandoned(), cut.Horizon)
	}
}

func TestAStoreThatSavedNoLivedTimeHasLivedUntilItsLastClaimCame(t *testing.T) {
	l, before := newLoneStore(t), time.Now().UnixMicro()
	l.ingest(0)
	if got := l.Lived().Sure; got < before || got > time.Now().UnixMicro() {
		t.Errorf("it has lived until %d, and the claim came just after %d", got, before)
	}
}

func TestAQuietStoreThatSavedNoLivedTimeHasLivedUntilItsPolicyWasSigned(t *testing.T) {
	l := newLoneStore(t)
	l.ingest(0)
	time.Sleep(time.Millisecond)
	l.latest.Issued = uint64(time.Now().UnixMicro())
	if got := l.Lived().Sure; got != int64(l.latest.Issued) {
		t.Errorf("it has lived until %d, and the policy is of %d", got, l.latest.Issued)
	}
}

func TestACutFromBeforeTheFloorKeepsByThePresentRules(t *testing.T) {
	for _, level := range []uint64{0, KeepLevel} {
		l := newLoneStore(t)
		l.ingest(2*time.Hour, l.ingest(3 * time.Hour)[0].ID)
		l.ingest(0)
		cut := l.propose()
		cut.Level = level
		l.restart()
		l.do(cut, Mark, Drop, Settle)
		if got := l.store.Stats().Claims; got != 3 || l.Cut() != cut {
			t.Errorf("a cut of level %d keeps %d claims, and is noted as %+v", level, got, l.Cut())
		}
	}
}

func TestASilentRestoreRunsUntilItsOwnAgentOrTheAuthorityEndsIt(t *testing.T) {
	for name, end := range map[string]func(*loneStore){
		"its agent's word": func(l *loneStore) { l.Restored("ada") },
		"Now":              func(l *loneStore) { l.latest.Issued, l.latest.Now = 2, true },
		"a grace":          func(l *loneStore) { l.restores.lastAt = time.Now().Add(-time.Hour) },
	} {
		l := newLoneStore(t)
		for _, age := range []time.Duration{0, 2 * time.Hour} {
			_, err := l.Restore("ada", func() ([]store.Result, error) { return l.ingest(age), nil })
			l.must(err)
			l.restores.lastAt = time.Now().Add(-time.Hour / 2)
			if l.Restored("another"); l.Restoring() != (age > 0) {
				t.Errorf("with a claim that is %v old, it holds cuts back: %t", age, age == 0)
			}
		}
		if end(l); l.Restoring() {
			t.Errorf("%s does not end it", name)
		}
	}
}

func TestAParentThatTheLastCutLetGoIsNotAwaited(t *testing.T) {
	l := newLoneStore(t)
	awaitAbsent := func(age time.Duration) store.Prefix {
		id := newLoneStore(t).ingest(age)[0].ID
		l.sign(0, claim.Claim{Kind: claim.Relay, Parents: []claim.ID{id}})
		return store.Prefix(id[:])
	}
	l.ingest(0)
	spared, cut := awaitAbsent(3*time.Hour), l.propose()
	l.do(cut, Mark, Drop, Settle)
	gone := awaitAbsent(4 * time.Hour)
	cut.Round++
	l.do(cut, Mark)
	if awaited := l.Awaited(cut); !awaited.Covers(spared) || awaited.Covers(gone) {
		t.Errorf("it awaits %x, and should await only %x", awaited, spared)
	}
}
