package publish

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
	"tallowreach.example/echomem/internal/store"
)

// desk is one agent on a node.
type desk struct {
	*testing.T
	*Publisher
	lab   *identitytest.Lab
	agent *identity.AgentKey
}

func newDesk(t *testing.T) *desk {
	d, peer := &desk{T: t, lab: identitytest.NewLab(t)}, fullPeer{make(chan struct{})}
	close(peer.room)
	d.Publisher, d.agent = publisherIn(t, d.lab, peer)
	return d
}

func (d *desk) must(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

// say publishes drafts, as a batch if there are several, and returns the last one's id.
func (d *desk) say(drafts ...Draft) (id claim.ID) {
	d.Helper()
	outcomes, err := d.Publish(d.Context(), Request{Agent: d.agent, Batch: len(drafts) > 1, Charge: func(int) error { return nil },
		Drafts: func(seal func(Draft) error) error {
			for _, draft := range drafts {
				draft.Now = time.Now()
				d.must(seal(draft))
			}
			return nil
		}})
	d.must(err)
	for _, o := range outcomes {
		d.must(o.Err)
		id = o.ID
	}
	return id
}

// elsewhere signs a claim as another node of the agent's would, and returns a way to deliver it.
func (d *desk) elsewhere(at time.Time, c claim.Claim) (id claim.ID, arrive func()) {
	c.Lab, c.Enrolment, c.At = d.Registry.Lab(), d.agent.Enrolment(), uint64(at.UnixMicro())
	block, id, err := claim.Seal(c, d.agent.Key)
	d.must(err)
	return id, func() {
		_, err := d.Store.Ingest([]claim.Block{block}, store.IngestOptions{})
		for d.must(err); d.Store.Stats().Pending > 0; {
			time.Sleep(time.Millisecond)
		}
	}
}

func (d *desk) wantCount(want int) {
	d.Helper()
	f, _, err := d.Queries.Finding(sighting.Finding())
	if err != nil || f.Count != want {
		d.Errorf("the count is %d (%v), and should be %d", f.Count, err, want)
	}
}

func (d *desk) versionOf(id claim.ID) uint64 {
	held, err := d.Queries.Claim(id)
	d.must(err)
	c, _, err := claim.Decode(held.Block.Payload)
	d.must(err)
	return c.Version()
}

var crash = claim.Claim{Kind: claim.Observe, Subject: "crash", Verdict: "seen"}

func TestAPendingRetractionDoesNotTakeItsParentsClock(t *testing.T) {
	d := newDesk(t)
	root, arrive := d.elsewhere(time.Now().Add(time.Hour), crash)
	guess := d.say(asOf(time.Now(), claim.Claim{Kind: claim.Derive, Subject: "s", Verdict: "v", Parents: []claim.ID{root}}))
	d.say(asOf(time.Now(), retractionOf(guess)))
	seen := d.say(asOf(time.Now(), sighting))
	arrive()
	d.wantCount(1)
	if seen.Clock() > uint64(time.Now().UnixMicro()) {
		t.Errorf("the observation was moved to %v", seen)
	}
}

func TestARetractionOfAnUnknownParentKeepsItsPlace(t *testing.T) {
	now, fast := time.Now(), time.Now().Add(time.Minute)
	for name, c := range map[string]struct {
		parentAt time.Time
		drafts   func(parent claim.ID) []Draft
		count    int
	}{
		"after a fast parent": {fast, func(p claim.ID) []Draft {
			return []Draft{asOf(now, retractionOf(p)), asOf(now.Add(time.Second), sighting)}
		}, 1},
		"before a slow sighting": {now.Add(-time.Hour), func(p claim.ID) []Draft { return []Draft{asOf(fast, retractionOf(p)), asOf(now, sighting)} }, 1},
		"after a fast sighting":  {now.Add(-time.Hour), func(p claim.ID) []Draft { return []Draft{asOf(fast, sighting), asOf(now, retractionOf(p))} }, 0},
		"long after its own time": {now.Add(-time.Hour), func(p claim.ID) []Draft {
			return []Draft{asOf(now.Add(-time.Minute), sighting), asOf(now.Add(-2*time.Minute), retractionOf(p))}
		}, 0},
	} {
		for _, batch := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, in a batch %v", name, batch), func(t *testing.T) {
				d := newDesk(t)
				parent, arrive := d.elsewhere(c.parentAt, sighting)
				drafts := c.drafts(parent)
				if batch {
					d.say(drafts...)
				} else {
					d.say(drafts[0])
					d.say(drafts[1])
				}
				arrive()
				d.wantCount(c.count)
			})
		}
	}
}

