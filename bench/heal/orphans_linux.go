package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
)

var orphans = flag.Float64("orphans", 0, "claims that cite the other half, and so wait for the heal, as a share of a half's claims")

// publishOrphans spreads so many of them over a time. They come in chains of up to eight, which pass from node to node.
func publishOrphans(ctx context.Context, all []cluster.Node, claims int, over time.Duration) error {
	const longest = 8
	random, half := rand.New(rand.NewPCG(*seed, 0)), len(all)/2
	var group errgroup.Group
	for began, left := time.Now(), claims; left > 0 && ctx.Err() == nil; {
		time.Sleep(time.Until(began.Add(over * time.Duration(claims-left) / time.Duration(claims))))
		path := []cluster.Node{all[left%2*half+random.IntN(half)], all[(1-left%2)*half+random.IntN(half)]}
		for len(path) <= longest && random.IntN(3) > 0 {
			path = append(path, all[random.IntN(len(all))])
		}
		request := client.Request{Kind: client.Observe, Subject: fmt.Sprint("across the split ", left), Verdict: "seen"}
		left -= len(path) - 1
		group.Go(func() error {
			for _, node := range path {
				c, err := node.Client(0).Publish(ctx, request)
				if err != nil {
					return err
				}
				request = client.Request{Kind: client.Relay, Parents: []string{c.ID}}
			}
			return nil
		})
	}
	return group.Wait()
}
