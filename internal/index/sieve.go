package index

import (
	"context"
	"errors"
	"slices"
)

const (
	// A run is rewritten once this share of a sample of its entries is dead.
	worthSieving = 0.25
	// The sample is so many entries from one block in so many, within these bounds.
	sampleEntries, sampleShare = 8, 16
	leastSampled, mostSampled  = 4, 32
)

// Sieve takes back the room of a table's dead entries, in the runs that have
// many. If a key's newest entry is dead, its older ones must be. What makes an
// entry dead must be committed already. In a table with Deletes, dead must be nil.
// It may run beside the writer, and passes over runs that are being merged.
func (db *DB) Sieve(ctx context.Context, name string, dead func(key, value []byte) bool) (err error) {
	snapshot := db.Snapshot()
	table := snapshot.Table(name).number
	var plans []*merge
	runs := snapshot.version.tables[table].runs
	if db.specs[table].Deletes {
		plans, err = db.worthMerging(table, runs, func(_, value []byte) bool { return len(value) == 0 })
	} else {
		for i := len(runs) - 1; i >= 0 && err == nil; i-- {
			var plan []*merge
			plan, err = db.worthMerging(table, runs[i:i+1], dead)
			plans = append(plans, plan...)
		}
	}
	snapshot.Release()
	for _, m := range plans {
		if err = errors.Join(err, ctx.Err()); err == nil && db.reserveIfFree(m) {
			// Each frees its input before the next needs room.
			err = errors.Join(db.merge(m), db.writeManifest())
		}
	}
	return err
}

// worthMerging returns a plan to merge runs without their dead entries, or none.
func (db *DB) worthMerging(table int, runs []*run, dead func(key, value []byte) bool) ([]*merge, error) {
	var deadBytes float64
	for _, r := range runs {
		share, err := r.shareOf(dead, !db.specs[table].Deletes)
		if err != nil {
			return nil, err
		}
		if db.specs[table].Deletes {
			share *= 8 // a deletion is small, and stands for a larger entry
		}
		deadBytes += share * float64(r.Size)
	}
	if total := float64(totalSize(runs)); deadBytes > 0 && deadBytes >= worthSieving*total {
		return []*merge{{table: table, runs: runs, dead: dead, deadBytes: int64(min(deadBytes, total))}}, nil
	}
	return nil, nil
}

var errEnough = errors.New("the sample is large enough")

// shareOf estimates the share of a run's entries that match, by size or by number, from blocks spread over it.
func (r *run) shareOf(matches func(key, value []byte) bool, bySize bool) (float64, error) {
	var seen, matched float64
	var buf []byte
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
		span := list.span(p, n, n+1)
		buf = slices.Grow(buf[:0], int(span.Size))[:span.Size]
		block, err := r.file.readUnit(buf, span.Offset)
		if err == nil {
			left := sampleEntries
			err = eachEntry(block, func(key, value []byte) error {
				if left--; left < 0 {
					return errEnough
				}
				size := 1.0
				if bySize {
					size = float64(len(key) + len(value))
				}
				if seen += size; matches(key, value) {
					matched += size
				}
				return nil
			})
		}
		if err != nil && !errors.Is(err, errEnough) {
			return 0, err
		}
	}
	return matched / max(seen, 1), nil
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
