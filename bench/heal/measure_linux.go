package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/load"
)

// lead is how long the load has run when the split ends. So live claims cite some that are in the backlog.
const lead = 4 * time.Second

// measure ends the split under load, and reports on the heal.
func measure(ctx context.Context, all []cluster.Node) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return eachHalf(all, *seed+500, func(half []cluster.Node, opts load.Options) error {
			opts.Duration, opts.Settle, opts.Findings = lead+*live, 10*time.Minute, *findings
			report, err := load.Run(ctx, half, opts)
			if err != nil {
				return err
			} else if report.Wrong > 0 || !report.Agreement.Agreed {
				return errors.New(report.String())
			}
			stored := report.Stored()
			fmt.Printf("a half's publishes: %d of %d got a 201, after %.0f ms at the median and %.0f at p99\n", stored.N, report.Offered(), stored.P50, stored.P99)
			return nil
		})
	})
	group.Go(func() error { return timeHeal(ctx, all) })
	return group.Wait()
}

func timeHeal(ctx context.Context, all []cluster.Node) error {
	time.Sleep(lead - time.Second)
	older := time.Now()
	time.Sleep(time.Second)
	before, err := readAll(ctx, all)
	if err != nil {
		return err
	}
	if err := heal(); err != nil {
		return err
	}
	began := time.Now()
	probing, stopProbes := context.WithCancel(ctx)
	defer stopProbes()
	delays := make(chan string, 2)
	for name, to := range map[string]cluster.Node{"in its half": all[1], "in the other": all[len(all)-1]} {
		go func() { delays <- fmt.Sprint("a live claim is held ", name, " after ", probe(probing, all[0], to)) }()
	}
	after, err := awaitAgreement(ctx, all, older, before)
	if err != nil {
		return err
	}
	took := time.Since(began)
	stopProbes()
	fmt.Printf("%s\n%s\n", <-delays, <-delays)
	var cpu, received, sent load.Spread
	for i, node := range all {
		gained := after[i].Claims - before[i].Claims
		cpu.Add(node.Name, after[i].CPUSeconds-before[i].CPUSeconds)
		received.Add(node.Name, (after[i].Received-before[i].Received)/gained)
		sent.Add(node.Name, (after[i].Sent-before[i].Sent)/gained)
	}
	fmt.Printf("for each claim gained, mean and worst: %.0f and %.0f bytes received, %.0f and %.0f sent\n", received.Mean, received.Worst, sent.Mean, sent.Worst)
	fmt.Printf("CPU for a node, mean and worst: %.1f and %.1f s, for %.0f claims\n", cpu.Mean, cpu.Worst, after[0].Claims-before[0].Claims)
	fmt.Printf("agreed in %.1f s\n", took.Seconds())
	return nil
}

func readAll(ctx context.Context, all []cluster.Node) ([]*load.Reading, error) {
	readings := make([]*load.Reading, len(all))
	var group errgroup.Group
	for i, node := range all {
		group.Go(func() (err error) { readings[i], err = load.Scrape(ctx, http.DefaultClient, node); return err })
	}
	return readings, group.Wait()
}

// awaitAgreement returns once all nodes hold the same claims from before a moment. A digest is dear in the middle of a
// heal, so it asks for them only when every node has enough claims.
func awaitAgreement(ctx context.Context, all []cluster.Node, older time.Time, before []*load.Reading) ([]*load.Reading, error) {
	enough := before[0].Claims + before[len(all)-1].Claims
	for began := time.Now(); ; time.Sleep(250 * time.Millisecond) {
		readings, err := readAll(ctx, all)
		if err != nil {
			return nil, err
		}
		if *verbose {
			var line strings.Builder
			for _, r := range readings {
				fmt.Fprintf(&line, " %.0f", r.Claims/1000)
			}
			fmt.Printf("%.1f s: thousands of claims%s\n", time.Since(began).Seconds(), &line)
		}
		if slices.ContainsFunc(readings, func(r *load.Reading) bool { return r.Claims < enough }) {
			continue
		}
		digests := make([]string, len(all))
		var group errgroup.Group
		for i, node := range all {
			group.Go(func() error {
				status, err := node.Client(0).StatusBefore(ctx, older)
				digests[i] = status.Digest
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		} else if len(slices.Compact(digests)) == 1 {
			return readAll(ctx, all)
		}
	}
}

// probe publishes twice a second on one node, and sums up how long another takes to show each claim.
func probe(ctx context.Context, from, to cluster.Node) string {
	var mu sync.Mutex
	var delays load.Histogram
	var waiting sync.WaitGroup
	publisher, reader, refused := from.Client(0), to.Client(0, client.RetryFor(0)), 0
	for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
		waiting.Go(func() {
			began := time.Now()
			c, err := publisher.Publish(ctx, client.Request{Kind: client.Observe, Subject: fmt.Sprint("probe ", to.Name, began), Verdict: "seen"})
			for held := err != nil; !held && ctx.Err() == nil; held = err == nil {
				time.Sleep(20*time.Millisecond + time.Since(began)/5)
				if _, err = reader.Claim(ctx, c.ID); client.StatusCode(err) == http.StatusServiceUnavailable {
					break
				}
			}
			mu.Lock()
			defer mu.Unlock()
			if delays.Add(time.Since(began)); client.StatusCode(err) > http.StatusNotFound {
				refused++
			}
		})
	}
	waiting.Wait()
	l := delays.Latency()
	return fmt.Sprintf("%.0f ms at the median and %.0f at most; %d of %d calls refused", l.P50, l.Max, refused, l.N)
}
