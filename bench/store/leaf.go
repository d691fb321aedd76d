//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/tools/load"
)

var leafRate = flag.Int("leaf", 0, "at the end, run four nodes with copies of the store, give the second root so many claims a second, and report the leaves' CPU")

// leafWarmup is the part of a phase that is not timed. In it the leaf meets every signer, and loads its filters.
const leafWarmup = 8 * time.Second

// leafPatience is how long the lab may take to form, or to catch up after the phase.
const leafPatience = time.Minute

// runLeaf counts all that a leaf's process does, in the background too. One of the two leaves also keeps the root's second copies.
func runLeaf(l *lab, a *author) error {
	s := &served{author: a}
	s.held.Store(int64(a.ledger.claims()))
	waves, err := s.signWaves(time.Second / time.Duration(*leafRate))
	if err != nil {
		return err
	}
	launch := cluster.Launch{Binary: *program, Env: []string{"GOMAXPROCS=" + strconv.Itoa(*nodeCores)}}
	return l.serveCopies(launch, func(ctx context.Context) error {
		root, leaves, err := l.rootAndLeaves(ctx)
		if err != nil {
			return err
		}
		var group errgroup.Group
		for _, leaf := range leaves {
			fmt.Printf("%s is a leaf\n", leaf.Name)
			group.Go(func() error { return timeLeaf(ctx, leaf, waves[len(waves)-1].end) })
		}
		s.callers = []*client.Client{root.Client(0)}
		_, err = s.sendWavesFrom(ctx, time.Now(), waves, leafPatience)
		a.ledger.setClaims(int(s.held.Load()))
		return errors.Join(err, group.Wait())
	})
}

// rootAndLeaves waits for both trees. It returns the second's root, since the first's packs only what reaches it from a peer.
func (l *lab) rootAndLeaves(ctx context.Context) (root cluster.Node, leaves []cluster.Node, err error) {
	ctx, cancel := context.WithTimeout(ctx, leafPatience)
	defer cancel()
	for ; root.Name == "" || len(leaves) < len(l.Nodes)-2; time.Sleep(lookEvery) {
		root, leaves = cluster.Node{}, nil
		for _, n := range l.Nodes {
			switch status, err := n.Client(0).Status(ctx); {
			case err != nil:
				return root, nil, err
			case status.SecondUplink == "":
				root = n
			case status.Uplink != "":
				leaves = append(leaves, n)
			}
		}
	}
	return root, leaves, nil
}

// timeLeaf measures from the end of the warm-up until the node holds so many claims.
func timeLeaf(ctx context.Context, n cluster.Node, held int) error {
	ctx, cancel := context.WithTimeout(ctx, *phaseFor+leafPatience)
	defer cancel()
	time.Sleep(leafWarmup)
	began := time.Now()
	before, err := load.Scrape(ctx, http.DefaultClient, n)
	after := before
	for wait := *phaseFor - leafWarmup; err == nil && int(after.Held) < held; wait = 10 * lookEvery {
		time.Sleep(wait)
		after, err = load.Scrape(ctx, http.DefaultClient, n)
	}
	if err != nil {
		return err
	}
	claims := after.Claims - before.Claims
	fmt.Printf("%s has %d claims, and took %.0f a second at %.2f µs of CPU each, in %.0f MiB\n",
		n.Name, held, claims/time.Since(began).Seconds(), 1e6*(after.CPUSeconds-before.CPUSeconds)/claims, after.Memory/(1<<20))
	return nil
}
