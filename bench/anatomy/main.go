// Command anatomy prints the bytes that a claim takes in each part of a stopped node's store.
//
//	go run ./bench/anatomy -lab /tmp/lab -fill 5000000
//
// With -fill it first makes a lab of one node, and fills it with the mixed traffic of `echomem load`, as
// 4,000 agents would publish it at 1,333 claims a second. That node also suits bench/ingest.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/internal/store"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

var (
	labDir = flag.String("lab", "", "the lab's folder; its first node is measured")
	claims = flag.Int("fill", 0, "make the lab, with this many claims")
	agents = flag.Int("agents", 4000, "with -fill, the agents")
	seed   = flag.Uint64("seed", 1, "with -fill, the seed of the traffic")
	text   = flag.String("text", "", "with -fill, the kind of text, as for `echomem load`")
	rest   = flag.Duration("rest", 5*time.Second, "how long the store stays open and idle before it is measured")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal("anatomy: ", err)
	}
}

func run() error {
	if *labDir == "" {
		return errors.New("-lab is required")
	}
	if *claims > 0 {
		if _, err := cluster.Init(*labDir, cluster.Plan{Nodes: 1, AgentsPerNode: *agents}); err != nil {
			return err
		}
	}
	nodeDir := filepath.Join(*labDir, "nodes", "n0000")
	registry, err := identity.Open(disk.OS, filepath.Join(nodeDir, node.RecordsDir))
	if err != nil {
		return err
	}
	dir := filepath.Join(nodeDir, node.DataDir)
	s, err := store.Open(store.Options{Dir: dir, Signers: registry})
	if err != nil {
		return err
	}
	if *claims > 0 {
		err = fill(s, nodeDir, registry)
	}
	time.Sleep(*rest)
	held := s.Stats().Claims
	if err := errors.Join(err, s.Close()); err != nil {
		return err
	}
	return report(dir, float64(held))
}

func fill(s *store.Store, nodeDir string, registry *identity.Registry) error {
	const rate, agentsPerNode, batch = 1333, 5, 200
	lab, err := cluster.Load(*labDir)
	if err != nil {
		return err
	}
	var keys []*identity.AgentKey
	var nodeOf []int
	for i, agent := range lab.Nodes[0].Agents {
		key, err := identity.ReadAgentKey(filepath.Join(nodeDir, "agents", agent.Name+identity.KeySuffix))
		if err != nil {
			return err
		}
		keys, nodeOf = append(keys, key), append(nodeOf, i/agentsPerNode)
	}
	length := time.Duration(*claims) * time.Second / rate
	g, err := traffic.New(traffic.Options{Seed: *seed, Shape: traffic.Mixed, Rate: rate, Burst: 4, Batch: 1, Duration: length, NodeOf: nodeOf, Tag: "3f9a1c", Text: *text})
	start := time.Now().Add(-length - time.Hour)
	for left := *claims; left > 0 && err == nil; left -= batch {
		blocks := make([]claim.Block, min(left, batch))
		for i := range blocks {
			planned := g.Next().Claims[0]
			c, _ := planned.Unsigned(start) // every parent is settled
			c.Lab, c.Enrolment = registry.Lab(), keys[planned.Agent].Enrolment()
			var id claim.ID
			if blocks[i], id, err = claim.Seal(c, keys[planned.Agent].Key); err != nil {
				return err
			}
			planned.Settle(id, traffic.Stored)
		}
		_, err = s.Ingest(blocks, store.IngestOptions{SignedHere: true})
	}
	return err
}

func report(dir string, claims float64) error {
	indexDir := filepath.Join(dir, "index")
	sizes, err := index.Sizes(disk.OS, indexDir)
	if err != nil {
		return err
	}
	line := func(name string, bytes int64) { fmt.Printf("%-14s %6.1f\n", name, float64(bytes)/claims) }
	logBytes, indexBytes := disk.BytesIn(disk.OS, filepath.Join(dir, "log")), disk.BytesIn(disk.OS, indexDir)
	fmt.Printf("bytes for each of %.0f claims\n", claims)
	line("log", logBytes)
	line("index", indexBytes)
	for _, name := range slices.SortedFunc(maps.Keys(sizes), func(a, b string) int { return cmp.Compare(sizes[b], sizes[a]) }) {
		line("  "+name, sizes[name])
		indexBytes -= sizes[name]
	}
	line("  the rest", indexBytes)
	return nil
}
