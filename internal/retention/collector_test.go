package retention

import (
	"encoding/binary"
	"log/slog"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
	"tallowreach.example/echomem/internal/store"
)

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
			s, err := store.Open(store.Options{FS: disktest.New(), Dir: "/data", Signers: registry})
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = s.Close() }()
			if err := s.SetNote(binary.BigEndian.AppendUint64(nil, horizon)); err != nil {
				t.Fatal(err)
			}
			if got := NewCollector(s, registry.Policy, slog.New(slog.DiscardHandler)).Horizon(); got != c.want {
				t.Errorf("the horizon is %d, and should be %d", got, c.want)
			}
		})
	}
}
