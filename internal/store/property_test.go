package store

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/test/lengthy"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of each seeded test")
	seeds     = flag.Uint64("seeds", 25, "how many seeds each seeded test runs")
)

// In the worlds of the seeds from seedsOfLargeFindings on, a finding of a few steps is large, and so is read from its lists and folded.
const seedsOfLargeFindings = 1_000_000

func eachSeed(t *testing.T, test func(t *testing.T, seed uint64)) {
	run := func(seed uint64) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			if seed > *firstSeed {
				lengthy.Test(t)
			}
			t.Parallel()
			test(t, seed)
		})
	}
	for i := range *seeds {
		run(*firstSeed + i)
		if i < (*seeds+4)/5 {
			run(seedsOfLargeFindings + *firstSeed + i)
		}
	}
}

// deliveries returns claims in order, backwards or shuffled, a fifth of them twice.
func (w *world) deliveries(claims []*made) []*made {
	order := slices.Clone(claims)
	switch w.rng.IntN(4) {
	case 0:
	case 1:
		slices.Reverse(order)
	default:
		w.rng.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	}
	for range len(claims) / 5 {
		order = slices.Insert(order, w.rng.IntN(len(order)), pick(w.rng, claims...))
	}
	return order
}

func TestAnswersEqualAPlainWalk(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, []int{3, 12, 150}[seed%3])
		w.former = seed%4 == 3
		w.deliverAndCheck()
	})
}

// deliverAndCheck sends a store random claims in any order, among restarts and new records.
func (w *world) deliverAndCheck() {
	t := w.t
	fs := disktest.New()
	s := w.open(fs)
	order := w.deliveries(w.grow(400))
	for sent := 0; sent < len(order); {
		n := min(pick(w.rng, 1, 1, 5, 60), len(order)-sent)
		ingest(t, s, order[sent:sent+n]...)
		switch sent += n; w.rng.IntN(20) {
		case 0:
			must(t, s.Close())
			s = w.open(fs)
		case 1:
			fs = fs.Kill()
			s = w.open(fs)
		case 2:
			must(t, s.Close())
			must(t, disk.RemoveAll(fs, "data/index"))
			s = w.open(fs)
		case 3:
			w.withdraw()
			s.SignersChanged()
		case 5:
			w.withhold(pick(w.rng, w.claims...))
		case 4:
			w.check(s, order[:sent])
		}
	}
	w.check(s, order)
	w.verify(s)
}

func TestConcurrentDeliveryGivesTheSameAnswers(t *testing.T) {
	w := newWorld(t, 7, 20)
	s := w.open(disktest.New())
	claims := w.grow(1500)
	var senders sync.WaitGroup
	for sender := range 8 {
		order := w.deliveries(claims)
		senders.Go(func() {
			for batch := range slices.Chunk(order, 1+sender*sender*25) {
				_, err := s.Ingest(blocksOf(batch...), IngestOptions{})
				if err == nil {
					_, _, err = s.Findings(t.Context(), FindingQuery{MinCount: 2, Limit: 5})
				}
				if err == nil {
					err = s.Sync()
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	senders.Wait()
	w.check(s, claims)
	w.verify(s)
}
