package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/tools/load"
)

var (
	retain = flag.Float64("retain", 0, "keep this many times a half's claims: from 1 to 2 the policy bites in the heal, and below 1 both halves have cut before it")
	grace  = flag.Duration("grace", 5*time.Second, "with -retain, the policy's grace")
)

// setPolicy gives both halves the same policy, and waits for their cuts if it bites already.
func setPolicy(ctx context.Context, dir string, all []cluster.Node) error {
	first, last := all[0].Client(0), all[len(all)-1].Client(0)
	admin, adminErr := cluster.NewAdmin(filepath.Join(dir, cluster.AuthorityFile), first)
	status, err := first.Status(ctx)
	if err = errors.Join(err, adminErr); err != nil {
		return err
	}
	_, err = admin.Retain(ctx, client.Retention{Claims: int(*retain * float64(status.Claims)), Step: time.Second, KeepCount: 2, Grace: *grace})
	records, readErr := first.Records(ctx)
	if err = errors.Join(err, readErr); err == nil {
		_, err = last.AddAllRecords(ctx, records)
	}
	time.Sleep(*grace)
	if err != nil || *retain >= 1 {
		return err
	}
	return errors.Join(awaitCut(ctx, all[:len(all)/2], time.Now()), awaitCut(ctx, all[len(all)/2:], time.Now()))
}

// awaitCut returns once some nodes have a horizon, and the same claims from before a moment.
func awaitCut(ctx context.Context, nodes []cluster.Node, older time.Time) error {
	for ; ; time.Sleep(250 * time.Millisecond) {
		if status, same, err := compare(ctx, nodes, older); err != nil || same && status.Horizon != nil {
			return err
		}
	}
}

// countRefusing returns how many nodes were seen to refuse reads before ctx ended, and the fewest that any covered. It asks
// each every two seconds.
func countRefusing(ctx context.Context, all []cluster.Node) string {
	var refusing atomic.Int64
	var group errgroup.Group
	least := slices.Repeat([]float64{float64(len(all))}, len(all))
	for i, node := range all {
		group.Go(func() error {
			for api := node.Client(0); ctx.Err() == nil; time.Sleep(2 * time.Second) {
				if r, err := load.Scrape(ctx, http.DefaultClient, node); err == nil {
					least[i] = min(least[i], r.Connected)
				}
				if state, err := api.Health(ctx); err == nil && state != client.Ready {
					refusing.Add(1)
					break
				}
			}
			return nil
		})
	}
	_ = group.Wait()
	slices.Sort(least)
	return fmt.Sprintf("%d of %d nodes refused reads; connected fell to %.0f on the worst, and %.0f on the median one", refusing.Load(), len(all), least[0], least[len(all)/2])
}
