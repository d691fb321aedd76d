package store

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"math"
	"path/filepath"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
)

// purgedName is the file with the latest clock of any claim that was purged here. A later one that is gone was lost.
const purgedName = "purged"

// purgedUntil returns that clock. If the file cannot be read, any claim may have been purged.
func (s *Store) purgedUntil() (clock uint64, known bool) {
	content, err := disk.ReadFile(s.options.FS, filepath.Join(s.options.Dir, purgedName))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, true
	} else if err != nil || len(content) != 8 {
		return math.MaxUint64, false
	}
	return binary.BigEndian.Uint64(content), true
}

// notePurged follows a purge, which has made room for it.
func (s *Store) notePurged(clock uint64) {
	s.custody.Lock()
	defer s.custody.Unlock()
	if before, known := s.purgedUntil(); known && clock <= before {
		return
	}
	if err := disk.WriteAtomic(s.options.FS, filepath.Join(s.options.Dir, purgedName), binary.BigEndian.AppendUint64(nil, clock)); err != nil {
		s.options.Log.Warn("cannot write down the purge, so after a restart peers may bring their copies back", "cause", err)
	}
}

// Unexplained returns those of some claims that the store does not hold, though they can neither have been purged nor have expired.
// One that knows of its loss returns none, since it fetches its claims back.
func (s *Store) Unexplained(ids []claim.ID) (lacked []claim.ID) {
	held, err := s.Held(ids)
	if err != nil || s.Lost() {
		return nil
	}
	purged, _ := s.purgedUntil()
	for i, id := range ids {
		if held[i] == 0 && id.Clock() > purged && !s.hasLapsed(id.Clock()) {
			lacked = append(lacked, id)
		}
	}
	return lacked
}
