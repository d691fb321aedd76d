package publish

import (
	"errors"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

// A job that runs on a new machine each day never finds its last summary there.
func TestARefillingNodeLetsNoSummaryPastReach(t *testing.T) {
	room := make(chan struct{})
	close(room)
	lab := identitytest.NewLab(t)
	p, agent := publisherIn(t, lab, fullPeer{room})
	p.Doubted = func() bool { return true }
	now := time.Now().Add(time.Millisecond) // after the start, even when cut to microseconds
	summary := func(subject string, parents ...claim.ID) Draft {
		return asOf(now, claim.Claim{Kind: claim.Derive, Subject: subject, Verdict: "v", Parents: parents})
	}
	last, seen := claim.MakeID(uint64(now.Add(-time.Hour).UnixMicro()), [32]byte{1}), send(t, p, agent, asOf(now, sighting))[0].ID
	want := func(what string, err error, drafts ...Draft) claim.ID {
		t.Helper()
		got := sendBatch(t, p, agent, false, drafts)[len(drafts)-1]
		if !errors.Is(got.Err, err) {
			t.Errorf("%s gave %v, and not %v", what, got.Err, err)
		}
		return got.ID
	}
	waiting := want("a summary with no policy", nil, summary("first", last, seen))

	_, err := p.Registry.Add(lab.Retain(identity.Retention{Claims: 1, Step: time.Hour, Bound: identity.Bound{Reach: true}}))
	if err != nil {
		t.Fatal(err)
	}
	want("a summary of one that is missing", ErrReachUnknown, summary("next", last, seen))
	want("a summary of one that is pending", ErrReachUnknown, summary("next", seen, waiting))
	want("a retry", nil, summary("first", last, seen))
	want("a relay", nil, asOf(now, claim.Claim{Kind: claim.Relay, Parents: []claim.ID{last}}))

	other := asOf(now.Add(time.Second), claim.Claim{Kind: claim.Observe, Subject: "other", Verdict: "v", Lab: p.Registry.Lab(), Enrolment: agent.Enrolment()})
	_, id, err := claim.Seal(other.Claim, agent.Key)
	if err != nil {
		t.Fatal(err)
	}
	want("a summary of what is held or in its batch", nil, other, summary("own", seen, id))
	p.Doubted = func() bool { return false }
	want("a summary on a sound disk", nil, summary("next", last, seen))
}
