//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/retention"
	"tallowreach.example/echomem/internal/store"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

var (
	keep      = flag.Float64("keep", 0, "millions of claims to retain; the rest are collected, and no longer cited")
	steps     = flag.Int("steps", 42, "with -keep, the steps in the time that a claim is kept")
	keepCount = flag.Int("keep-count", 2, "with -keep, the count from which a finding stays")
	total     = flag.Float64("total", 0, "with -keep, millions of claims to retain in all")
	copyDir   = flag.String("copy", "", "with -keep, compare the disk at the end with a new store of the same claims, made in this folder")
)

func kept() int { return int(*keep * 1e6) }

// While a collection runs, claims come at the lab's peak rate, so many at a time.
const peakBatch = 32

// keepReport is what collecting cost.
type keepReport struct {
	Collections int
	// CPU is all that the process used while they ran.
	CPU, Longest time.Duration
	// The longest that a batch took meanwhile to be accepted, to be flushed, and to be in the digest.
	WorstIngest, WorstFlush, WorstDigest time.Duration
	// MostPerKept is the greatest ratio of the disk during a collection to the claims that it kept of those it began with.
	MostPerKept           float64
	MostDisk, MostPrivate int64
}

// keeper looks at the horizon at each step of the workload's own time.
type keeper struct {
	store     *store.Store
	collector *retention.Collector
	policy    identity.Policy
	due       uint64       // the time of the next step
	ended     chan error   // nil unless a collection is running
	disk      atomic.Int64 // the most since the last collection began
	keepReport
}

func newKeeper(s *store.Store) *keeper {
	step := max(time.Second, (time.Duration(kept()) * traffic.ClaimGap / time.Duration(*steps)).Round(time.Second))
	policy := identity.Policy{Retention: identity.Retention{Claims: uint64(kept()), Step: step, KeepCount: uint32(*keepCount)}, Issued: 1}
	policy.Bound = identity.Bound{Total: uint64(*total * 1e6)}.Normal()
	return &keeper{store: s, collector: retention.NewCollector(s, query.New(s), func() identity.Policy { return policy }, slog.New(slog.DiscardHandler)), policy: policy}
}

// pace takes as many of some blocks as come while a collection runs, and returns the rest. It starts one if that is due.
func (k *keeper) pace(blocks []claim.Block) (rest []claim.Block, err error) {
	if now := traffic.ArchiveTime(int(k.store.Head())); kept() > 0 && k.ended == nil && now >= k.due {
		err = k.start(now)
	}
	for k.ended != nil && len(blocks) > 0 && err == nil {
		select {
		case err = <-k.ended:
			k.ended = nil
		case <-time.After(peakBatch * traffic.ClaimGap):
			n := min(peakBatch, len(blocks))
			err, blocks = errors.Join(k.timeBatch(blocks[:n]), k.notePeaks()), blocks[n:]
		}
	}
	return blocks, err
}

func (k *keeper) timeBatch(blocks []claim.Block) error {
	timed := func(worst *time.Duration, step func() error) error {
		defer func(began time.Time) { *worst = max(*worst, time.Since(began)) }(time.Now())
		return step()
	}
	digest := func(tree *reconcile.Tree) error { _, _, err := tree.Digest(0); return err }
	return errors.Join(
		timed(&k.WorstIngest, func() error { return ingest(k.store, blocks) }),
		timed(&k.WorstFlush, k.store.Sync),
		timed(&k.WorstDigest, func() error { return k.store.WithRanges(digest) }),
	)
}

func (k *keeper) notePeaks() error {
	stats := k.store.Stats()
	private, err := privateMemory()
	k.disk.Store(max(k.disk.Load(), stats.LogBytes+stats.IndexBytes))
	k.MostDisk, k.MostPrivate = max(k.MostDisk, stats.LogBytes+stats.IndexBytes), max(k.MostPrivate, private)
	return err
}

