package tally

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

// contents returns a hash of each table and column.
func (t *bare) contents(tb testing.TB) map[string]uint64 {
	hashes := map[string]uint64{}
	for _, spec := range Tables {
		h := xxhash.New()
		var previous []byte
		must(tb, t.db.Table(spec.Name).Scan(nil, nil, func(key, value []byte) bool {
			if spec.Trim != nil { // merges have trimmed some already
				value = spec.Trim(previous, key, value)
			}
			previous = append(previous[:0], key...)
			_, err := fmt.Fprintf(h, "%x %x,", key, value)
			return err == nil
		}))
		hashes[spec.Name] = h.Sum64()
	}
	for _, spec := range Columns {
		b := make([]byte, t.db.Column(spec.Name).Len())
		must(tb, t.db.Column(spec.Name).ReadAt(b, 0))
		hashes[spec.Name] = xxhash.Sum64(b)
	}
	return hashes
}

// Commits are frequent, so that much of what is read ahead lies in files, and many hints outlive their memtables.
func TestHowEarlyAWaveIsLookedAtChangesNothing(t *testing.T) {
	for _, shape := range []string{traffic.Mixed, "old", "hot"} {
		t.Run(shape, func(t *testing.T) {
			t.Parallel()
			all := slices.Collect(slices.Chunk(entriesOf(t, shape, 16_000, 0.3, 0.02), 100))
			var want map[string]uint64
			for _, ahead := range []int{0, 1, 4, 50} {
				b, waves, looked := newBare(t, disktest.New()), make([]wave, max(ahead, 1)), 0
				for i := range all {
					for ; looked < min(i+len(waves), len(all)); looked++ {
						b.lookAt(t, &waves[looked%len(waves)], all[looked])
					}
					for _, e := range waves[0].entries {
						if ahead == 0 {
							e.read = nil // as from the pool
						}
					}
					b.take(t, &waves[i%len(waves)], 128<<10)
				}
				got := b.contents(t)
				must(t, b.db.Close())
				if want == nil {
					want = got
				}
				for name := range want {
					if got[name] != want[name] {
						t.Errorf("looking %d waves ahead changes %s", ahead, name)
					}
				}
			}
		})
	}
}
