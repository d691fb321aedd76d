package store

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/test/lengthy"
)

func openAndReclaim(t *testing.T, o Options) *Store { return keepReclaiming(t, idle(open(t, o))) }

// keepReclaiming tries for as long as the store would in a minute.
func keepReclaiming(t *testing.T, s *Store) *Store {
	try := s.reclaiming(t.Context())
	for range 60 {
		if !errors.Is(try(), ErrFull) {
			break
		}
	}
	return s
}

func TestAnIndexWithNoRoomToShrinkIsRebuiltIfThatHelps(t *testing.T) {
	for dropped, helps := range map[int]bool{2700: true, 600: false} {
		t.Run(fmt.Sprint(dropped), func(t *testing.T) {
			w, fs, noise := newWorld(t, 1, 5), disktest.New(), rand.NewChaCha8([32]byte{})
			o := Options{FS: fs, Dir: "data", Signers: w}
			s, subject := idle(open(t, o)), make([]byte, 400)
			for range 3000 {
				_, _ = noise.Read(subject) // it never fails
				w.observe(0, hex.EncodeToString(subject))
			}
			ingest(t, s, w.claims...)
			must(t, errors.Join(drop(s, w.claims[:dropped]), compactHost{s}.ReclaimLog(t.Context())))
			s.DiskFilled(syscall.ENOSPC)
			must(t, s.Close())
			fs.SetCapacity(fs.Used() + 100<<10)

			s = openAndReclaim(t, o)
			w.equal("whether it gave its index up", errors.Is(s.Err(), errBloated), helps)
			must(t, s.Close())
			s = openAndReclaim(t, o)
			w.equal("its failure, whether it can write, and its claims", []any{s.Err(), s.Writable() == nil, s.Stats().Claims}, []any{nil, helps, uint64(3000 - dropped)})
		})
	}
}

func TestAnIndexWhoseCommitFindsNoRoomIsRebuiltOnceMostOfItIsDead(t *testing.T) {
	lengthy.Test(t)
	const claims = 30_000
	for dropped, rebuilt := range map[int]bool{claims - 100: true, claims / 4: false} {
		t.Run(fmt.Sprint(dropped), func(t *testing.T) {
			w, fs := newWorld(t, 1, 5), disktest.New()
			o := Options{FS: fs, Dir: "data", Signers: w, checkpointBytes: 1 << 30}
			s := idle(open(t, o))
			for i := range claims {
				w.observe(0, fmt.Sprint(i))
			}
			ingest(t, s, w.claims...)
			fs.SetCapacity(fs.Used() + 1<<20)
			s.DiskFilled(syscall.ENOSPC)
			w.equal("whether the commit found no room", errors.Is(drop(s, w.claims[:dropped]), ErrFull), true)
			must(t, errors.Join(s.checkpoints.logDrop(), s.log.Reclaim(t.Context(), s.isSound)))
			fs.SetCapacity(fs.Used() + probeBytes + 300<<10) // as if the log had been packed, and so had freed little

			keepReclaiming(t, s)
			w.equal("whether it gave its index up", errors.Is(s.Err(), errBloated), rebuilt)
			must(t, s.Close())
			s = openAndReclaim(t, o)
			w.equal("its failure, whether it can write, and its claims", []any{s.Err(), s.Writable() == nil, s.Stats().Claims}, []any{nil, rebuilt, uint64(claims - dropped)})
		})
	}
}
