package store

import (
	"errors"
	"path/filepath"
	"slices"
	"sync"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
)

// A pending claim's second copy stays in its holder's pool, if that is away while the claim is accepted and expires. So the
// claim's own store lists those that it has accepted after a wait, and a holder asks it.
//
// The list is whole ids, one after another. It is never flushed and its errors are passed over, since an id that is missing
// or damaged only leaves a copy where it is.

const (
	waitedName, waitedBeforeName = "waited", "waited.old"
	// mostWaited is how many ids the first of those files has before it replaces the second.
	mostWaited = 1 << 16
)

type waited struct {
	wanted chan struct{}

	mu        sync.Mutex
	unwritten []byte
}

// add lists a claim that was published here or adopted, and is leaving the pool for the log.
func (w *waited) add(id *claim.ID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.unwritten) < mostWaited*claim.IDSize {
		w.unwritten = append(w.unwritten, id[:]...)
	}
	signal(w.wanted)
}

func (s *Store) waitedPaths() (latest, before string) {
	return filepath.Join(s.options.Dir, waitedName), filepath.Join(s.options.Dir, waitedBeforeName)
}

// forgetWaited empties the list of a store that has lost claims, which must not pass for expired.
func (s *Store) forgetWaited() {
	if latest, before := s.waitedPaths(); s.Lost() {
		_, _ = s.options.FS.Remove(latest), s.options.FS.Remove(before)
	}
}

func (s *Store) writeWaited() {
	s.waited.mu.Lock()
	ids := s.waited.unwritten
	s.waited.unwritten = nil
	s.waited.mu.Unlock()
	latest, before := s.waitedPaths()
	file, err := s.options.FS.OpenFile(latest, true)
	if err != nil {
		return
	}
	size, err := file.Size()
	if err == nil {
		_, err = file.WriteAt(ids, size-size%claim.IDSize)
	}
	if errors.Join(err, file.Close()) == nil && size >= mostWaited*claim.IDSize {
		_ = s.options.FS.Rename(latest, before)
	}
}

// Outlived returns those of some claims that waited here, were accepted, and have since expired. In any doubt it leaves one out.
func (s *Store) Outlived(ids []claim.ID) (expired []claim.ID) {
	held, err := s.Held(ids)
	if err != nil || s.Lost() {
		return nil
	}
	gone := map[claim.ID]bool{}
	for i, id := range ids {
		if held[i] == 0 && s.mayHaveExpired(id.Clock()) {
			gone[id] = true
		}
	}
	if len(gone) == 0 {
		return nil
	}
	latest, before := s.waitedPaths()
	for _, path := range []string{latest, before} {
		listed, _ := disk.ReadFile(s.options.FS, path)
		for ; len(listed) >= claim.IDSize; listed = listed[claim.IDSize:] {
			if id := claim.ID(listed); gone[id] {
				expired, gone[id] = append(expired, id), false
			}
		}
	}
	return expired
}

// DiscardCopies takes out of the pool the cached copies of claims that their own node has Outlived. One stays if it has yet to
// lapse here, or a claim that has not waits for it.
func (s *Store) DiscardCopies(ids []claim.ID) {
	s.custody.Lock()
	defer s.custody.Unlock()
	ids = slices.DeleteFunc(slices.Clone(ids), func(id claim.ID) bool {
		cached, _ := s.hasCachedCopy(&id) // the store's health has the error
		return !cached
	})
	s.writer.betweenTurns(func(w *writer) {
		stale := map[claim.ID]bool{}
		for _, id := range ids {
			if s.mayHaveExpired(max(id.Clock(), s.pool.LatestWaiter(&id))) {
				stale[id] = true
			}
		}
		if len(stale) > 0 {
			s.pool.Discard(stale)
			w.shed.Store(true)
		}
	})
	s.afterWrite()
}

// mayHaveExpired is hasLapsed under this policy or any earlier one.
func (s *Store) mayHaveExpired(clock uint64) bool {
	return s.hasLapsed(clock) || clock < s.manifest.Record().Abandoned
}

func (s *Store) hasLapsed(clock uint64) bool {
	lapsed := s.stranded.lapsed.Load()
	return lapsed != nil && (*lapsed)(clock)
}
