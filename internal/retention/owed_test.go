package retention

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store"
)

func TestACutThatReadersHaveSeenOutlastsAPowerCut(t *testing.T) {
	registry, fs, cut := identitytest.NewLab(t).Registry(), disktest.New(), Cut{Policy: 1, Horizon: 1000 * second, Level: KeepLevel}
	open := func(fs *disktest.FS) *Collector {
		s, err := store.Open(store.Options{FS: fs, Dir: "/data", Signers: registry})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = s.Close() })
		return NewCollector(s, query.New(s), registry.Policy, slog.New(slog.DiscardHandler))
	}
	c := open(fs)
	for _, verb := range []Verb{Mark, Drop} {
		if _, err := c.Do(t.Context(), Task{Verb: verb, Cut: cut}, Needed{}); err != nil {
			t.Fatal(err)
		}
	}
	if after := open(fs.Crash(rand.New(rand.NewPCG(1, 0)))); c.Cut() != cut || after.Announced() != cut {
		t.Errorf("readers saw %+v, and the next start finds %+v", c.Cut(), after.Announced())
	}
}

func TestOnlyAFullDiskDropsWithoutRecordingItsCutFirst(t *testing.T) {
	for cause, drops := range map[syscall.Errno]bool{syscall.EIO: false, syscall.ENOSPC: true} {
		registry, fs, cut := identitytest.NewLab(t).Registry(), disktest.New(), Cut{Policy: 1, Horizon: 1000 * second, Level: KeepLevel}
		s, err := store.Open(store.Options{FS: fs, Dir: "/data", Signers: registry})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = s.Close() })
		c := NewCollector(s, query.New(s), registry.Policy, slog.New(slog.DiscardHandler))
		if _, err := c.Do(t.Context(), Task{Verb: Mark, Cut: cut}, Needed{}); err != nil {
			t.Fatal(err)
		}
		fs.SetHook(func(op disktest.Op) error {
			if op.Kind == disktest.Write && strings.Contains(op.Path, "manifest") {
				return cause
			}
			return nil
		})
		if _, err := c.Do(t.Context(), Task{Verb: Drop, Cut: cut}, Needed{}); (c.Cut() == cut) != drops {
			t.Errorf("after %q, readers see %+v: %v", cause, c.Cut(), err)
		}
	}
}

func TestANodeThatOwesADropWaitsForNobody(t *testing.T) {
	before := newLoneNode(3, Cut{})
	before.run(2 * testGrace)
	for _, loosened := range []bool{false, true} {
		n := newLoneNode(3, Cut{})
		n.facts.Now, n.facts.Depleted, n.facts.AllMarked = before.facts.Now, true, func(time.Duration) bool { return false }
		want := before.Told().Cut
		n.Owe(want)
		if !n.Owes() {
			t.Fatal("it would answer before it has dropped")
		}
		if loosened {
			n.sign(func(p *identity.Policy) { p.AtLeast, p.Loosened = 2*p.AtLeast, p.Issued })
			want = Cut{}
		}
		if n.run(time.Second); n.Owes() || n.Told().Cut != want {
			t.Errorf("loosened: %t; it is at %+v, and owes: %t", loosened, n.Told().Cut, n.Owes())
		}
	}
}
