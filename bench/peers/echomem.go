package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/pause"
	"tallowreach.example/echomem/internal/tools/load"
)

const (
	// A node starts on what it has put off within leastRest of its last claim.
	leastRest, mostRest = 3 * time.Second, 30 * time.Second
	// restingShare of a core is more than heartbeats and the search for damage take.
	restingShare = 0.02
)

// runEchomem loads a lab at the product's default settings, as `echomem load`
// does. It fails unless every claim reached every node with the right count.
// The others serve no reads, so it makes none, but each node does serve a feed.
func (b *bench) runEchomem(ctx context.Context, launch cluster.Launch, opts load.Options) (r row, err error) {
	opts.Reads, opts.Watch = 0, b.nodes
	lab := &load.Lab{Launch: launch}
	defer func() { err = errors.Join(err, lab.Close()) }()
	if err := lab.Start(ctx, cluster.Plan{Nodes: b.nodes}); err != nil {
		return r, err
	}
	if b.preload > 0 {
		if err := b.fillLab(ctx, lab, opts); err != nil {
			return r, err
		}
	}
	before := cpuOfEnded() + cpuOf(lab.Processes)
	report, err := checkedLoad(ctx, lab, opts)
	if err != nil {
		return r, err
	}
	resting, err := awaitRest(ctx, lab)
	if err = errors.Join(err, cluster.StopAll(lab.Processes)); err != nil { // stopping commits the index
		return r, err
	}
	disk, err := diskBytes(lab.Dir, "*")
	held, nodes := float64(report.Agreement.Claims), float64(b.nodes)
	return row{
		CPU: report.CPU.Mean, AllCPU: float64((cpuOfEnded() - before).Microseconds()) / nodes / (held - float64(b.preload)),
		Disk: disk / nodes / held, Received: report.Received.Mean, Latency: report.Counted.Latency, WorstP99: report.Counted.NodeP99.Worst,
		Note: fmt.Sprintf("201 for %.1f%%, p50 %.1f ms, p99 %.1f; %.2f%% of a core at rest",
			100*float64(report.Stored().N)/float64(report.Offered()), report.Stored().P50, report.Stored().P99, 100*resting),
	}, err
}

func checkedLoad(ctx context.Context, lab *load.Lab, opts load.Options) (*load.Report, error) {
	report, err := load.Run(ctx, lab.Nodes, opts)
	if err == nil && report.Wrong > 0 {
		err = errors.New(report.String())
	}
	return report, err
}

// fillLab ends with a restart, since a node that opened an empty store would not search it for damage for an hour.
func (b *bench) fillLab(ctx context.Context, lab *load.Lab, opts load.Options) error {
	opts.Preload, opts.Warmup, opts.Duration, opts.NoFeeds, opts.Seed = b.preload, 0, time.Nanosecond, true, b.preloadSeed()
	if _, err := checkedLoad(ctx, lab, opts); err != nil {
		return err
	}
	_, err := awaitRest(ctx, lab)
	if err = errors.Join(err, cluster.StopAll(lab.Processes)); err != nil {
		return err
	}
	var group errgroup.Group
	for node := range lab.Nodes {
		group.Go(func() error { return lab.Restart(ctx, node) })
	}
	return group.Wait()
}

// awaitRest waits for packing and merging to end, and returns the share of a core that a node then takes.
func awaitRest(ctx context.Context, lab *load.Lab) (share float64, err error) {
	ctx, cancel := context.WithTimeout(ctx, mostRest)
	defer cancel()
	for err = pause.For(ctx, leastRest); err == nil; {
		before := cpuOf(lab.Processes)
		err = pause.For(ctx, time.Second)
		share = (cpuOf(lab.Processes) - before).Seconds() / float64(len(lab.Nodes))
		if err == nil && share < restingShare {
			return share, nil
		}
	}
	return 0, fmt.Errorf("waiting for the lab to come to rest: %w", err)
}
