package backup

import (
	"context"
	"errors"
	"io/fs"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// Snapshot describes what one run saved.
type Snapshot struct {
	Number int       `json:"snapshot"`
	Time   time.Time `json:"time"`
	Node   string    `json:"node"`
	Claims uint64    `json:"claims"`
	// Lacking is how many of the Claims are from earlier runs, and the node should have held.
	Lacking uint64 `json:"lacking"`
}

func describe(file string, s *snapshot) Snapshot {
	return Snapshot{Number: numberOf(file), Time: time.UnixMicro(s.Time).UTC(), Node: s.Node, Claims: s.Root.Claims, Lacking: s.Root.Lacking}
}

// withSnapshots calls fn with their files, oldest first, under the lock.
func (f *Folder) withSnapshots(ctx context.Context, alone bool, fn func(files []string) error) error {
	unlock, err := f.lock(ctx, alone)
	if err != nil {
		return err
	}
	defer unlock()
	files, err := f.list(snapshots)
	if err != nil {
		return err
	}
	return fn(files)
}

// List returns the snapshots that can be read, oldest first.
func (f *Folder) List(ctx context.Context) ([]Snapshot, error) {
	list := []Snapshot{}
	err := f.withSnapshots(ctx, false, func(files []string) error {
		for _, file := range files {
			if s, err := f.snapshot(file); err == nil {
				list = append(list, describe(file, &s))
			}
		}
		return nil
	})
	return list, err
}

// Checked counts what Check has read.
type Checked struct {
	Snapshots int   `json:"snapshots"`
	Files     int64 `json:"files"`
	Bytes     int64 `json:"bytes"`
	Damaged   int   `json:"damaged"`
}

var errNoSnapshot = errors.New("it has no snapshot, so no run has finished")

// Check reads every file that a snapshot needs, and each copy, against its hash.
func (f *Folder) Check(ctx context.Context, progress Progress) (checked Checked, err error) {
	var counting sync.Mutex
	check := func(file string, all int) {
		for i, place := range placesOf(file) {
			content, err := f.readOne(place)
			// A run or a forget may have been killed between a snapshot and its copy.
			if excused := i > 0 && isKind(file, snapshots) && errors.Is(err, fs.ErrNotExist); err != nil && !excused {
				_ = f.noteDamage(place, err)
			}
			counting.Lock()
			checked.Files, checked.Bytes = checked.Files+int64(1-i), checked.Bytes+int64(len(content))
			progress(checked.Files, int64(all))
			counting.Unlock()
		}
	}
	err = f.withSnapshots(ctx, false, func(files []string) error {
		s, err := f.survey(ctx, files)
		if err != nil {
			return err
		} else if len(files) == 0 {
			return errNoSnapshot
		}
		checked.Snapshots = len(files)
		return s.eachFile(ctx, func(file string) error {
			check(file, len(s.files))
			return nil
		})
	})
	checked.Damaged = len(f.damaged)
	return checked, err
}

// eachFile calls fn with the survey's files, several at once, until it fails.
func (s *survey) eachFile(ctx context.Context, fn func(file string) error) error {
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(min(runtime.GOMAXPROCS(0), mostWorkers))
	for file := range s.files {
		readers.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return fn(file)
		})
	}
	return readers.Wait()
}

// soundNewest reads all of the newest snapshot, if there is one, and returns its file. Runs go on meanwhile.
func (f *Folder) soundNewest(ctx context.Context) (newest string, err error) {
	err = f.withSnapshots(ctx, false, func(files []string) error {
		if len(files) == 0 {
			return nil
		}
		newest = files[len(files)-1]
		s, err := f.survey(ctx, []string{newest})
		if err != nil {
			return err
		}
		return s.eachFile(ctx, func(file string) error {
			if _, err := f.read(file); err != nil {
				return errors.New("nothing was deleted, since the newest snapshot is damaged and an older one may have its claims; run --repair first")
			}
			return nil
		})
	})
	return newest, err
}

// mendCopies writes again each damaged file that has a sound twin.
func (f *Folder) mendCopies(ctx context.Context) error {
	for _, kind := range []string{dictionaries, records, trees, snapshots} {
		files, err := f.list(kind)
		for i := 0; i < len(files) && err == nil; i++ {
			if content, damage := f.read(files[i]); damage == nil {
				err = errors.Join(f.put(files[i], content), ctx.Err())
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Forgotten counts what Forget has deleted, and the snapshots that it has kept.
type Forgotten struct {
	Snapshots int   `json:"forgotten"`
	Kept      int   `json:"kept"`
	Bytes     int64 `json:"bytes"`
}

// Forget deletes old snapshots, and then every file that no other needs. It keeps the last one from before a time
// whose node lacked nothing, and all that follow. So the lab can still be restored as it was at that time.
// It always keeps one that it has just read whole.
func (f *Folder) Forget(ctx context.Context, before time.Time) (forgotten Forgotten, err error) {
	sound, err := f.soundNewest(ctx)
	if err != nil {
		return forgotten, err
	}
	remove := func(files []string) error {
		for _, file := range files {
			freed, err := f.remove(file)
			forgotten.Bytes += freed
			if err = errors.Join(err, ctx.Err()); err != nil {
				return err
			}
		}
		return f.sync()
	}
	err = f.withSnapshots(ctx, true, func(files []string) error {
		first := f.firstToKeep(files[:slices.Index(files, sound)+1], before)
		kept, err := f.survey(ctx, files[first:])
		if err != nil {
			return err
		} else if kept.blind {
			return errors.New("nothing was deleted, since a snapshot that would stay is damaged, and any file may be part of it")
		}
		forgotten.Snapshots, forgotten.Kept = first, len(files)-first
		if err := remove(files[:first]); err != nil {
			return err
		}
		for _, kind := range []string{unfinished, packs, trees, dictionaries, records} {
			all, err := f.list(kind)
			if err = errors.Join(err, remove(slices.DeleteFunc(all, func(file string) bool { return kept.files[file] }))); err != nil {
				return err
			}
		}
		return nil
	})
	return forgotten, err
}

func (f *Folder) firstToKeep(files []string, before time.Time) (first int) {
	var newest int64 // a slow run may end after a later one
	for i, file := range files {
		s, err := f.snapshot(file)
		if s.Time >= before.UnixMicro() {
			break
		} else if err == nil && s.Root.Lacking == 0 && s.Time >= newest {
			first = i
		}
		newest = max(newest, s.Time)
	}
	return first
}
