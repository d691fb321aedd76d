package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
)

// Long waves in turns have the old roots' children leave at different moments, each with claims that the others lack.
func TestNewRootsMakeUpForWhatTheirChildrenMissed(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < 500*time.Millisecond; phase += 250 * time.Millisecond {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			t.Parallel()
			w := running(t, setup{nodes: 52, hosts: 52, crowded: everyRank})
			w.run(3 * time.Second)
			w.rate, w.citesHeld = 400, true
			w.run(2*time.Second + phase)
			each(w.roots(), (*node).pause)
			spread, _ := w.measureBeside(time.Second, w.roots()...)
			atMost(t, "p99 to spread", spread, 800*time.Millisecond)
		})
	}
}

// Its children would ask for a claim that is only listed after a wave and three graces, and all that cite it would wait.
func TestANewRootNamesWhatItPulledBeforeItLed(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 30})
	root, heir, named := w.all[0], w.all[1], false
	c, other := w.newClaim(root, nil), w.newClaim(root, nil) // one alone would be sent whole
	heir.tamper = func(message wire.Message) wire.Message {
		stream, is := message.(*wire.Stream)
		isWave := is && stream.Heartbeat != nil && stream.Heartbeat.Next > 0
		named = named || isWave && slices.Contains(stream.Before, wire.KeyOf(w.claims[c].id))
		return message
	}
	_, err := heir.store.Ingest([]claim.Block{w.claims[c].block, w.claims[other].block}, store.IngestOptions{Source: root.process})
	w.must(err)
	root.kill()
	w.all[w.nodes-1].pause()
	w.within(200*time.Millisecond, "named in a wave", func() error { return unless(named) })
}

// A root has one keeper. It may have a spare by chance, from the time when the lab was starting.
func TestARootLinksToASpareBeforeItNeedsOne(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 20})
	each(slices.DeleteFunc(w.all[0].linkedForCopies(), func(n *node) bool { return n.rank == w.nodes-1 }), (*node).kill)
	w.within(5*time.Second, "linked to two", func() error { return unless(len(w.all[0].linkedForCopies()) >= 2) })
}

func TestASilentRootIsSoonLeftIfTheOtherTreeHasFalteredMeanwhile(t *testing.T) {
	t.Parallel()
	w := busyLab(t, 30)
	first, second := w.all[0], w.all[w.nodes-1]
	beaten := false
	second.tamper = func(message wire.Message) wire.Message {
		stream, is := message.(*wire.Stream)
		beaten = beaten || is && stream.Heartbeat != nil && stream.Heartbeat.Next > 0
		return message
	}
	for !beaten {
		w.run(time.Millisecond)
	}
	first.pause()
	second.pause()
	w.after(280*time.Millisecond, first.resume)
	w.run(900 * time.Millisecond)
	beneath := 0
	for _, n := range w.all {
		if n.machine.Status().Uplinks[1] == second.peer.Name {
			beneath++
		}
	}
	atMost(t, "nodes beneath the frozen root", beneath, 1) // its heir has no other place to go
}

// A root asks its deputy, or its one keeper if the spares are slow. Meanwhile it has to do with the worse of the two.
func TestAKeeperThatRefusesOnceIsSoonAskedAgain(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 5})
	checkAskedAgainAfterARefusal(t, w, w.holderFor(w.all[0]))

	w = running(t, setup{nodes: 5})
	w.delay = func(from, to int) time.Duration {
		if from == 0 && to != w.nodes-1 {
			return 40 * time.Millisecond
		}
		return 500 * time.Microsecond
	}
	w.run(time.Minute) // until it has timed them
	checkAskedAgainAfterARefusal(t, w, w.all[w.nodes-1])
}

func checkAskedAgainAfterARefusal(t *testing.T, w *world, keeper *node) {
	t.Helper()
	root, answers := w.all[0], 0
	keeper.tamper = func(message wire.Message) wire.Message {
		answer, is := message.(*wire.Confirmed)
		if !is || len(answer.Held) == 0 {
			return message
		}
		answers++
		if answers == 1 {
			return &wire.Confirmed{Held: make([]wire.Holding, len(answer.Held))}
		}
		return message
	}
	root.publish()
	w.run(2 * time.Second)
	before := answers
	root.publish()
	w.run(time.Second)
	if before == 0 || answers == before {
		t.Errorf("the keeper was asked %d times about the first claim, and %d about the second", before, answers-before)
	}
}
