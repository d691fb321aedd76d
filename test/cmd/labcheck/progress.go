package main

import (
	"context"
	"fmt"
	"log"
	"slices"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/workload"
)

// logProgress logs how the lab stands, whenever that has changed.
func logProgress(ctx context.Context, nodes []httpapi.Node) {
	last := ""
	for range time.Tick(*progress) {
		line := workload.Describe(workload.Statuses(ctx, nodes, 0))
		if ctx.Err() != nil {
			return
		}
		if line != last {
			log.Print(line)
		}
		last = line
	}
}

// awaitWhole waits until every node is ready and reaches all, and then prints the root of each tree.
func awaitWhole() error {
	nodes, err := httpapi.LoadCluster(*cluster)
	if err != nil {
		return err
	}
	lacking := func(s httpapi.Status) bool { return s.State != httpapi.Ready || s.Connected < s.Roster }
	for began := time.Now(); ; time.Sleep(time.Second) {
		statuses := workload.Statuses(context.Background(), nodes, 0)
		if !slices.ContainsFunc(statuses, lacking) {
			printRoots(nodes, statuses)
			return nil
		}
		if time.Since(began) > *patience {
			return fmt.Errorf("%s; such as %+v", workload.Describe(statuses), statuses[slices.IndexFunc(statuses, lacking)])
		}
	}
}

func printRoots(nodes []httpapi.Node, statuses []httpapi.Status) {
	for i, s := range statuses {
		if s.Uplink == "" {
			fmt.Println("first root", s.Node, nodes[i].Peer)
		}
		if s.SecondUplink == "" {
			fmt.Println("second root", s.Node, nodes[i].Peer)
		}
	}
}
