package retention

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store"
)

// The claim comes too late for the count that precedes a drop.
func TestAStrictMarkingEndsWithAnOldClaimFromAPeerThatIsBehind(t *testing.T) {
	cut := Cut{Policy: 1, Horizon: 1000 * second}
	for name, c := range map[string]struct {
		from   Cut
		clock  uint64
		strict bool
		want   error
	}{
		"old, from behind":       {Cut{}, second, true, ErrStale},
		"young":                  {Cut{}, cut.Horizon, true, nil},
		"from a peer at the cut": {cut, second, true, nil},
		"not strict":             {Cut{}, second, false, nil},
	} {
		t.Run(name, func(t *testing.T) {
			registry := identitytest.NewLab(t).Registry()
			s := openStore(t, registry)
			collector := NewCollector(s, query.New(s), registry.Policy, slog.New(slog.DiscardHandler))
			for _, verb := range []Verb{Mark, Tend} {
				if _, err := collector.Do(t.Context(), Task{Verb: verb, Cut: cut, Strict: c.strict}, Needed{}); err != nil {
					t.Fatal(err)
				}
			}
			collector.Admits(c.from, c.clock)
			if err := collector.drop(t.Context(), false); !errors.Is(err, c.want) {
				t.Errorf("the drop gave %v, and should give %v", err, c.want)
			}
		})
	}
}

func openStore(t *testing.T, registry *identity.Registry) *store.Store {
	s, err := store.Open(store.Options{FS: disktest.New(), Dir: "/data", Signers: registry})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func TestABareHorizonStandsOnlyIfNoPolicyWasEverLoosened(t *testing.T) {
	const horizon = 1000 * second
	for name, c := range map[string]struct {
		claims []uint64
		want   uint64
	}{
		"one policy":          {[]uint64{200}, horizon},
		"tightened":           {[]uint64{200, 100}, horizon},
		"loosened":            {[]uint64{200, 2000}, 0},
		"loosened, tightened": {[]uint64{200, 2000, 1000}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			lab := identitytest.NewLab(t)
			registry := lab.Registry()
			for _, claims := range c.claims {
				if _, err := registry.Add(lab.Retain(identity.Retention{Claims: claims, Step: time.Second})); err != nil {
					t.Fatal(err)
				}
			}
			s := openStore(t, registry)
			if err := s.SetNote(binary.BigEndian.AppendUint64(nil, horizon)); err != nil {
				t.Fatal(err)
			}
			if got := NewCollector(s, query.New(s), registry.Policy, slog.New(slog.DiscardHandler)).Horizon(); got != c.want {
				t.Errorf("the horizon is %d, and should be %d", got, c.want)
			}
		})
	}
}

func TestOnlyANodeThatIsBehindStaysWideWhileItMarks(t *testing.T) {
	registry, widened := identitytest.NewLab(t).Registry(), map[bool]int64{}
	for _, behind := range []bool{false, true} {
		var calls atomic.Int64
		s, err := store.Open(store.Options{FS: disktest.New(), Dir: "/data", Signers: registry, Widen: func() { calls.Add(1) }})
		if err != nil {
			t.Fatal(err)
		}
		before := calls.Load()
		_, err = NewCollector(s, query.New(s), registry.Policy, slog.New(slog.DiscardHandler)).Do(t.Context(), Task{Verb: Mark, Cut: Cut{Policy: 1, Horizon: second}, Strict: behind}, Needed{})
		widened[behind] = calls.Load() - before
		if errors.Join(err, s.Close()) != nil {
			t.Fatal(err)
		}
	}
	if widened[true] <= widened[false] {
		t.Errorf("a marking widened %d times when behind, and %d otherwise", widened[true], widened[false])
	}
}
