package publish

import (
	"errors"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/manifest"
)

func TestARefillThatIsDatedAheadRefusesNoNewRequest(t *testing.T) {
	p, agent := newPublisher(t, fullPeer{})
	p.started = time.Now().Add(-time.Hour)
	err := p.Store.Manifest().Update(func(r *manifest.Record) { r.RefilledAt = time.Now().Add(24 * time.Hour).UnixMicro() })
	first := send(t, p, agent, asOf(time.Now().Add(-time.Minute), sighting))[0]
	retraction := send(t, p, agent, asOf(time.Now(), retractionOf(first.ID)))[0]
	again := send(t, p, agent, asOf(time.Now().Add(-2*time.Second), sighting))[0]
	if err = errors.Join(err, retraction.Err, again.Err); err != nil {
		t.Error(err)
	}
}

// The first attempt may have been lost with the disk, or be held only by a node that is down.
func TestARefilledNodeMakesNoSecondClaimOfAnOlderRequest(t *testing.T) {
	for name, c := range map[string]struct {
		disk                 manifest.Node
		refilled             bool
		observation, resolve error
	}{
		"a refill that owes":       {manifest.Node{Trusted: true, Owes: true}, true, ErrRefilling, ErrRefilling},
		"a refill yet to be saved": {manifest.Node{Owes: true}, false, ErrRefilling, ErrRefilling},
		"a whole refill":           {manifest.Node{Trusted: true}, true, nil, ErrOvertaken},
		"what may be an image":     {manifest.Node{Trusted: true, MayOwe: true}, false, nil, ErrRefilling},
		"a sound disk":             {manifest.Node{Trusted: true}, false, nil, nil},
	} {
		withDatingNode(t, func(n *datingNode) {
			seen := n.say(n.ann, in(0, sighting))
			held, lostSighting, lostResolve := in(0, resolveOf(seen)), in(0, sighting), in(time.Millisecond, resolveOf(seen))
			n.say(n.ann, held)
			n.started = time.Now()
			time.Sleep(time.Second)
			fresh := []Draft{in(0, sighting), in(0, resolveOf(seen))}
			time.Sleep(time.Second)
			must(0, n.Store.Manifest().Update(func(r *manifest.Record) {
				if r.Node, r.RefilledAt = c.disk, time.Now().UnixMicro(); c.refilled {
					r.Refill.At = uint64(r.RefilledAt)
				}
			}))
			got := send(n.t, n.Publisher, n.ann, lostSighting, lostResolve)
			if !errors.Is(got[0].Err, c.observation) || !errors.Is(got[1].Err, c.resolve) {
				n.t.Errorf("after %s, the observation gave %v and the resolve %v", name, got[0].Err, got[1].Err)
			}
			n.say(n.ann, append(fresh, held)...)
		})
	}
}
