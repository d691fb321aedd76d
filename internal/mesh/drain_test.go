package mesh

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

func (n *node) drainWithin(limit time.Duration) ([]string, error) {
	ctx, cancel := context.WithTimeout(n.lab.t.Context(), limit)
	defer cancel()
	return n.mesh.Drain(ctx)
}

// tell gives a node the records that the authority has signed since it started.
func (n *node) tell() {
	_, err := n.registry.Add(n.lab.Registry().View().Records()...)
	n.lab.must(err)
}

func TestADrainWithNobodyToAskFails(t *testing.T) {
	t.Parallel()
	l := newLab(t, 1)
	l.start(l.nodes...)
	n := l.nodes[0]
	n.add(10, 1)
	if holders, err := n.drainWithin(time.Minute); !errors.Is(err, ErrNoHolder) {
		t.Errorf("a lab of one drained to %v: %v", holders, err)
	}
	l.AddNode("newcomer", "")
	n.tell()
	if holders, err := n.drainWithin(time.Minute); err == nil || errors.Is(err, ErrNoHolder) {
		t.Errorf("beside a node that has yet to run, it drained to %v: %v", holders, err)
	}
}

func TestAReplacedNodeDoesNotDrain(t *testing.T) {
	t.Parallel()
	l := newLab(t, 3)
	l.start(l.nodes...)
	for _, n := range l.nodes {
		l.AddNode(n.key.Name(), "")
	}
	l.nodes[0].tell()
	if holders, err := l.nodes[0].drainWithin(time.Minute); !errors.Is(err, ErrNoHolder) {
		t.Errorf("it drained to %v: %v", holders, err)
	}
}

func TestADrainedNodeHoldsForNoOtherUntilItIsKept(t *testing.T) {
	t.Parallel()
	l := newLab(t, 3)
	l.start(l.nodes...)
	a, b, c := l.nodes[0], l.nodes[1], l.nodes[2]
	want := func(n *node, holders ...*node) {
		t.Helper()
		var names []string
		for _, holder := range holders {
			names = append(names, holder.key.Name())
		}
		got, err := n.drainWithin(30 * time.Second)
		slices.Sort(got)
		if !slices.Equal(got, slices.Sorted(slices.Values(names))) || (err == nil) != (len(names) > 0) {
			t.Errorf("%s drained to %v, want %v: %v", n.key.Name(), got, names, err)
		}
	}
	want(a, b, c)
	want(a, b, c)
	want(b, c)
	want(c)
	a.undrain()
	want(c, a)
}

// Three nodes of five are drained at once, while the others are away.
func TestNodesThatAreDrainedTogetherLoseNothing(t *testing.T) {
	t.Parallel()
	l := newLab(t, 5)
	l.start(l.nodes...)
	rest, rack := l.nodes[:2], l.nodes[2:]
	for _, n := range rest {
		n.stop()
	}
	drainRack := func(limit time.Duration) (failed int) {
		errs := make([]error, len(rack))
		var drains sync.WaitGroup
		for i, n := range rack {
			drains.Go(func() { _, errs[i] = n.drainWithin(limit) })
		}
		drains.Wait()
		return len(slices.DeleteFunc(errs, func(err error) bool { return err == nil }))
	}
	ids := rack[0].publish(10, 1)
	if failed := drainRack(2 * time.Second); failed < 2 {
		t.Errorf("%d of 3 drained, with no other node running", 3-failed)
	}
	for _, n := range rest {
		n.restart(false)
	}
	if failed := drainRack(30 * time.Second); failed > 0 {
		t.Errorf("%d of 3 did not drain once the others were back", failed)
	}
	for _, n := range rest {
		n.mustHold("the rack's last claim", ids[len(ids)-1])
	}
}

// Each handover lists the whole pool, so drains that ran side by side would take memory without bound.
func TestDrainsOfOneNodeRunOneAtATime(t *testing.T) {
	t.Parallel()
	l := newLab(t, 2)
	l.start(l.nodes...)
	n := l.nodes[0]
	l.nodes[1].stop()
	n.add(10, 1)
	ctx, cancel := context.WithCancel(t.Context())
	var first sync.WaitGroup
	defer first.Wait()
	defer cancel()
	first.Go(func() { _, _ = n.mesh.Drain(ctx) })
	l.eventually("a second drain is told of the first", func() bool {
		_, err := n.drainWithin(10 * time.Millisecond)
		return err != nil && strings.Contains(err.Error(), "another drain")
	})
}
