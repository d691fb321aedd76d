package simulation

import (
	"math"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/copies"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
	"tallowreach.example/echomem/internal/store/expiry"
)

var policy = identity.Retention{Claims: 1, Step: time.Second, KeepCount: 2}

// collect has n say that it has collected up to now. It drops nothing.
func (n *node) collect() {
	now := uint64(n.wall().UnixMicro())
	n.store.expiry = store.Expiry{Horizon: now, Floor: now, Collected: expiry.Collection{Policy: policy, Horizon: now}, Collections: 1}
}

// apart returns two nodes under a policy, split for a while. The peer alone holds some claims from that time, of which the first lasts.
func apart(t *testing.T) (w *world, puller, peer *node, claims []int32) {
	w = running(t, setup{nodes: 2})
	_, err := w.registry.Add(w.lab.Retain(policy))
	w.must(err)
	w.run(time.Second)
	puller, peer = w.all[0], w.all[1]
	w.split(w.isolate([]*node{peer}))
	w.run(8 * time.Second)
	claims = w.batch(peer, 10)
	peer.store.lasting = w.claims[claims[0]].id
	w.run(time.Second)
	return w, puller, peer, claims
}

func wantOnlyWhatLasts(t *testing.T, w *world, puller *node, claims []int32) {
	t.Helper()
	w.heal()
	w.within(time.Minute, "covered", func() error { return unless(puller.status().Connected == 2) })
	if len(puller.store.log) != 1 || !puller.store.holds(claims[0]) {
		t.Errorf("it holds %v, and only %d lasts", puller.store.log, claims[0])
	}
}

// onFirst calls do just before n first sends a message of some type.
func onFirst[M wire.Message](n *node, do func()) {
	done := false
	n.tamper = func(message wire.Message) wire.Message {
		if _, is := message.(M); is && !done {
			done = true
			do()
		}
		return message
	}
}

func TestWhatAPeerKeptFromATimeApartIsSifted(t *testing.T) {
	t.Parallel()
	w, puller, peer, claims := apart(t)
	peer.collect()
	w.run(time.Second)
	puller.collect()
	wantOnlyWhatLasts(t, w, puller, claims)
}

func TestWhatTheFloorPassesDuringAPullIsAskedAbout(t *testing.T) {
	t.Parallel()
	w, puller, _, claims := apart(t)
	onFirst[*wire.Fetch](puller, puller.collect)
	wantOnlyWhatLasts(t, w, puller, claims)
}

func TestAPeerThatHasStoppedVouchingServesNoOldClaim(t *testing.T) {
	t.Parallel()
	w, puller, peer, claims := apart(t)
	puller.collect()
	peer.collect()
	onFirst[*wire.Fetch](puller, func() { peer.store.expiry.Collected = expiry.Collection{} })
	wantOnlyWhatLasts(t, w, puller, claims)
}

func TestAPullIsUnfinishedWhileItBringsOldClaims(t *testing.T) {
	t.Parallel()
	w, puller, peer, claims := apart(t)
	unfinished := func(before uint64) bool { return puller.machine.Unfinished(puller.clock(), before) }
	var got [2]bool
	onFirst[*wire.Supply](peer, func() { got = [2]bool{unfinished(w.claims[claims[0]].id.Clock()), unfinished(math.MaxUint64)} })
	w.heal()
	w.within(time.Minute, "covered", func() error { return unless(puller.status().Connected == 2) })
	if got != [2]bool{false, true} || unfinished(math.MaxUint64) {
		t.Errorf("unfinished before its claims and after them: %v; once it has ended: %v", got, unfinished(math.MaxUint64))
	}
}

func TestEachChangeInWhatIsKeptCostsOnePull(t *testing.T) {
	t.Parallel()
	w, puller, peer, _ := apart(t)
	puller.collect()
	peer.collect()
	w.heal()
	w.run(30 * time.Second)
	pulls := 0
	puller.tamper = func(message wire.Message) wire.Message {
		if m, is := message.(*wire.Compare); is && m.First {
			pulls++
		}
		return message
	}
	const changes = 20
	for i := range changes {
		if i%2 == 0 {
			peer.store.expiry.Collected.Since++
		} else {
			puller.store.expiry.Collections++
		}
		before := pulls
		w.run(3 * time.Second)
		if pulls == before {
			t.Fatalf("no pull after change %d", i)
		}
	}
	// One that begins as a collection is noticed must be repeated, and each side audits every 15 s.
	atMost(t, "pulls", pulls, 2*changes+10)
}