func (k *keeper) start(now uint64) error {
	step := uint64(k.policy.Step.Microseconds())
	k.due = now + step
	last := k.collector.Cut()
	cut, err := k.collector.Do(context.Background(), retention.Task{Verb: retention.Look, Cut: last, Policy: k.policy, Clock: now}, retention.Needed{})
	if err != nil || cut == last {
		return err
	}
	k.disk.Store(0)
	if err := k.notePeaks(); err != nil {
		return err
	}
	if err := k.store.WithRanges(func(*reconcile.Tree) error { return nil }); err != nil { // what came at full speed is not the collection's
		return err
	}
	k.ended = make(chan error, 1)
	head := k.store.Head()
	go pprof.Do(context.Background(), pprof.Labels("work", "collecting"), func(ctx context.Context) {
		began, cpu := time.Now(), cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)
		err := k.collector.Collect(ctx, k.policy, cut)
		k.Collections++
		k.MostPerKept = max(k.MostPerKept, float64(k.disk.Load())/float64(k.store.Stats().Claims+head-k.store.Head()))
		k.CPU, k.Longest = k.CPU+cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)-cpu, max(k.Longest, time.Since(began))
		k.ended <- err
	})
	return nil
}

func (k *keeper) finish() (_ keepReport, err error) {
	for k.ended != nil && err == nil {
		select {
		case err = <-k.ended:
			k.ended = nil
		case <-time.After(peakBatch * traffic.ClaimGap):
			err = k.notePeaks()
		}
	}
	return k.keepReport, err
}

func (r keepReport) print(added float64) {
	if r.Collections > 0 {
		fmt.Printf("  %d collections took %.2f µs of that CPU, and at most %.1f s; meanwhile a batch took at most %d ms, its flush %d and a digest %d; the disk peaked at %d MB, and at %.0f bytes for each claim kept\n",
			r.Collections, 1e6*r.CPU.Seconds()/added, r.Longest.Seconds(), r.WorstIngest.Milliseconds(), r.WorstFlush.Milliseconds(), r.WorstDigest.Milliseconds(), r.MostDisk/1e6, r.MostPerKept)
	}
}

// probeKept restarts the killed store. Each sampled claim must have its count, unless it is old and gone.
func probeKept(l *lab, a *author, last bool) (err error) {
	s, err := l.openStore(disk.OS)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	queries, n, held := query.New(s), a.ledger.claims(), 0
	for range *samples {
		sample := rand.IntN(n)
		got, err := queries.Claim(*a.ledger.id(sample))
		if errors.Is(err, query.ErrNotFound) && sample < n-kept() {
			continue
		}
		if want := a.Count(sample); err != nil || got.Count != want {
			return fmt.Errorf("claim %d counts %d, not %d (error: %v)", sample, got.Count, want, err)
		}
		held++
	}
	fmt.Printf("  %d of %d sampled claims are held, with the counts of a plain walk\n", held, *samples)
	if last && *copyDir != "" {
		return compareWithCopy(l, s)
	}
	return nil
}

// compareWithCopy finds what the kept claims need, and that each has its ancestors.
func compareWithCopy(l *lab, s *store.Store) (err error) {
	dir, err := os.MkdirTemp(*copyDir, "copy-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	fresh, err := store.Open(store.Options{Dir: dir, Signers: l.registry})
	if err != nil {
		return err
	}
	var blocks []claim.Block
	flush := func() error { defer func() { blocks = blocks[:0] }(); return ingest(fresh, blocks) }
	err = s.Export(context.Background(), func(_ claim.ID, b claim.Block) error {
		if blocks = append(blocks, claim.Block{Signature: b.Signature, Payload: slices.Clone(b.Payload)}); len(blocks) < traffic.WaveSize {
			return nil
		}
		return flush()
	})
	if err = errors.Join(err, flush(), fresh.Close()); err == nil {
		fresh, err = store.Open(store.Options{Dir: dir, Signers: l.registry})
	}
	if err != nil {
		return err
	}
	has, needs := s.Stats(), fresh.Stats()
	fmt.Printf("  the log has %d MB and the index %d; a new store of the same claims has %d and %d, so the disk is %.2f times what they need, which is %d bytes a claim\n",
		has.LogBytes/1e6, has.IndexBytes/1e6, needs.LogBytes/1e6, needs.IndexBytes/1e6,
		float64(has.LogBytes+has.IndexBytes)/float64(needs.LogBytes+needs.IndexBytes), (needs.LogBytes+needs.IndexBytes)/int64(needs.Claims))
	return fresh.Close()
}
