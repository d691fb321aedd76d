package main

import (
	"context"
	"errors"
	"flag"
	"path/filepath"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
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
