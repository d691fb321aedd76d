package store

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// turns limits how many pieces of work run at once. It holds a token for each.
type turns chan struct{}

func newTurns(n int) turns { return make(turns, n) }

// sharedCores returns how many cores large batches may be checked and surveyed on.
// Accepting is serial and sets the pace, so where there are many it is left its own.
func sharedCores() int {
	cores := runtime.GOMAXPROCS(0)
	if cores > 4 {
		return cores - 1
	}
	return cores
}

// sideBySide cuts a list into so many pieces at most, and gives each to work in its turn.
func sideBySide[T any](list []T, pieces int, t turns, work func(piece []T) error) error {
	var group errgroup.Group
	for piece := range slices.Chunk(list, max(len(list)-1, 0)/pieces+1) {
		t <- struct{}{}
		group.Go(func() error {
			defer func() { <-t }()
			return work(piece)
		})
	}
	return group.Wait()
}
