//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store"
)

// reads times a start, reads of single claims and an export: first with no file cached, and then with all.
func (b *bench) reads() (err error) {
	ids := make([]claim.ID, 4000)
	for i := range ids {
		_, ids[i], _ = claim.DecodeInPlace(b.blocks[rand.IntN(len(b.blocks))].Payload)
	}
	for _, cache := range []string{"cold", "warm"} {
		var s *store.Store
		timed := func(n int, work func() error) float64 {
			began := time.Now()
			if err == nil {
				err = work()
			}
			return 1e6 * time.Since(began).Seconds() / float64(n)
		}
		if cache == "cold" {
			err = forget()
		}
		start := timed(1000, func() (err error) { s, err = b.open(); return err })
		one := timed(len(ids), func() (err error) {
			for i := 0; i < len(ids) && err == nil; i++ {
				_, _, err = s.AnyBlocks(ids[i:i+1], 1)
			}
			return err
		})
		all := timed(len(b.blocks), func() error { return s.Export(context.Background(), func(claim.ID, claim.Block) error { return nil }) })
		if err != nil {
			return err
		}
		fmt.Printf("%s: a start %.1f ms, a claim by id %.1f µs, an export %.2f µs a claim\n", cache, start, one, all)
		err = s.Close()
	}
	return err
}

func forget() error {
	paths, err := filepath.Glob(filepath.Join(*dir, "*", "*"))
	for _, path := range paths {
		if f, unopened := os.Open(path); unopened == nil {
			err = errors.Join(err, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close())
		}
	}
	return err
}
