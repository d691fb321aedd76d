//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/internal/pause"
	"tallowreach.example/echomem/internal/tools/load"
)

var (
	cutShare = flag.Float64("cut", 0, "at the end, run three nodes with copies of the store under load, and move the horizon past this share of it")
	cutFor   = flag.Duration("cut-for", time.Minute, "with -cut, how long the load lasts")
	program  = flag.String("echomem", "bin/echomem", "with -cut, -leaf or -serve, the echomem program")
)

// The policy is signed after calmFor, so that there are figures to compare with.
const calmFor, lookEvery = 10 * time.Second, 20 * time.Millisecond

// runCut leaves the lab with a policy, so its folder serves no later run.
func runCut(l *lab, held int) error {
	return l.serveCopies(cluster.Launch{Binary: *program}, func(ctx context.Context) error {
		return loadThroughCut(ctx, l, client.Retention{
			Claims: int(float64(held) * (1 - *cutShare)), KeepCount: *keepCount, Step: time.Second, Grace: 5 * time.Second,
		})
	})
}

// serveCopies calls fn while all of the lab's nodes run with the store.
func (l *lab) serveCopies(launch cluster.Launch, fn func(context.Context) error) (err error) {
	if err := l.copyStore(); err != nil {
		return err
	}
	ctx := context.Background()
	processes, err := l.StartAll(l.Nodes, launch)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.StopAll(processes)) }()
	if err := cluster.WaitReady(ctx, processes...); err != nil {
		return err
	}
	return fn(ctx)
}

// copyStore gives the other nodes the first's store, unless they have one.
func (l *lab) copyStore() error {
	settle := sync.OnceValue(l.settle)
	for _, n := range l.Nodes[1:] {
		data := filepath.Join(l.NodeDir(n), node.DataDir)
		if _, err := os.Stat(data); err == nil {
			continue
		} else if err := settle(); err != nil {
			return err
		} else if err := os.CopyFS(data, os.DirFS(l.dataDir())); err != nil {
			return err
		}
	}
	return nil
}

// settle keeps the store open until it has finished the packing and merging that its filling left.
func (l *lab) settle() error {
	const look, idle = 1500 * time.Millisecond, 100 * time.Millisecond
	s, err := l.openStore(disk.OS)
	if err != nil {
		return err
	}
	for used := look; used > idle; {
		before := cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)
		time.Sleep(look)
		used = cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID) - before
	}
	return s.Close()
}

func loadThroughCut(ctx context.Context, l *lab, policy client.Retention) error {
	admin, err := cluster.NewAdmin(filepath.Join(l.Dir, cluster.AuthorityFile), l.Nodes[0].Client(0))
	if err != nil {
		return err
	}
	opts := load.Defaults()
	opts.Duration, opts.Window = *cutFor, 5*time.Second
	signAt := time.Now().Add(opts.Warmup + calmFor)
	loading, loaded := context.WithCancel(ctx)
	var beside sync.WaitGroup
	var signErr error
	beside.Go(func() {
		if signErr = pause.For(loading, time.Until(signAt)); signErr == nil {
			_, signErr = admin.Retain(loading, policy)
		}
	})
	for _, n := range l.Nodes {
		beside.Go(func() { watchCoverage(loading, n, signAt) })
	}
	report, err := load.Run(ctx, l.Nodes, opts)
	loaded()
	beside.Wait()
	if err == nil {
		fmt.Print(report)
	}
	return errors.Join(err, signErr)
}

// coverage is the worst that a node's status has shown.
type coverage struct {
	looks, partial int // partial ones failed, were not ready or left out a node
	age, wait      time.Duration
}

func (c coverage) String() string {
	return fmt.Sprintf("synced_at was at most %d ms old, a status took at most %d ms, and %d of %d were not ready with all nodes",
		c.age.Milliseconds(), c.wait.Milliseconds(), c.partial, c.looks)
}

// watchCoverage prints when a node drops claims, and at the end how far its coverage lagged before and after the policy.
func watchCoverage(ctx context.Context, n cluster.Node, signAt time.Time) {
	var before, after coverage
	var claims uint64
	for caller := n.Client(0, client.RetryFor(0)); pause.For(ctx, lookEvery) == nil; {
		began, c := time.Now(), &after
		if began.Before(signAt.Add(-calmFor)) {
			continue
		} else if began.Before(signAt) {
			c = &before
		}
		status, err := caller.Status(context.WithoutCancel(ctx))
		c.looks, c.wait = c.looks+1, max(c.wait, time.Since(began))
		if err != nil || status.State != client.Ready || status.Connected != status.Roster || status.SyncedAt == nil {
			c.partial++
			continue
		}
		c.age = max(c.age, time.Since(*status.SyncedAt))
		if status.Claims < claims {
			fmt.Printf("%s dropped %d of %d claims, %.1f s after the policy\n", n.Name, claims-status.Claims, claims, time.Since(signAt).Seconds())
		}
		claims = status.Claims
	}
	fmt.Printf("%s before the policy: %v\n%s after the policy: %v\n", n.Name, before, n.Name, after)
}
