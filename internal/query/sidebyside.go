package query

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/internal/counting"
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

// prefetch has the system cache what a reader is about to go over one by one: whatever touch reads for each of some claims.
// It first tries a few, and leaves it at that if they come as quickly as from memory. Errors are left for the reader.
func (v *View) prefetch(seqs []uint64, touch func(log ledger.Reader, seq uint64)) {
	const tried, slowRead = 4, 40 * time.Microsecond
	if len(seqs) < 2*readerShare {
		return
	}
	began := time.Now()
	for i := range tried {
		touch(v.Reader, seqs[i*len(seqs)/tried])
	}
	if time.Since(began) < tried*slowRead {
		return
	}
	_ = v.sideBySide(len(seqs), func(log ledger.Reader, from, to int) error {
		for _, seq := range seqs[from:to] {
			touch(log, seq)
		}
		return nil
	})
}

// touchRoots reads a derivation and its root or, if it has several, its first few parents.
func (v *View) touchRoots(_ ledger.Reader, seq uint64) {
	const mostParents = 4
	r, err := v.Index.Row(seq)
	if err != nil {
		return
	}
	root, only := r.Anchor.OnlyRoot()
	beneath := []uint64{root}
	if !only {
		beneath, _ = v.Index.Parents(nil, seq)
	} else if r.Concludes() {
		_, _ = v.Index.StepOf(&r)
	}
	for _, seq := range beneath[:min(len(beneath), mostParents)] {
		if below, err := v.Index.Row(seq); err == nil && r.Concludes() && below.States() {
			_, _ = v.Index.StepOf(&below)
		}
	}
}

// touchClaim reads a statement's step and its block.
func (v *View) touchClaim(log ledger.Reader, seq uint64) {
	_, _ = v.Index.Step(seq)
	_, _ = log.Record(seq)
}

// prefetchConclusions is for some claims that are about to be evaluated.
func (v *View) prefetchConclusions(claims []counting.Claim) {
	if len(claims) < 2*readerShare {
		return
	}
	var seqs []uint64
	for i := range claims {
		if claims[i].Trace != 0 {
			seqs = append(seqs, claims[i].Seq)
		}
	}
	v.prefetch(seqs, v.touchRoots)
}
