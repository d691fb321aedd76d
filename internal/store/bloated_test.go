package store

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
)

// openAndReclaim tries for as long as the store would in a minute.
func openAndReclaim(t *testing.T, o Options) *Store {
	s := idle(open(t, o))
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
