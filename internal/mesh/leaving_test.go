package mesh

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// undrain has a drained node stay after all.
func (n *node) undrain() {
	n.stop()
	n.lab.must(os.Remove(filepath.Join(n.dataDir(), DrainedFile)))
	n.restart(false)
}

func drainedPair(t *testing.T) (drained, other *node) {
	l := newLab(t, 2)
	l.start(l.nodes...)
	_, err := l.nodes[0].drainWithin(30 * time.Second)
	l.must(err)
	return l.nodes[0], l.nodes[1]
}

func TestADrainOutlastsARestartButNotAWipe(t *testing.T) {
	t.Parallel()
	a, b := drainedPair(t)
	a.stop()
	a.restart(false)
	if holders, err := b.drainWithin(30 * time.Second); err == nil {
		t.Fatalf("the last node drained to %v", holders)
	}
	a.stop()
	a.lab.must(os.RemoveAll(a.dataDir()))
	a.restart(false)
	_, err := b.drainWithin(30 * time.Second)
	a.lab.must(err)
}

// A folder in the way of the mark stands for a disk that refuses it.
func TestADrainThatTheDiskDoesNotNoteOutlastsAReopening(t *testing.T) {
	t.Parallel()
	l := newLab(t, 2)
	l.start(l.nodes...)
	a, b := l.nodes[0], l.nodes[1]
	obstacle := filepath.Join(a.dataDir(), DrainedFile+".tmp")
	l.must(os.Mkdir(obstacle, 0o700))
	_, err := a.drainWithin(30 * time.Second)
	config := a.mesh.state.Config
	l.must(errors.Join(err, a.mesh.Close(), os.Remove(obstacle)))
	a.mesh, err = Start(config)
	l.must(err)
	if holders, err := b.drainWithin(30 * time.Second); err == nil {
		t.Errorf("the last node drained to %v", holders)
	}
	a.undrain()
}

func TestADrainedNodeIsNoSecondCopy(t *testing.T) {
	t.Parallel()
	a, b := drainedPair(t)
	ids := b.add(1, 1)
	a.lab.agree(1, a, b)
	if b.confirm(time.Second, ids)[0] || b.mesh.Status().OneCopy == 0 {
		t.Errorf("the drained node vouched for a claim; the gauge is %d", b.mesh.Status().OneCopy)
	}
	a.undrain()
	b.publish(1, 1)
	a.lab.eventually("made up for", func() bool { return b.mesh.Status().OneCopy == 0 })
}

func TestARekeyingEndsADrain(t *testing.T) {
	t.Parallel()
	a, b := drainedPair(t)
	a.stop()
	a.key = a.lab.AddNode(a.key.Name(), a.address)
	a.tell()
	b.tell()
	a.restart(false)
	b.publish(1, 1)
}
