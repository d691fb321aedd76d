package index

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/pause"
)

const (
	// mergeGain is how many times longer than its longest input a merge's
	// inputs must be together. So four like runs become one, and an entry is
	// rewritten about once each time that its table grows fourfold.
	mergeGain = 3.5
	// Runs of rising keys hardly overlap, so a read visits one however many there are. Large ones wait for this gain.
	risingGain = 12
	// maxMergeRuns bounds a merge's buffers.
	maxMergeRuns = 32
	// A merge is at most this fraction of the index, which bounds the spare disk
	// that it needs, except that any small merge is allowed.
	maxMergeShare = 10
)

// lane is a size class of merges. Each has at most one goroutine, so that a long
// merge does not let small runs pile up.
type lane int

const (
	smallLane lane = iota
	largeLane
	lanes
)

// merge is a plan to replace adjacent runs of a table by one.
type merge struct {
	table int
	runs  []*run
	// A Sieve's merge leaves out what is dead, which takes about deadBytes.
	sift      Sifter
	deadBytes int64
	// keepFree is room that it may not take. A merge's inputs can stay on the disk, in files that other runs share.
	keepFree int64
}

// startMerges starts the lanes that have work. Commits and merges call it; an
// idle index has no goroutine and no timer.
func (db *DB) startMerges() {
	for l := range lanes {
		db.mu.Lock()
		if !db.busy[l] {
			if m := db.plan(l); m != nil {
				db.busy[l] = true
				db.merging.Add(1)
				db.merges.Go(func() { db.runLane(l, m); db.merging.Add(-1) })
			}
		}
		db.mu.Unlock()
	}
}

// AwaitMerges returns once no merge is running in the background. Only a commit then starts one.
func (db *DB) AwaitMerges(ctx context.Context) error {
	for db.merging.Load() > 0 {
		if err := pause.For(ctx, time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// runLane merges until the lane has no work or a merge fails. Small merges come
// in bursts, one for each table, and share one manifest. A full disk only
// postpones the work until the next commit.
func (db *DB) runLane(l lane, m *merge) {
	var err error
	for m != nil && err == nil {
		m.keepFree = db.KeepFree()
		err = db.merge(db.open, m)
		m = nil
		if err == nil && l == smallLane {
			db.mu.Lock()
			m = db.plan(l)
			db.mu.Unlock()
		}
	}
	publishErr := db.writeManifest()
	db.mu.Lock()
	db.busy[l] = false
	db.mergeErr = errors.Join(db.mergeErr, ignoreFull(err), ignoreFull(publishErr))
	db.mu.Unlock()
	if err == nil && publishErr == nil {
		db.startMerges()
	}
}

func ignoreFull(err error) error {
	if disk.IsFull(err) {
		return nil
	}
	return err
}

// plan reserves the runs of the lane's smallest merge, or returns nil if it has
// none. It needs db.mu.
func (db *DB) plan(l lane) *merge {
	if db.open.Err() != nil {
		return nil
	}
	above, upTo := int64(0), db.geometry.largeMerge
	if l == largeLane {
		above, upTo = upTo, db.diskBytes()/maxMergeShare
	}
	var best *merge
	for i, t := range db.version().tables {
		runs := chooseRuns(t.runs, db.geometry.smallRun, above, upTo)
		if runs != nil && (best == nil || totalSize(runs) < totalSize(best.runs)) {
			best = &merge{table: i, runs: runs}
		}
	}
	if best == nil && l == smallLane {
		if plans := db.leftBehind(); len(plans) > 0 {
			best = plans[0]
		}
	}
	if best != nil {
		best.reserve(true)
	}
	return best
}

// leftBehind returns plans that move free runs out of files in which much is dead. The runs
// of one commit share a file, and some may outlast the rest by far. It needs db.mu.
func (db *DB) leftBehind() (plans []*merge) {
	used := map[*file]int64{}
	for _, t := range db.version().tables {
		for _, r := range t.runs {
			used[r.file] += r.Size
		}
	}
	for table, t := range db.version().tables {
		var last *merge
		for i, r := range t.runs {
			if r.merging || used[r.file] >= r.file.size()*2/3 {
				last = nil
			} else if last != nil && len(last.runs) < maxMergeRuns {
				last.runs = last.runs[:len(last.runs)+1]
			} else {
				last = &merge{table: table, runs: t.runs[i : i+1]}
				plans = append(plans, last)
			}
		}
	}
	return plans
}

func (m *merge) reserve(merging bool) {
	for _, r := range m.runs {
		r.merging = merging
	}
}

func totalSize(runs []*run) (size int64) {
	for _, r := range runs {
		size += r.Size
	}
	return size
}

// chooseRuns returns the longest range of free runs that is worth merging and
// whose size is in (above, upTo], or nil. Of equals it takes the oldest, so that
// runs stay in order of size.
func chooseRuns(runs []*run, smallRun, above, upTo int64) (best []*run) {
	for first := range runs {
		var size, weight, longest int64
		for i, r := range runs[first:min(len(runs), first+maxMergeRuns)] {
			if size += r.Size; r.merging || size > upTo {
				break
			}
			weight, longest = weight+max(r.Size, smallRun), max(longest, r.Size, smallRun)
			gain := float64(weight) / float64(longest)
			if size > above && gain >= mergeGain && i+1 >= len(best) && (above == 0 || gain >= risingGain || overlap(runs[first:first+i+1])) {
				best = runs[first : first+i+1]
			}
		}
	}
	return best
}

// overlap reports whether a key would on average lie within more than one and a half of some runs.
func overlap(runs []*run) bool {
	first, last, spans := runs[0].firstHead, runs[0].lastHead, 0.0
	for _, r := range runs {
		first, last, spans = min(first, r.firstHead), max(last, r.lastHead), spans+float64(r.lastHead-r.firstHead)
	}
	return spans >= 1.5*float64(last-first)
}

// merge carries out a plan in memory and on disk, but writes no manifest. The
// inputs' files stay open because the versions hold them until it ends.
func (db *DB) merge(ctx context.Context, m *merge) error {
	merged, err := db.writeMerged(ctx, m)
	db.mu.Lock()
	defer db.mu.Unlock()
	m.reserve(false)
	if err != nil {
		return err
	}
	v := db.edit()
	t := &v.tables[m.table]
	first := slices.Index(t.runs, m.runs[0])
	t.runs = slices.Delete(slices.Clone(t.runs), first, first+len(m.runs))
	if merged != nil {
		db.files[merged.File], t.runs = merged.file, slices.Insert(t.runs, first, merged)
	}
	db.replace(v, db.current.Load())
	return nil
}

func (db *DB) writeMerged(ctx context.Context, m *merge) (*run, error) {
	// Leave the log at least as much room as the merge takes.
	free, err := db.fs.Free(db.dir)
	if err != nil {
		return nil, err
	}
	if size := totalSize(m.runs) - m.deadBytes; free < uint64(size+max(size, m.keepFree)) {
		return nil, syscall.ENOSPC
	}
	cursors := make([]cursor, len(m.runs))
	for i, r := range m.runs {
		cursors[i] = r.seek(db.cache, nil)
	}
	sources := make([]source, len(db.specs))
	db.mu.Lock()
	all := db.version().tables[m.table].runs
	db.mu.Unlock()
	sources[m.table] = source{cursors, all[slices.Index(all, m.runs[0])+len(m.runs):]}
	g := db.geometry
	if totalSize(m.runs) <= g.largeMerge/8 {
		g = g.young()
	}
	runs, err := db.writeRuns(ctx, sources, m.sift, g)
	if err != nil {
		return nil, err
	}
	return runs[m.table], nil
}
