package main

import (
	"cmp"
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
	"tallowreach.example/echomem/internal/tools/load"
)

// lead is how long the load has run when the split ends. So live claims cite some that are in the backlog.
const lead = 4 * time.Second

// measure ends the split under load, and reports on the heal.
func measure(ctx context.Context, all []cluster.Node) error {
	if *rate == 0 {
		return timeHeal(ctx, all)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return eachHalf(all, *seed+500, func(half []cluster.Node, opts load.Options) error {
			opts.Rate, opts.Duration, opts.Settle, opts.Findings = *rate/2, lead+*live, 10*time.Minute, *findings
			report, err := load.Run(ctx, half, opts)
			if err != nil {
				return err
			} else if report.Wrong > 0 || !report.Agreement.Agreed {
				return errors.New(report.String())
			}
			stored := report.Stored()
			fmt.Printf("a half's publishes: %d of %d got a 201, after %.0f ms at the median and %.0f at p99\n", stored.N, report.Offered(), stored.P50, stored.P99)
			for outcome, calls := range report.Calls {
				if strings.HasPrefix(outcome, "publish") && calls != stored {
					fmt.Printf("  %s: %d\n", outcome, calls.N)
				}
			}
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
	probed := map[string]cluster.Node{"in its half": all[1], "in the other": all[len(all)-1]}
	if *rate == 0 {
		clear(probed)
	}
	delays := make(chan string, len(probed))
	for name, to := range probed {
		go func() { delays <- fmt.Sprint("a live claim is held ", name, " after ", probe(probing, all[0], to)) }()
	}
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	watched := make(chan []course, 1)
	go func() { watched <- watch(watching, all, before) }()
	after, err := awaitAgreement(ctx, all, older, before)
	if err != nil {
		return err
	}
	took := time.Since(began)
	stopProbes()
	for range probed {
		fmt.Println(<-delays)
	}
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
	if *retain >= 1 {
		err = awaitCut(ctx, all, older)
		fmt.Printf("agreed at a horizon after %.1f s\n", time.Since(began).Seconds())
	}
	stopWatching()
	report(<-watched, took)
	return err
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
	first, last := before[0].Claims, before[len(all)-1].Claims
	short := func(r *load.Reading) bool {
		if *retain > 0 && r.Held < r.Claims { // it has made a cut, so some may have expired before they crossed
			return r.Claims < min(first, last)*(1+min(*retain, 1)/2)
		}
		return r.Claims < first+last
	}
	for began, behind := time.Now(), all; ; time.Sleep(250 * time.Millisecond) {
		if !*verbose { // scraping all of a large lab would slow its heal
			var err error
			if behind, err = skipFull(ctx, behind, short); err != nil {
				return nil, err
			} else if len(behind) > 0 {
				continue
			}
		}
		readings, err := readAll(ctx, all)
		if err != nil {
			return nil, err
		}
		if *verbose {
			slices.SortFunc(readings, func(a, b *load.Reading) int { return cmp.Compare(a.Claims, b.Claims) })
			fmt.Printf("%.1f s: %.0f, %.0f, %.0f\n", time.Since(began).Seconds(), readings[0].Claims, readings[len(all)/2].Claims, readings[len(all)-1].Claims)
			time.Sleep(time.Second)
		}
		if slices.ContainsFunc(readings, short) {
			continue
		}
		if _, same, err := compare(ctx, all, older); err != nil {
			return nil, err
		} else if same {
			return readAll(ctx, all)
		}
	}
}

// skipFull returns the nodes from the first that has too few claims.
func skipFull(ctx context.Context, nodes []cluster.Node, short func(*load.Reading) bool) ([]cluster.Node, error) {
	for ; len(nodes) > 0; nodes = nodes[1:] {
		if r, err := load.Scrape(ctx, http.DefaultClient, nodes[0]); err != nil || short(r) {
			return nodes, err
		}
	}
	return nil, nil
}

// compare reports whether nodes hold the same claims from before a moment. It asks them all only if the first and last do.
func compare(ctx context.Context, all []cluster.Node, older time.Time) (first client.Status, same bool, err error) {
	for _, nodes := range [][]cluster.Node{{all[0], all[len(all)-1]}, all} {
		statuses := make([]client.Status, len(nodes))
		var group errgroup.Group
		for i, node := range nodes {
			group.Go(func() (err error) { statuses[i], err = node.Client(0).StatusBefore(ctx, older); return err })
		}
		if err := group.Wait(); err != nil || slices.ContainsFunc(statuses, func(s client.Status) bool { return s.Digest != statuses[0].Digest }) {
			return first, false, err
		}
		first = statuses[0]
	}
	return first, true, nil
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
			delays.Add(time.Since(began))
			if client.StatusCode(err) > http.StatusNotFound {
				refused++
			}
		})
	}
	waiting.Wait()
	l := delays.Latency()
	return fmt.Sprintf("%.0f ms at the median and %.0f at most; %d of %d calls refused", l.P50, l.Max, refused, l.N)
}