// What such a claim follows proves to be in another finding, so nothing in its own says why it was moved.
func TestAClaimThatFollowedAGuessKeepsItsID(t *testing.T) {
	for _, retractsFirst := range []bool{true, false} {
		d := newDesk(t)
		parent, arrive := d.elsewhere(time.Now().Add(-time.Hour), crash)
		first, second := sighting, retractionOf(parent)
		if retractsFirst {
			first, second = second, first
		}
		d.say(asOf(time.Now().Add(time.Minute), first))
		request := asOf(time.Now().Add(time.Second), second)
		moved := d.say(request)
		arrive()
		if again := d.say(request); again != moved || moved.Clock() == request.At {
			t.Errorf("a %v at %x gave %v, and then %v", second.Kind, request.At, moved, again)
		}
	}
}

// imported is the request for a file's report, perhaps under the name of a job.
func imported(file, job string) Draft {
	c := sighting
	c.Run, c.Key = file, claim.DigestOf(file)
	if job == "" {
		return asOf(time.Now(), c)
	}
	c.Run, c.Report, c.Key = job, claim.DigestOf(file), claim.DigestOf(job)
	return asOf(time.Now(), c)
}

func TestARetryOfAClaimFromBeforeVersion6MakesNoSecondClaim(t *testing.T) {
	d := newDesk(t)
	began, err := d.lab.Authority.RaiseLevel(version6Level - 1)
	d.must(err)
	_, err = d.Registry.Add(began)
	d.must(err)
	ahead := d.say(asOf(time.Now().Add(time.Minute), sighting))
	dated := imported("dated", "")
	dated.Timing, dated.Dated = nil, true
	requests := []Draft{asOf(time.Now(), retractionOf(ahead)), imported("moved", ""), imported("file", "job"), dated}
	var ids []claim.ID
	for _, r := range requests {
		r.older = true
		ids = append(ids, d.say(r))
	}
	held := d.Store.Stats().Claims
	for i, r := range requests {
		if again := d.say(r); again != ids[i] || d.versionOf(again) == 6 {
			t.Errorf("request %d gave %v, and then %v of version %d", i, ids[i], again, d.versionOf(again))
		}
	}
	if now := d.Store.Stats().Claims; now != held {
		t.Errorf("%d claims became %d", held, now)
	}
	plain := d.say(asOf(time.Now(), crash))
	if versions := fmt.Sprint(d.versionOf(plain), d.versionOf(d.say(imported("new", "job"))), d.versionOf(d.say(asOf(time.Now(), retractionOf(plain))))); versions != "1 6 6" {
		t.Errorf("a plain claim, an import and a retraction have the versions %s", versions)
	}
}

func TestARepeatOfAWithdrawnClaimIsAnsweredWithIt(t *testing.T) {
	d := newDesk(t)
	first, second := imported("file", ""), imported("file", "")
	second.At++
	withdrawn, other := d.say(first), d.say(second)
	d.say(asOf(time.Now(), retractionOf(withdrawn)))
	if again, retry := d.say(imported("file", "")), d.say(second); again != withdrawn || retry != other {
		t.Errorf("a repeat of %v gave %v, and a retry of %v gave %v", withdrawn, again, other, retry)
	}
	d.wantCount(0)
	d.say(imported("file", "a new run"))
	d.wantCount(1)
}

func TestABlockOfVersion8WaitsForItsLevel(t *testing.T) {
	d, copied := newDesk(t), sighting
	copied.Copy = true
	if err := d.CheckLevel(&copied); err == nil || !strings.Contains(err.Error(), "upgrade finalize") {
		t.Errorf("at the floor it gives %v", err)
	}
	level, err := d.lab.Authority.RaiseLevel(Version8Level)
	d.must(err)
	_, err = d.Registry.Add(level)
	d.must(err)
	d.must(d.CheckLevel(&copied))
}
