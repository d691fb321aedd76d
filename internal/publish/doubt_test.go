package publish

import (
	"errors"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
)

// asOf is a request with a default time.
func asOf(at time.Time, c claim.Claim) Draft {
	c.At = uint64(at.UnixMicro())
	return Draft{Claim: c, Timing: &Timing{Given: c.At}}
}

var sighting = claim.Claim{Kind: claim.Observe, Subject: "s", Verdict: "v"}

func retractionOf(parent claim.ID) claim.Claim {
	return claim.Claim{Kind: claim.Retract, Parents: []claim.ID{parent}}
}

func TestADoubtedDiskMovesNoRequestPastARetraction(t *testing.T) {
	p, agent := newPublisher(t, fullPeer{})
	fast := time.Now().Add(20 * time.Second)
	lost := asOf(fast, sighting)
	p.Doubted = func() bool { return true }
	again := send(t, p, agent, asOf(fast.Add(1500*time.Millisecond), sighting))[0]
	undone := send(t, p, agent, asOf(fast.Add(2*time.Second), retractionOf(again.ID)))[0]
	if again.Err != nil || undone.Err != nil {
		t.Fatalf("requests that need no moving gave %v and %v", again.Err, undone.Err)
	}
	if retry := send(t, p, agent, lost)[0]; !errors.Is(retry.Err, ErrRefilling) {
		t.Errorf("what may be a late retry gave %v, %v", retry.ID, retry.Err)
	}
	p.Doubted = func() bool { return false }
	moved := send(t, p, agent, lost)[0]
	p.Doubted = func() bool { return true }
	if held := send(t, p, agent, lost)[0]; moved.Err != nil || held.Err != nil || held.ID != moved.ID {
		t.Errorf("a sound disk gave %v, %v, and a retry of what it holds %v, %v", moved.ID, moved.Err, held.ID, held.Err)
	}
}

func TestADoubtedDiskTakesNoOldDatedRunThatItLacks(t *testing.T) {
	p, agent := newPublisher(t, fullPeer{})
	dated := func(run string, at time.Time) Draft {
		c := sighting
		c.Run, c.At = run, uint64(at.UnixMicro())
		return Draft{Claim: c, Dated: true}
	}
	before := time.Now().Add(-time.Minute)
	first := send(t, p, agent, dated("held", before))[0]
	p.Doubted = func() bool { return true }
	got := send(t, p, agent, dated("lost", before), dated("held", before), dated("", before), dated("new", time.Now().Add(time.Second)))
	if !errors.Is(got[0].Err, ErrRefilling) || got[1].Err != nil || got[1].ID != first.ID || got[2].Err != nil || got[3].Err != nil {
		t.Errorf("a run that is not held gave %v, one that is %v, no run %v, and a new one %v", got[0].Err, got[1].Err, got[2].Err, got[3].Err)
	}
}

func TestADoubtedDiskTakesNoHashThatMayBeAnIDForEvidence(t *testing.T) {
	p, agent := newPublisher(t, fullPeer{})
	giving := func(pieces ...claim.Evidence) Draft {
		c := sighting
		c.Evidence = pieces
		return asOf(time.Now().Add(time.Second), c)
	}
	id, own := claim.Evidence{URI: claim.FindingOf("another", "v", "").String()}, claim.Evidence{URI: "s3://runs/17"}
	p.Doubted = func() bool { return true }
	if got := send(t, p, agent, giving(id), giving(id, own)); !errors.Is(got[0].Err, ErrEchoUnknown) || got[1].Err != nil {
		t.Errorf("a hash alone gave %v, and with other evidence %v", got[0].Err, got[1].Err)
	}
	p.Doubted = func() bool { return false }
	if got := send(t, p, agent, giving(id))[0]; got.Err != nil {
		t.Errorf("once it is known to be no id, it gave %v", got.Err)
	}
}
