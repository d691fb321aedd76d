package query

import (
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/store/ledger"
)

// The claims of one finding lie all over the log, so each may be a read of the disk. A disk does many of those in the time of one.
const (
	// All of a node's readers together have so many helpers.
	mostHelpers = 32
	readerShare = 16
	// A read that has seen fewer waits for the disk is quick enough by itself.
	leastWaits = 64
	// Work that waits for no disk takes cores from ingest, so it has one goroutine for so many claims, up to a limit.
	claimsForACore, mostCores = 1024, 8
)

// worker is one of the goroutines of a read. The last claim of its log is good only until its next.
type worker struct {
	*View
	log ledger.Reader
}

// sideBySide calls read for [0, n), a share at a time, with as many helpers as that is worth. It stops at an error, but does not give up with its caller.
func (v *View) sideBySide(n, share int, read func(w worker, from, to int) error) error {
	var next atomic.Int64
	work := func(own *View, goOn func() bool) (err error) {
		for w := (worker{own, own.ReusingReader()}); err == nil && goOn(); {
			to := int(next.Add(int64(share)))
			if to-share >= n {
				return nil
			}
			err = read(w, to-share, min(to, n))
		}
		return err
	}
	var helpers errgroup.Group
	started := 0
	err := work(v, func() bool {
		wanted := min(n/claimsForACore, mostCores)
		if v.Source.DiskWaits()-v.waits >= leastWaits {
			wanted = min((n-int(next.Load()))/share, mostHelpers)
		}
		for ; started+1 < wanted && v.diskIsFree() && v.helpers.TryAcquire(1); started++ {
			own := v.fork()
			helpers.Go(func() error {
				defer own.helpers.Release(1)
				return work(own, own.diskIsFree)
			})
		}
		return true
	})
	next.Store(int64(n))
	return errors.Join(err, helpers.Wait())
}

// fork returns a view of the same snapshot, for another goroutine.
func (v *View) fork() *View {
	return &View{Reader: v.State.Reader(), Queries: v.Queries, Ctx: v.Ctx, Index: v.Index, Tally: v.Tally, SignerTable: v.SignerTable, Stale: v.Stale, waits: v.waits}
}

// diskIsFree is false while ingest is reading the disk, on which it has first call.
func (v *View) diskIsFree() bool {
	_, wait := v.Source.DiskWait()
	return wait == 0
}

// prefetch has the system cache what a reader is about to go over one by one: whatever touch reads for each of some seqs.
// It first tries a few, and leaves it at that unless they wait for the disk. Errors are left for the reader.
func (v *View) prefetch(seqs []uint64, touch func(w worker, seq uint64)) {
	const tried = 3
	if len(seqs) < 2*readerShare || !v.diskIsFree() {
		return
	}
	waits := v.Source.DiskWaits()
	for i := range tried {
		touch(worker{v, v.Reader}, seqs[i*len(seqs)/tried])
	}
	if v.Source.DiskWaits() == waits {
		return
	}
	_ = v.sideBySide(len(seqs), readerShare, func(w worker, from, to int) error {
		for _, seq := range seqs[from:to] {
			touch(w, seq)
		}
		return nil
	})
}

// touchRoots reads a derivation and its root or, if it has several, its first few parents.
func (w worker) touchRoots(seq uint64) {
	const mostParents = 4
	r, err := w.Index.Row(seq)
	if err != nil {
		return
	}
	root, only := r.Anchor.OnlyRoot()
	beneath := []uint64{root}
	if !only {
		beneath, _ = w.Index.Parents(nil, seq)
	} else if r.Concludes() {
		_, _ = w.Index.StepOf(&r)
	}
	for _, seq := range beneath[:min(len(beneath), mostParents)] {
		if below, err := w.Index.Row(seq); err == nil && r.Concludes() && below.States() {
			_, _ = w.Index.StepOf(&below)
		}
	}
}

// touchClaim reads a statement's step and its block.
func (w worker) touchClaim(seq uint64) {
	_, _ = w.Index.Step(seq)
	_, _ = w.log.Record(seq)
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
	v.prefetch(seqs, worker.touchRoots)
}
