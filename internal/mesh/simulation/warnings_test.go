package simulation

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/health"
)

const year = 365 * 24 * time.Hour

// dates returns how far from the truth a node dates claims.
func (n *node) dates() time.Duration {
	return n.status().Time.Dating(n.clock(), n.wall()).Sub(epoch.Add(n.w.now))
}

// onlyWarned checks that those nodes, and no others, have a warning of a kind that holds some words.
func (w *world) onlyWarned(kind health.Kind, words string, warned func(*node) bool) error {
	for _, n := range w.all {
		if !n.awake() {
			continue
		}
		if text := n.status().Warnings[kind]; (text != "") != warned(n) || text != "" && !strings.Contains(text, words) {
			return fmt.Errorf("rank %d warns %q", n.rank, text)
		}
	}
	return nil
}

func nobody(*node) bool { return false }

func (w *world) allDateTruly() error {
	for _, n := range w.all {
		if n.awake() && n.dates().Abs() > time.Second {
			return fmt.Errorf("rank %d dates claims %v ahead", n.rank, n.dates())
		}
	}
	return nil
}

func TestWrongClocksAreOutvotedFromAnywhereInTheLab(t *testing.T) {
	w := running(t, setup{nodes: 150, hosts: 7})
	wrong := func(n *node) bool { return n.rank%7 < 3 } // the root's host among them
	for _, n := range w.all {
		if wrong(n) {
			n.skew = []time.Duration{year, -48 * time.Hour, 7 * time.Second}[n.rank%7]
		}
	}
	for range 50 { // from the moment of the step
		w.must(w.allDateTruly())
		w.run(100 * time.Millisecond)
	}
	w.must(w.onlyWarned(health.Clock, "the lab's time", wrong))
	if text := w.all[1].status().Warnings[health.Clock]; !strings.Contains(text, "2 days behind") {
		t.Errorf("the warning is %q", text)
	}

	restarted := w.all[147]
	restarted.kill()
	restarted.start()
	w.within(5*time.Second, "ready", w.allReady)
	w.must(w.allDateTruly())

	w.split(w.isolate([]*node{restarted}))
	w.run(10 * time.Minute / 20)
	w.must(w.allDateTruly())

	w.heal()
	for _, n := range w.all {
		n.skew = 0
	}
	w.within(2*time.Second, "quiet", func() error { return w.onlyWarned(health.Clock, "", nobody) })
}

func TestAHostHasOneVote(t *testing.T) {
	w := running(t, setup{nodes: 6, hosts: 6})
	for _, n := range w.all[:4] {
		n.kill()
		n.peer.Host, n.skew = "big.invalid", year
		w.must(w.registry.Announce(n.key, n.peer.Address, n.peer.Host))
		n.start()
	}
	w.within(20*time.Second, "true", func() error {
		return errors.Join(w.allDateTruly(), w.onlyWarned(health.Clock, "365 days ahead", func(n *node) bool { return n.rank < 4 }))
	})
	if hosts := w.all[5].status().Time.Hosts; hosts != 3 {
		t.Errorf("%d hosts have a vote", hosts)
	}
}

func TestClocksThatCannotBeOutvotedStandAndAreWarnedOf(t *testing.T) {
	for _, hosts := range []int{2, 4} {
		w := running(t, setup{nodes: hosts})
		for _, n := range w.all[:hosts/2] {
			n.skew = year
		}
		w.run(5 * time.Second)
		w.must(w.onlyWarned(health.Clock, "too few hosts", func(*node) bool { return true }))
		for _, n := range w.all {
			lab := n.status().Time.Lab(n.clock(), n.wall()).Sub(epoch.Add(w.now))
			if n.dates() != n.skew || hosts == 4 && lab.Abs() > time.Second {
				t.Errorf("of %d, rank %d dates claims %v ahead, and puts the lab %v ahead", hosts, n.rank, n.dates(), lab)
			}
		}
	}
}

func TestASlowLinkIsNoWrongClock(t *testing.T) {
	w := running(t, setup{nodes: 5})
	for delay := time.Second; delay < 12*time.Second; delay += time.Second {
		w.delay = func(_, to int) time.Duration {
			if to == 4 {
				return delay
			}
			return time.Millisecond
		}
		for range 20 {
			w.run(200 * time.Millisecond)
			w.must(errors.Join(w.allDateTruly(), w.onlyWarned(health.Clock, "", nobody)))
		}
	}
}

func TestANodeThatIsNotReadyNamesTheAddressesThatDoNotAnswer(t *testing.T) {
	w := newWorld(t, setup{nodes: 3})
	w.all[1].start()
	w.all[2].start()
	up := func(*node) bool { return true }
	w.within(10*time.Second, "warned", func() error {
		return w.onlyWarned(health.Unreachable, "answer: "+w.all[0].peer.Name+" at host0000.invalid:1000 (connection refused)", up)
	})
	w.all[0].start()
	w.within(20*time.Second, "ready", w.allReady)
	w.all[0].kill()
	w.run(10 * time.Second)
	w.must(w.onlyWarned(health.Unreachable, "", nobody))
}

func TestRestartsAreNoDuplicates(t *testing.T) {
	w := running(t, setup{nodes: 20})
	for range 60 {
		n := w.sample(1)[0]
		n.kill()
		w.run(w.upTo(100 * time.Millisecond))
		n.start()
		w.run(w.upTo(time.Second))
		w.must(w.onlyWarned(health.Duplicate, "", nobody))
	}
}