func TestAClaimThatHasExpiredAtThePeerIsNeitherStoredNorWaitedFor(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2})
	publisher, peer := w.all[0], w.all[1]
	peer.store.expiry.Floor = math.MaxUint64
	id, done := w.claims[w.batch(publisher, 1)[0]].id, false
	var r *copies.Request
	var lone uint64
	publisher.input(func(now time.Duration) {
		r = publisher.machine.Confirm(now, []claim.ID{id}, func() { done, lone = true, publisher.status().OneCopy })
	})
	w.within(confirmTimeout/2, "answered", func() error { return unless(done) })
	if r.Held[0] || lone != 1 {
		t.Errorf("it has a second copy: %v; claims with one: %d", r.Held[0], lone)
	}
}

// searches has n's peers collect, and returns a function that runs until so many have searched n, and gives the most that did at once.
func (w *world) searches(n *node, peers []*node) (mostAtOnce func(ends int) int) {
	_, err := w.registry.Add(w.lab.Retain(policy))
	w.must(err)
	shared := w.batch(n, 50)
	for _, peer := range peers {
		peer.ingest(shared...)
	}
	w.run(10 * time.Second)
	n.slowness = 20 * time.Millisecond
	open, most, ended := 0, 0, 0
	n.tamper = func(message wire.Message) wire.Message {
		if m, is := message.(*wire.Traced); is && m.Next.Seq == 1 {
			open++
			most = max(most, open)
		} else if is && m.Next.Seq == math.MaxUint64 && open > 0 {
			open, ended = open-1, ended+1
		}
		return message
	}
	return func(ends int) int {
		for _, peer := range peers {
			peer.collect()
		}
		if !n.awake() {
			n.start()
		}
		w.within(2*time.Minute, "searched", func() error { return unless(ended >= ends) })
		return most
	}
}

// The node restarts in a lab that lacks its majority, so it stays behind. A new process must be searched afresh.
func TestANodeThatIsBehindIsSearchedByOneAtATime(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 12})
	behind, up := w.all[0], w.all[1:5]
	for _, n := range w.all[5:] {
		n.kill()
	}
	mostAtOnce := w.searches(behind, up)
	behind.kill()
	if most := mostAtOnce(len(up)); most != 1 || behind.status().Ready {
		t.Errorf("it served %d searches at once; it is ready: %v", most, behind.status().Ready)
	}
}

// With no tree, no peer is a neighbour.
func TestAReadyNodeIsSearchedByOneStrangerAtATime(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 8, noTree: true})
	n := w.all[0]
	mostAtOnce := w.searches(n, w.all[1:])
	n.kill()
	n.startAssuming(true)
	atMost(t, "searches at once", mostAtOnce(7), 1)
}

func TestAReadyNodesNeighboursSearchItTogether(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 8})
	root := w.all[0]
	mostAtOnce := w.searches(root, w.all[1:])
	root.kill()
	root.startAssuming(true)
	if most := mostAtOnce(7); most < 2 {
		t.Errorf("it served %d at once", most)
	}
}

// The floor rises in mid-pull, so the search is asked for while blocks are on their way.
func TestASearchThatIsDeclinedInMidFetchIsTriedAgain(t *testing.T) {
	t.Parallel()
	w, puller, peer, _ := apart(t)
	w.batch(peer, 100_000)
	puller.slowness = 5 * time.Millisecond
	onFirst[*wire.Fetch](puller, func() { puller.store.expiry.Floor = 1 })
	declined := false
	peer.tamper = func(message wire.Message) wire.Message {
		if _, is := message.(*wire.Traced); is {
			answer := &wire.Traced{Declined: !declined, Next: expiry.Cursor{Seq: math.MaxUint64}}
			declined = true
			return answer
		}
		return message
	}
	w.heal()
	w.within(time.Minute, "filled", func() error { return unless(declined && len(puller.store.log) == len(peer.store.log)) })
}
