package node

import (
	"log/slog"
	"math"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/guest"
	"tallowreach.example/echomem/internal/identity/identitytest"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/progress"
)

// passesAtStart returns whether a node passes calls once its store is open. If it has replayed its log, it found that Node before.
func passesAtStart(t *testing.T, kept *manifest.Manifest, replayed *manifest.Node, judged manifest.Node) (passes bool) {
	n := &node{Options: Options{Log: slog.Default()}, guest: guest.New(guest.Config{Registry: identitytest.NewLab(t).Registry()})}
	n.gate = newGate(n.guest, nil, nil)
	if replayed != nil {
		n.replaying(progress.Report{}, replayed)
	}
	if err := kept.Update(func(r *manifest.Record) { r.Node = judged }); err != nil {
		t.Fatal(err)
	}
	n.decidePassing(kept)
	return n.guest.Passing()
}

func newManifest(t *testing.T) *manifest.Manifest {
	kept, err := manifest.Open(disk.OS, t.TempDir(), manifest.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(kept.Close)
	return kept
}

func TestOnlyAnEmptyDiskOrACleanRebuildPassesCalls(t *testing.T) {
	sound, empty, moved := manifest.Node{Trusted: true}, manifest.Node{BeganEmpty: true}, manifest.Node{Old: true}
	for name, c := range map[string]struct {
		replayed *manifest.Node
		judged   manifest.Node
		passes   bool
	}{
		"restarted":             {nil, sound, false},
		"empty":                 {nil, empty, true},
		"moved":                 {nil, moved, false},
		"rebuilt":               {&sound, sound, true},
		"rebuilt after a crash": {&manifest.Node{Trusted: true, UnderReplicated: 1}, sound, false},
		"moved and rebuilt":     {&sound, moved, false},
	} {
		if passes := passesAtStart(t, newManifest(t), c.replayed, c.judged); passes != c.passes {
			t.Errorf("%s, it passes calls: %t", name, passes)
		}
	}
}

func TestTheStartAfterARebuildDatesWhatThatHasPassed(t *testing.T) {
	kept, sound, began := newManifest(t), manifest.Node{Trusted: true}, time.Now().UnixMicro()
	until := func(replayed *manifest.Node) int64 {
		passesAtStart(t, kept, replayed, sound)
		return kept.Record().PassedUntil
	}
	before, during, after, later := until(nil), until(&sound), until(nil), until(nil)
	if before != 0 || during != math.MaxInt64 || after < began || after > time.Now().UnixMicro() || later != after {
		t.Errorf("it is %d, %d in the rebuild, and then %d and %d", before, during, after, later)
	}
}
