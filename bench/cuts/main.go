//go:build linux

// Command cuts replays the first node of a stopped lab into a new store, cuts that store again and again, and reports what each cut cost.
// Two builds that drop the same claims print the same digests.
//
//	go run ./bench/store -dir /tmp/lab -large -millions 3 -samples 0
//	go run ./bench/cuts -lab /tmp/lab -first 2000000 -every 200000 -keep 1000000
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"runtime/pprof"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/retention"
	"tallowreach.example/echomem/internal/store"
)

var (
	labDir  = flag.String("lab", "", "the lab's folder, which is not changed")
	hot     = flag.Int("hot", 0, "in place of the lab's claims, take so many reports of one crash, each with its own run")
	first   = flag.Int("first", 1_000_000, "claims before the first cut")
	last    = flag.Int("last", math.MaxInt, "claims after which to stop")
	every   = flag.Int("every", 100_000, "claims between two cuts")
	keep    = flag.Int("keep", 500_000, "how many of the latest claims are young")
	far     = flag.Int("far", 0, "how many of the latest claims are not far, as under --total; 0 for no far horizon")
	pinned  = flag.Int("keep-count", 2, "the count from which a finding stays")
	voids   = flag.Int("voids", 0, "voids between two cuts, each of one agent's latest few seconds")
	profile = flag.String("profile", "", "write a CPU profile to this file, with a label `cut` that is first or later")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal("cuts: ", err)
	}
}

// replay is the new store.
type replay struct {
	dir       string
	lab       *cluster.Cluster
	registry  *identity.Registry
	authority *identity.Authority
	store     *store.Store
	collector *retention.Collector
	policy    identity.Policy

	blocks []claim.Block // that are yet to be taken in
	clocks []uint64      // the latest so far, at each claim
	later  cost          // of the cuts but the first
}

func run() (err error) {
	node.PaceCollector()
	r := &replay{policy: identity.Policy{Retention: identity.Retention{Claims: uint64(*keep), KeepCount: uint32(*pinned)}, Issued: 1}}
	r.policy.Bound = identity.Bound{Total: uint64(*far)}.Normal()
	if r.lab, err = cluster.Load(*labDir); err != nil {
		return err
	}
	if r.dir, err = os.MkdirTemp("", "cuts-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(r.dir)) }()
	if err := r.open(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.store.Close()) }()
	if *profile != "" {
		f, err := os.Create(*profile)
		if err = errors.Join(err, pprof.StartCPUProfile(f)); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	source := r.eachHeld
	if *hot > 0 {
		source = r.eachReport
	}
	if err := source(r.take); err != nil && !errors.Is(err, errEnough) {
		return err
	}
	fmt.Println("all cuts but the first:", r.later)
	return nil
}

func (r *replay) open() (err error) {
	records := filepath.Join(r.dir, node.RecordsDir)
	if err := os.CopyFS(records, os.DirFS(filepath.Join(r.lab.NodeDir(r.lab.Nodes[0]), node.RecordsDir))); err != nil {
		return err
	} else if r.registry, err = identity.Open(disk.OS, records); err != nil {
		return err
	} else if r.authority, err = identity.ReadAuthority(filepath.Join(r.lab.Dir, cluster.AuthorityFile)); err != nil {
		return err
	} else if r.store, err = store.Open(store.Options{Dir: filepath.Join(r.dir, node.DataDir), Signers: r.registry}); err != nil {
		return err
	}
	r.authority.Follow(r.registry.View())
	r.collector = retention.NewCollector(r.store, query.New(r.store), func() identity.Policy { return r.policy }, slog.New(slog.DiscardHandler))
	return nil
}

var errEnough = errors.New("that was the last claim")

// take passes over a claim whose parent has been dropped, as a node would refuse it.
func (r *replay) take(id claim.ID, b claim.Block) error {
	if len(r.clocks) == *last {
		return errEnough
	}
	r.blocks, r.clocks = append(r.blocks, b), append(r.clocks, max(id.Clock(), r.clockBefore(1)))
	due := len(r.clocks) >= *first && (len(r.clocks)-*first)%*every == 0
	if len(r.blocks) < 4096 && !due {
		return nil
	}
	_, err := r.store.Ingest(r.blocks, store.IngestOptions{SignedHere: true, RefuseMissing: true})
	if r.blocks = r.blocks[:0]; err != nil || !due {
		return err
	}
	return errors.Join(r.void(), r.cut())
}

// clockBefore returns the clock of so many claims ago, or 0.
func (r *replay) clockBefore(claims int) uint64 {
	if claims == 0 || claims > len(r.clocks) {
		return 0
	}
	return r.clocks[len(r.clocks)-claims]
}

func (r *replay) void() error {
	for i := range *voids {
		n := len(r.clocks) / *every + i
		agents := r.lab.Nodes[n%len(r.lab.Nodes)].Agents
		record, err := r.authority.Void(agents[n/len(r.lab.Nodes)%len(agents)].Name, r.clockBefore(1)-8e6, r.clockBefore(1)-5e6)
		if err != nil {
			return err
		} else if _, err := r.registry.Add(record); err != nil {
			return err
		}
	}
	r.store.SignersChanged()
	return nil
}

func (r *replay) cut() (err error) {
	cut := retention.Cut{Policy: r.policy.Issued, Horizon: r.clockBefore(*keep), Far: r.clockBefore(*far), Level: retention.WholeLevel}
	held, isFirst := r.store.Stats().Claims, len(r.clocks) == *first
	var c cost
	do := func(ctx context.Context, verb retention.Verb) error {
		_, err := r.collector.Do(ctx, retention.Task{Verb: verb, Cut: cut, Policy: r.policy}, retention.Needed{})
		return err
	}
	if err := errors.Join(r.store.Sync(), r.store.WithRanges(func(*reconcile.Tree) error { return nil })); err != nil {
		return err
	}
	pprof.Do(context.Background(), pprof.Labels("cut", map[bool]string{true: "first", false: "later"}[isFirst]), func(ctx context.Context) {
		c, err = measure(
			func() error { return do(ctx, retention.Mark) },
			func() error {
				return errors.Join(do(ctx, retention.Drop), do(ctx, retention.Settle), r.store.Reclaim(ctx))
			},
		)
	})
	if !isFirst {
		r.later.add(c)
	}
	return errors.Join(err, r.store.WithRanges(func(tree *reconcile.Tree) error {
		digest, left, err := tree.Digest(math.MaxUint64)
		fmt.Printf("%d of %d dropped, digest %.4x: %v\n", held-left, held, digest, c)
		return err
	}))
}
