package index

import (
	"context"
	"slices"

	"tallowreach.example/echomem/internal/disk"
)

const (
	// A run is rewritten once this share of a sample of its entries is dead.
	worthSieving = 1.0 / 3
	// The sample is so many entries from one block in so many, within these bounds.
	sampleEntries, sampleShare = 8, 16
	leastSampled, mostSampled  = 4, 32
)

// Sifter returns what still matters of an entry's value, which need last only until its next call, and whether the entry does.
// If a key's newest entry is dead, its older ones must be.
type Sifter func(key, value []byte) (rest []byte, lives bool)

// Unless returns the Sifter that keeps whole the entries which are not dead.
func Unless(dead func(key, value []byte) bool) Sifter {
	return func(key, value []byte) ([]byte, bool) { return value, !dead(key, value) }
}

// Sieve takes back the room of what is dead in a table, in the runs that have much. What makes
// it dead must be committed already. In a table with Deletes, sift must be nil.
// It may run beside the writer, and passes over runs that are being merged.
func (db *DB) Sieve(ctx context.Context, name string, sift Sifter) (err error) {
	snapshot := db.Snapshot()
	table := snapshot.Table(name).number
	var plans []*merge
	runs := snapshot.version.tables[table].runs
	if db.specs[table].Deletes {
		plans, err = db.worthMerging(table, runs, Unless(func(_, value []byte) bool { return len(value) == 0 }))
	} else {
		for i := len(runs) - 1; i >= 0 && err == nil; i-- {
			var plan []*merge
			plan, err = db.worthMerging(table, runs[i:i+1], sift)
			plans = append(plans, plan...)
		}
	}
	snapshot.Release()
	if err != nil {
		return err
	}
	return db.mergeEach(ctx, plans)
}

// Repack moves runs out of files that are largely dead, also where routine merges have no room to. It may run beside the writer.
func (db *DB) Repack(ctx context.Context) error {
	db.mu.Lock()
	plans := db.leftBehind()
	db.mu.Unlock()
	return db.mergeEach(ctx, plans)
}

// mergeEach passes over runs that are being merged. It goes on after one that finds no room, since the next may make some.
func (db *DB) mergeEach(ctx context.Context, plans []*merge) (full error) {
	for _, m := range plans {
		err := ctx.Err()
		if err == nil && db.reserveIfFree(m) {
			// Each frees its input before the next needs room.
			if err = db.merge(ctx, m); err == nil {
				err = db.writeManifest()
			}
		}
		if disk.IsFull(err) {
			full = err
		} else if err != nil {
			return err
		}
	}
	return full
}

// worthMerging returns a plan to merge runs without their dead entries, or none.
func (db *DB) worthMerging(table int, runs []*run, sift Sifter) ([]*merge, error) {
	var deadBytes float64
	for _, r := range runs {
		share, err := r.deadShare(db.cache, sift, !db.specs[table].Deletes)
		if err != nil {
			return nil, err
		}
		if db.specs[table].Deletes {
			share *= 8 // a deletion is small, and stands for a larger entry
		}
		deadBytes += share * float64(r.Size)
	}
	if total := float64(totalSize(runs)); deadBytes > 0 && deadBytes >= worthSieving*total {
		return []*merge{{table: table, runs: runs, sift: sift, deadBytes: int64(min(deadBytes, total))}}, nil
	}
	return nil, nil
}

// deadShare estimates the share of a run that is dead, by size or by number, from blocks spread over it.
func (r *run) deadShare(cache *cache, sift Sifter, bySize bool) (float64, error) {
	var seen, dead float64
	first, err := r.blocksOf(&r.parts[0])
	if err != nil {
		return 0, err
	}
	blocks := len(first.heads) * len(r.parts)
	samples := min(max(blocks/sampleShare, leastSampled), mostSampled, blocks)
	for i := range samples {
		at := (float64(i) + 0.5) / float64(samples) * float64(len(r.parts))
		p := &r.parts[int(at)]
		list, err := r.blocksOf(p)
		if err != nil {
			return 0, err
		}
		n := int((at - float64(int(at))) * float64(len(list.heads)))
		left := sampleEntries
		err = mergeCursors([]cursor{r.seek(cache, list.key(n))}, nil, func(key, value []byte) bool {
			size := 1.0
			if bySize {
				size = float64(len(key) + len(value))
			}
			if rest, lives := sift(key, value); !lives {
				dead += size
			} else if bySize {
				dead += float64(len(value) - len(rest))
			}
			seen, left = seen+size, left-1
			return left > 0
		})
		if err != nil {
			return 0, err
		}
	}
	return dead / max(seen, 1), nil
}

func (db *DB) reserveIfFree(m *merge) bool {
	db.mu.Lock()
	defer db.mu.Unlock()
	for _, r := range m.runs {
		if r.merging || !slices.Contains(db.version().tables[m.table].runs, r) {
			return false
		}
	}
	m.reserve(true)
	return true
}
