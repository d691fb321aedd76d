package store

import (
	"errors"
	"slices"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestAFullDiskRefusesServesAndRecovers(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 10)
		fs, acknowledged := disktest.New(), map[*made]Status{}
		s := w.open(fs)
		order := w.deliveries(w.grow(600))
		fs.SetCapacity(fs.Used() + 10_000 + w.rng.Int64N(60_000))
		refusals := 0
		for batch := range slices.Chunk(order, 5) {
			results, err := s.Ingest(blocksOf(batch...), IngestOptions{})
			if err == nil {
				err = s.Sync()
			}
			if errors.Is(err, ErrFull) {
				refusals++
				continue
			}
			must(t, err)
			note(acknowledged, batch, results)
		}
		w.equal("some are refused", refusals > 0, true)
		for range 2 { // a restart on the full disk changes nothing
			o := w.oracle(w.acceptedBy(s))
			for m := range acknowledged {
				r, err := s.Claim(m.id)
				must(t, err)
				if !r.Pending {
					r.AcceptedAt = 0 // which is the node's own
					w.equal("a claim on a full disk", r, o.resolve(m))
				}
			}
			must(t, s.Close())
			s = w.open(fs)
		}
		fs.SetCapacity(1 << 40)
		eventually(t, func() bool {
			_, err := s.Ingest(blocksOf(order...), IngestOptions{})
			return err == nil
		})
		w.check(s, order)
		w.verify(s)
	})
}

// A bit flips anywhere in the log or the index. No answer is wrong, the scrubber
// or Open finds it, and a peer's copies put all right.
func TestAFlippedBitIsFoundNeverServedAndRepaired(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 10)
		fs := disktest.New()
		s := w.open(fs)
		claims := w.grow(300)
		for batch := range slices.Chunk(claims, 20) {
			ingest(t, s, batch...)
		}
		must(t, s.Close())
		dir := []string{logDir, indexDir}[seed%2]
		var path string
		var size int64
		for size <= 64 {
			path = pick(w.rng, fs.Files("data/"+dir)...)
			file, err := fs.OpenFile(path, false)
			must(t, err)
			size, err = file.Size()
			must(t, errors.Join(err, file.Close()))
		}
		must(t, fs.FlipBit(path, 8*20+w.rng.Int64N(8*(size-20))))

		report, err := Verify(t.Context(), w.options(fs.Kill()), nil)
		must(t, err)
		w.equal("Verify finds the flip in "+path, len(report.Problems) > 0, true)

		s = w.open(fs)
		served := map[*made]Resolved{}
		for _, m := range claims {
			if r, err := s.Claim(m.id); err == nil && !r.Pending {
				served[m] = r
			}
		}
		if err := s.scrubPass(t.Context(), 0); err != nil {
			<-s.Failed()
			must(t, s.Close())
			s = w.open(fs)
		}
		held := w.survivors(s, nil)
		w.equal("only the damaged claim is lost", len(held), len(claims)-map[string]int{logDir: 1}[dir])
		w.check(s, held)
		// The damaged claim may be a retraction, which the index knew of until it was rebuilt.
		before, after := w.oracle(claims), w.oracle(w.acceptedBy(s))
		for m, r := range served {
			r.AcceptedAt = 0
			if want := before.resolve(m); r.Retracted == want.Retracted {
				w.equal("a claim beside damage", r, want)
			} else {
				w.equal("a claim beside a lost retraction", r, after.resolve(m))
			}
		}
		for _, m := range claims {
			if !slices.Contains(held, m) {
				ingest(t, s, m)
			}
		}
		w.check(s, claims)
		w.verify(s)
	})
}
