package mesh

import (
	"fmt"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/retention"
	"tallowreach.example/echomem/internal/store"
)

// keepsMany is a policy under which no node proposes a cut, so that the test makes them all.
func keepsMany(keepCount uint32) identity.Retention {
	return identity.Retention{Claims: 1e9, Step: time.Second, KeepCount: keepCount, Grace: time.Hour}
}

func newLabThatExpires(t *testing.T, nodes int, keepCount uint32) *lab {
	l := newLab(t, nodes)
	l.Retain(keepsMany(keepCount))
	l.start(l.nodes...)
	return l
}

// apart runs fn while no node has a mesh.
func (l *lab) apart(fn func()) {
	for _, n := range l.nodes {
		l.must(n.mesh.Close())
	}
	fn()
	for _, n := range l.nodes {
		n.link(false)
	}
}

// witness has the node accept an agent's observation of the one finding, dated a while ago.
func (n *node) witness(by *node, ago time.Duration) claim.ID {
	c := n.lab.observation(by.agent, 1)
	c.Subject, c.Verdict, c.At = "x", "crashes", c.At-uint64(ago.Microseconds())
	block, id := n.lab.seal(c, by.agent)
	_, err := n.store.Ingest([]claim.Block{block}, store.IngestOptions{})
	n.lab.must(err)
	return id
}

func (n *node) collect(horizon time.Time) {
	policy := n.registry.Policy()
	n.lab.must(n.collector.Collect(n.lab.t.Context(), policy, retention.Cut{Policy: policy.Issued, Horizon: uint64(horizon.UnixMicro())}))
}

// leaveBehind has all but the last node drop what is older than a minute, and that one what is older than two hours.
func (l *lab) leaveBehind() {
	now := time.Now()
	l.nodes[2].collect(now.Add(-2 * time.Hour))
	for _, n := range l.nodes[:2] {
		n.collect(now.Add(-time.Minute))
	}
}

func (n *node) mustHold(what string, id claim.ID) {
	n.lab.t.Helper()
	if held, err := n.store.Has(id); !held {
		n.lab.t.Errorf("%s lacks %s (error: %v)", n.key.Name(), what, err)
	}
}

// Two nodes drop an under-replicated witness. Its finding then goes on, before the third has collected.
func TestADrainHandsOverWhatDecidesTheCountOfAFindingThatWentOn(t *testing.T) {
	for _, keepCount := range []uint32{0, 2, 3} {
		t.Run(fmt.Sprint(keepCount), func(t *testing.T) {
			t.Parallel()
			l := newLabThatExpires(t, 3, keepCount)
			last := l.nodes[2]
			first := last.witness(l.nodes[0], time.Hour)
			l.agree(1, l.nodes...)
			l.apart(func() {
				l.leaveBehind()
				last.witness(last, 0)
			})
			_, err := last.mesh.Drain(t.Context())
			l.must(err)
			for _, n := range l.nodes[:2] {
				n.mustHold("the first witness", first)
			}
		})
	}
}

// The finding's newest claim is not the one that the peer accepted last.
func TestAPullTakesTheOldWitnessesOfAFindingThatWentOnInAnyOrder(t *testing.T) {
	for name, ages := range map[string][]time.Duration{"oldest first": {time.Hour, 0}, "oldest last": {0, time.Hour}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLabThatExpires(t, 2, 3)
			away, peer := l.nodes[0], l.nodes[1]
			var ids []claim.ID
			l.apart(func() {
				peer.collect(time.Now().Add(-2 * time.Hour))
				away.collect(time.Now().Add(-time.Minute))
				ids = []claim.ID{peer.witness(away, ages[0]), peer.witness(peer, ages[1])}
			})
			l.eventually("covered", func() bool { return away.mesh.Status().Connected == 2 })
			for i, id := range ids {
				away.mustHold(fmt.Sprint("the witness of ", ages[i], " ago"), id)
			}
		})
	}
}

// Two nodes drop both witnesses of a finding. One is then cited, before the third node has collected.
func TestADrainHandsOverWhatDecidesTheCountOfACitedFinding(t *testing.T) {
	t.Parallel()
	l := newLabThatExpires(t, 3, 3)
	last := l.nodes[2]
	cited, other := last.witness(l.nodes[0], time.Hour), last.witness(l.nodes[1], time.Hour)
	l.agree(2, l.nodes...)
	c := l.observation(last.agent, 1)
	c.Kind, c.Parents = claim.Derive, []claim.ID{cited}
	block, id := l.seal(c, last.agent)
	l.apart(func() {
		l.leaveBehind()
		_, err := last.store.Ingest([]claim.Block{block}, store.IngestOptions{})
		l.must(err)
	})
	last.confirm(30*time.Second, []claim.ID{id})
	_, err := last.mesh.Drain(t.Context())
	l.must(err)
	for _, n := range l.nodes[:2] {
		n.mustHold("the cited witness", cited)
		n.mustHold("the other", other)
	}
}

// The witness is from before the third node's own horizon, and stayed there only as an ancestor.
func TestADrainHandsOverAWitnessThatItsOwnCollectionHasPassed(t *testing.T) {
	t.Parallel()
	l := newLabThatExpires(t, 3, 2)
	last := l.nodes[2]
	first, c := last.witness(l.nodes[0], 4*time.Hour), l.observation(last.agent, 1)
	c.Kind, c.Parents, c.At = claim.Derive, []claim.ID{first}, uint64(time.Now().Add(-time.Hour).UnixMicro())
	block, _ := l.seal(c, last.agent)
	_, err := last.store.Ingest([]claim.Block{block}, store.IngestOptions{})
	l.must(err)
	l.agree(2, l.nodes...)
	l.apart(func() {
		l.leaveBehind()
		last.witness(last, 0)
	})
	_, err = last.mesh.Drain(t.Context())
	l.must(err)
	for _, n := range l.nodes[:2] {
		n.mustHold("the first witness", first)
	}
}
