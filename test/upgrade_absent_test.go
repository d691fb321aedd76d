//go:build linux

package test

import (
	"path/filepath"
	"testing"

	"tallowreach.example/echomem/test/lab"
)

// A node that is out of reach may have gone back a release since it last announced one.
func TestFinalizeWaitsForANodeThatHasJustFallenSilent(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3, Binary: lab.ReleasedBinary(t)})
	r := &roller{Lab: l, t: t}
	l.Stop(l.All()...)
	l.Binary = lab.Binary(t)
	l.Start(l.All()...)
	awaitWhole(l)
	r.awaitHeldBackBy()
	a := agentOf(t, l, 0, 0)
	before := levelOf(a)

	l.Pause(2)
	wantRefusal(t, l, 0, "reaches 2 of 3", "upgrade", "finalize", "--authority="+filepath.Join(l.Dir, "authority.key"))
	same(t, "the level after a refusal", levelOf(a), before)
	l.Administer(0, "upgrade", "finalize", "--yes")
	same(t, "the level", levelOf(a), level(t))
}
