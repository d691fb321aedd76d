// Command peers runs echomem and the systems that one might use instead, in
// turn, on the same number of processes with the same records at the same
// rate, and prints them side by side. Everything stays on loopback. Linux only.
//
//	go -C bench/peers run . --nodes 100
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"tallowreach.example/echomem/internal/load"
)

const (
	echomem         = "echomem"
	gossipLean      = "gossipsub-lean"
	gossipDefault   = "gossipsub"
	jetStream       = "jetstream"
	jetStreamPolled = "jetstream-polled"
	broker          = "broker"

	childArgument = "child"
	agentsPerNode = 5
)

var systems = []string{echomem, gossipLean, jetStream, jetStreamPolled, gossipDefault}

type bench struct {
	nodes              int
	procs, brokerProcs int
	binary             string
	load               load.Options
}

// row is one system's result.
type row struct {
	CPU      float64 // µs a claim a node, with the broker's share
	Received float64 // bytes for each byte of blocks
	Latency  load.Latency
	WorstP99 float64
	Missing  int // deliveries that never happened
	Note     string
}

func main() {
	log.SetFlags(0)
	run := runAll
	if len(os.Args) == 2 && os.Args[1] == childArgument {
		run = runChild
	}
	if err := run(); err != nil {
		log.Fatal("peers: ", err)
	}
}

func runAll() error {
	b := bench{load: load.Defaults()}
	flag.IntVar(&b.nodes, "nodes", 100, "processes for each system")
	flag.Float64Var(&b.load.Rate, "rate", b.load.Rate, "claims a second")
	flag.DurationVar(&b.load.Duration, "duration", b.load.Duration, "timed traffic for each system")
	flag.Uint64Var(&b.load.Seed, "seed", b.load.Seed, "seed of the traffic")
	flag.IntVar(&b.procs, "procs", 1, "GOMAXPROCS of the other systems' nodes; 1 costs them least")
	flag.IntVar(&b.brokerProcs, "broker-procs", 8, "GOMAXPROCS of the JetStream broker")
	flag.StringVar(&b.binary, "echomem", "", "the echomem program (default: built from ../..)")
	chosen := flag.String("systems", strings.Join(systems, ","), "the systems to run")
	flag.Parse()
	names := strings.Split(*chosen, ",")
	if b.nodes < 2 || slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(systems, name) }) {
		return fmt.Errorf("need at least 2 nodes, and systems among %v", systems)
	}
	if err := b.load.Validate(); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	fmt.Printf("%d nodes, %g claims a second for %v, seed %d\n", b.nodes, b.load.Rate, b.load.Duration, b.load.Seed)
	fmt.Printf("%-17s %8s %7s %7s %10s %9s %8s\n", "system", "CPU µs", "p50 ms", "p99 ms", "worst p99", "received", "missing")
	for _, name := range names {
		r, err := b.run(ctx, name)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		fmt.Printf("%-17s %8.1f %7.0f %7.0f %10.0f %9.2f %8d  %s\n",
			name, r.CPU, r.Latency.P50, r.Latency.P99, r.WorstP99, r.Received, r.Missing, r.Note)
	}
	return nil
}

func (b *bench) run(ctx context.Context, system string) (_ row, err error) {
	dir, err := os.MkdirTemp("", "echomem-peers-")
	if err != nil {
		return row{}, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	if system == echomem {
		return b.runEchomem(ctx, dir)
	}
	return b.runOther(ctx, system, dir)
}

// runEchomem runs `echomem load` at the product's default settings. It fails
// unless every claim reached every node with the right count. The others serve
// no reads, so it makes none, but each node does serve a feed.
func (b *bench) runEchomem(ctx context.Context, dir string) (row, error) {
	binary := b.binary
	if binary == "" {
		binary = filepath.Join(dir, "echomem")
		if out, err := exec.CommandContext(ctx, "go", "-C", "../..", "build", "-o", binary, "./cmd/echomem").CombinedOutput(); err != nil {
			return row{}, fmt.Errorf("building: %w\n%s", err, out)
		}
	}
	cmd := exec.CommandContext(ctx, binary, "load", "--json", "--reads=0",
		fmt.Sprint("--nodes=", b.nodes), fmt.Sprint("--watch=", b.nodes), fmt.Sprint("--rate=", b.load.Rate),
		fmt.Sprint("--duration=", b.load.Duration), fmt.Sprint("--seed=", b.load.Seed))
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) } // so that it stops its nodes
	var complaints strings.Builder
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		return row{}, fmt.Errorf("%w\n%s%s", err, out, &complaints)
	}
	var report load.Report
	if err := json.Unmarshal(out, &report); err != nil {
		return row{}, err
	}
	return row{
		CPU: report.CPU.Mean, Received: report.Received.Mean, Latency: report.Counted.Latency, WorstP99: report.Counted.NodeP99.Worst,
		Note: fmt.Sprintf("%.0f stored a second, p99 %.1f ms", report.StoredRate, report.Stored().P99),
	}, nil
}
