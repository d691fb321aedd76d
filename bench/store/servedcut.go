//go:build linux

package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"path/filepath"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
)

var (
	retain    = flag.String("retain", "", "with -serve and -reach, repeat the last phase through a cut to each of so many millions of young claims, such as 150,145")
	afterward = flag.Int("phases-after", 2, "with -retain, the phases that follow each drop")
)

// runCuts signs each policy in turn, and runs phases until the node has dropped by it.
func (s *served) runCuts(ctx context.Context, l *lab, rate int) error {
	admin, err := cluster.NewAdmin(filepath.Join(l.Dir, cluster.AuthorityFile), s.callers[0])
	if err != nil {
		return err
	}
	policies, err := parseStages(*retain)
	for i := 0; i < len(policies) && err == nil; i++ {
		if policies[i] < s.Kept || s.Kept == 0 {
			return fmt.Errorf("-retain: %d claims are too few for -reach, since new claims would cite dropped ones", policies[i])
		}
		// The claims come as imports, for which a drop waits as long as AtLeast.
		policy := client.Retention{Claims: policies[i], AtLeast: time.Minute, Step: time.Minute, Grace: time.Second, KeepCount: *keepCount}
		if _, err = admin.Retain(ctx, policy); err == nil {
			err = s.runCut(ctx, rate)
		}
	}
	return err
}

func (s *served) runCut(ctx context.Context, rate int) error {
	began := time.Now()
	before, err := s.callers[0].Status(ctx)
	for first, now := s.held.Load(), before; err == nil; {
		if horizonOf(now).After(horizonOf(before)) {
			gone := int64(before.Claims) + s.held.Load() - first - int64(now.Claims)
			fmt.Printf("%d of %d claims were dropped within %.0f s of the policy\n", gone, before.Claims, time.Since(began).Seconds())
			break
		}
		if err = s.runPhase(ctx, rate); err == nil {
			now, err = s.callers[0].Status(ctx)
		}
	}
	for i := 0; i < *afterward && err == nil; i++ {
		err = s.runPhase(ctx, rate)
	}
	return err
}

func horizonOf(status client.Status) time.Time { return *cmp.Or(status.Horizon, new(time.Time)) }
