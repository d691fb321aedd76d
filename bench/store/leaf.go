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

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/tools/load"
)

var leafRate = flag.Int("leaf", 0, "at the end, run three nodes with copies of the store, give the first root so many claims a second, and report the leaf's CPU")

// leafWarmup is the part of a phase that is not timed. In it the leaf meets every signer, and loads its filters.
const leafWarmup = 8 * time.Second

// runLeaf counts all that the leaf's process does, in the background too.
func runLeaf(l *lab, a *author) error {
	s := &served{author: a}
	s.held.Store(int64(a.ledger.claims()))
	waves, err := s.signWaves(time.Second / time.Duration(*leafRate))
	if err != nil {
		return err
	}
	launch := cluster.Launch{Binary: *program, Env: []string{"GOMAXPROCS=" + strconv.Itoa(*nodeCores)}}
	return l.serveCopies(launch, func(ctx context.Context) error {
		root, leaf, err := l.rootAndLeaf(ctx)
		if err != nil {
			return err
		}
		fmt.Printf("%s is the leaf\n", leaf.Name)
		s.callers = []*client.Client{root.Client(0)}
		sent := make(chan error)
		go func() {
			_, err := s.sendWavesFrom(ctx, time.Now(), waves)
			a.ledger.setClaims(int(s.held.Load()))
			sent <- err
		}()
		time.Sleep(leafWarmup)
		began := time.Now()
		before, err := load.Scrape(ctx, http.DefaultClient, *leaf)
		if err = errors.Join(err, <-sent); err != nil {
			return err
		}
		after, err := awaitClaims(ctx, *leaf, s.held.Load())
		if err != nil {
			return err
		}
		claims := after.Claims - before.Claims
		fmt.Printf("a leaf with %.0f claims took %.0f a second, at %.2f µs of CPU each, in %.0f MiB\n",
			after.Held, claims/time.Since(began).Seconds(), 1e6*(after.CPUSeconds-before.CPUSeconds)/claims, after.Memory/(1<<20))
		return nil
	})
}

func (l *lab) rootAndLeaf(ctx context.Context) (root, leaf *cluster.Node, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for ; root == nil || leaf == nil; time.Sleep(lookEvery) {
		root, leaf = nil, nil
		for _, n := range l.Nodes {
			switch status, err := n.Client(0).Status(ctx); {
			case err != nil:
				return nil, nil, err
			case status.Uplink == "":
				root = &n
			case status.SecondUplink != "":
				leaf = &n
			}
		}
	}
	return root, leaf, nil
}

func awaitClaims(ctx context.Context, n cluster.Node, claims int64) (*load.Reading, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for ; ; time.Sleep(10 * lookEvery) {
		if now, err := load.Scrape(ctx, http.DefaultClient, n); err != nil || int64(now.Held) >= claims {
			return now, err
		}
	}
}
