package query

import (
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/internal/store/ledger"
)

// The claims of one finding lie all over the log, so each may be a read of the disk. A disk does many of those in the time of one.
const mostReaders, readerShare = 32, 16

// sideBySide calls read for [0, n), a share at a time, from as many goroutines as that is worth. Each has a
// reader of its own, whose last claim is good until its next. It stops at an error, but does not give up with its caller.
func (v *View) sideBySide(n int, read func(log ledger.Reader, from, to int) error) error {
	var next atomic.Int64
	work := func() (err error) {
		log := v.ReusingReader()
		for err == nil {
			to := int(next.Add(readerShare))
			if to-readerShare >= n {
				return nil
			}
			err = read(log, to-readerShare, min(to, n))
		}
		next.Store(int64(n))
		return err
	}
	var others errgroup.Group
	for range min(n/readerShare, mostReaders) - 1 {
		others.Go(work)
	}
	return errors.Join(work(), others.Wait())
}
