package backup

import (
	"context"
	"errors"
	"io/fs"
	"runtime"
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
	// Replaced counts the other damaged files, whose claims the newest snapshot has elsewhere.
	Replaced int `json:"replaced,omitzero"`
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
		err = s.eachFile(ctx, func(file string) error {
			check(file, len(s.files))
			return nil
		})
		for file := range f.damaged {
			if isKind(file, packs) && !s.needed[file] && !s.blind {
				checked.Replaced++
			} else {
				checked.Damaged++
			}
		}
		return err
	})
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

// mendCopies writes again each damaged file that has a sound twin.
func (f *Folder) mendCopies(ctx context.Context) error {
	for _, kind := range []string{dictionaries, records, pools, trees, snapshots} {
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
