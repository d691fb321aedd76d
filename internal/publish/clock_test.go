package publish

import (
	"errors"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/manifest"
)

func TestANodeWhoseTimeHasGoneBackDatesNoClaim(t *testing.T) {
	p, agent := newPublisher(t, fullPeer{})
	p.Floor = func() uint64 { return uint64(time.Now().Add(time.Hour).UnixMicro()) }
	c := sighting
	c.At = uint64(time.Now().UnixMicro())
	got := send(t, p, agent, Draft{Claim: c}, asOf(time.Now(), c), Draft{Claim: c, Dated: true})
	if !errors.Is(got[0].Err, ErrSlowClock) || !errors.Is(got[1].Err, ErrSlowClock) || got[2].Err != nil {
		t.Errorf("no time gave %v, a default one %v, and the agent's own %v", got[0].Err, got[1].Err, got[2].Err)
	}
}

func TestARequestFromBeforeARefillIsNotMovedPastARetraction(t *testing.T) {
	p, agent := newPublisher(t, fullPeer{})
	ago := func(d time.Duration) time.Time { return time.Now().Add(-d) }
	first, lost := send(t, p, agent, asOf(ago(3*time.Minute), sighting))[0], asOf(ago(2*time.Minute), sighting)
	err := p.Store.Manifest().Update(func(r *manifest.Record) { r.RefilledAt = ago(time.Minute).UnixMicro() })
	if err = errors.Join(err, send(t, p, agent, asOf(ago(time.Second), retractionOf(first.ID)))[0].Err); err != nil {
		t.Fatal(err)
	}
	if retry := send(t, p, agent, lost)[0]; !errors.Is(retry.Err, ErrOvertaken) {
		t.Errorf("the lost request gave %v, %v", retry.ID, retry.Err)
	}
	if later := send(t, p, agent, asOf(ago(2*time.Second), sighting))[0]; later.Err != nil {
		t.Errorf("a request from after the refill gave %v", later.Err)
	}
}
