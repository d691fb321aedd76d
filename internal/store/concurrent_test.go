package store

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store/tally"
)

// overtaken lets something happen once, between the pinning of a moment and its reading.
type overtaken struct {
	*Store
	meanwhile func()
}

func (o *overtaken) Read(fn func(tally.Pinned) error) error {
	return o.Store.Read(func(p tally.Pinned) error {
		if meanwhile := o.meanwhile; meanwhile != nil {
			o.meanwhile = nil
			meanwhile()
		}
		return fn(p)
	})
}

func TestACopyThatIsRetractedWhileItIsReadDoesNotStand(t *testing.T) {
	w := newWorld(t, 1, 4)
	source := &overtaken{Store: w.open(disktest.New())}
	q := query.New(source)
	for range 100 { // so that readers share their work
		ingest(t, source.Store, w.scan(0, "x", "night 1"))
	}
	original, copied := w.claims[0], w.scan(1, "x", "night 1")
	ingest(t, source.Store, copied)
	source.meanwhile = func() {
		ingest(t, source.Store, w.retract(1, copied))
		_, err := q.Claim(original.id)
		must(t, err)
	}
	r, err := q.Claim(copied.id)
	w.equal("stands, why, and what has withdrawn it", []any{r.Stands, r.Why, r.WithdrawnBy, err}, []any{false, query.Retracted, query.ByRetraction, nil})
}

// Writers, flushes, checkpoints and compactions of the pool all run at once,
// and the power goes at any instant between them.
func TestPowerCutsAmongConcurrentWriters(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 10)
		fs := disktest.New()
		s, order := w.open(fs), w.deliveries(w.grow(400))
		type cut struct {
			image        *disktest.FS
			acknowledged map[*made]Status
		}
		var mu sync.Mutex
		var cuts []cut
		acknowledged := map[*made]Status{}
		var writers sync.WaitGroup
		for share := range slices.Chunk(order, len(order)/4+1) {
			rng := rand.New(rand.NewPCG(seed, w.rng.Uint64()))
			writers.Go(func() {
				for batch := range slices.Chunk(share, 4) {
					results, err := s.Ingest(blocksOf(batch...), IngestOptions{})
					if err == nil && rng.IntN(8) == 0 {
						_, err = s.PurgePending("nobody") // compacts the pool
					}
					if err = errors.Join(err, s.Sync()); err != nil {
						t.Error(err)
						return
					}
					mu.Lock()
					note(acknowledged, batch, results)
					if rng.IntN(25) == 0 {
						cuts = append(cuts, cut{fs.Crash(rng), maps.Clone(acknowledged)})
					}
					mu.Unlock()
				}
			})
		}
		writers.Wait()
		w.check(s, order)
		for _, c := range cuts {
			after := w.open(c.image)
			w.check(after, w.survivors(after, c.acknowledged))
		}
	})
}
