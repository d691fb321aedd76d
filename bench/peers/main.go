// Command peers runs echomem and the systems that one might use instead, in
// turn, on the same number of processes with the same records at the same
// times, and prints them side by side. Everything stays on loopback. Linux only.
//
//	go -C bench/peers run . --nodes 100 --rounds 3 --before /path/to/an/older/echomem
package main

import (
	"context"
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

	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/tools/load"
)

const (
	echomem         = "echomem"
	echomemLibrary  = "echomem-library" // without the vector verifier
	echomemBefore   = "echomem-before"
	gossipLean      = "gossipsub-lean"
	gossipDefault   = "gossipsub"
	jetStream       = "jetstream"
	jetStreamPolled = "jetstream-polled"
	jetStreamLent   = "jetstream-lent" // polled, with echomem's vector verifier
	broker          = "broker"

	// libraryOnly hides from a process the instructions that the vector verifier needs.
	libraryOnly = "GODEBUG=cpu.fma=off"

	childArgument = "child"
	agentsPerNode = cluster.DefaultAgentsPerNode
)

var systems = []string{echomem, echomemBefore, jetStreamPolled, gossipLean, echomemLibrary, jetStream, jetStreamLent, gossipDefault}

func hasBroker(system string) bool { return strings.HasPrefix(system, jetStream) }

type bench struct {
	nodes, preload     int
	procs, brokerProcs int
	lend               bool
	binary, before     string
	load               load.Options
}

// row is one system's result.
type row struct {
	CPU      float64 // µs a claim a node while the timed traffic lasts, with the broker's share
	AllCPU   float64 // the same, from before the warm-up until the stores are closed
	Disk     float64 // bytes a claim: in a node's folder, or the broker's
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

func runAll() (err error) {
	b := bench{load: load.Defaults()}
	flag.IntVar(&b.nodes, "nodes", 100, "processes for each system")
	flag.Float64Var(&b.load.Rate, "rate", b.load.Rate, "claims a second")
	flag.Float64Var(&b.load.Burst, "burst", b.load.Burst, "the rate in a burst, as a multiple of --rate")
	flag.DurationVar(&b.load.Duration, "duration", b.load.Duration, "timed traffic for each system")
	flag.Uint64Var(&b.load.Seed, "seed", b.load.Seed, "seed of the first round's traffic")
	flag.IntVar(&b.preload, "preload", 0, "claims that every store holds before the traffic starts")
	flag.StringVar(&b.load.Text, "text", b.load.Text, load.TextUsage)
	flag.IntVar(&b.procs, "procs", 1, "GOMAXPROCS of the other systems' nodes; 1 costs them least")
	flag.IntVar(&b.brokerProcs, "broker-procs", 8, "GOMAXPROCS of the JetStream broker")
	flag.BoolVar(&b.lend, "lend-verifier", false, "let the other systems use echomem's vector verifier, and not the library alone")
	flag.StringVar(&b.binary, "echomem", "", "the echomem program (default: built from ../..)")
	flag.StringVar(&b.before, "before", "", "an older echomem program, to run as "+echomemBefore)
	rounds := flag.Int("rounds", 1, "how often to run the systems in turn, each time with the next seed")
	chosen := flag.String("systems", strings.Join(systems[:4], ","), "the systems to run, among "+strings.Join(systems, ","))
	flag.Parse()
	names := slices.DeleteFunc(strings.Split(*chosen, ","), func(name string) bool { return name == echomemBefore && b.before == "" })
	if b.nodes < 2 || b.preload < 0 || slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(systems, name) }) {
		return fmt.Errorf("need at least 2 nodes, a preload of 0 or more, and systems among %v", systems)
	}
	if err := b.load.Validate(); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	dir, err := os.MkdirTemp("", "echomem-peers-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	if b.binary == "" {
		b.binary = filepath.Join(dir, "echomem")
		if out, err := exec.CommandContext(ctx, "go", "-C", "../..", "build", "-o", b.binary, "./cmd/echomem").CombinedOutput(); err != nil {
			return fmt.Errorf("building: %w\n%s", err, out)
		}
	}
	for range *rounds {
		if err := b.round(ctx, names, filepath.Join(dir, "stores")); err != nil {
			return err
		}
		b.load.Seed++
	}
	return nil
}

// round runs each system once. The ratio is the first system's CPU in all over each one's.
func (b *bench) round(ctx context.Context, names []string, dir string) error {
	fmt.Printf("%d nodes with %d claims, %g a second (%g in bursts) for %v, seed %d\n",
		b.nodes, b.preload, b.load.Rate, b.load.Rate*b.load.Burst, b.load.Duration, b.load.Seed)
	fmt.Printf("%-17s %7s %7s %6s %7s %7s %7s %10s %9s %8s\n", "system", "CPU µs", "in all", "ratio", "disk B", "p50 ms", "p99 ms", "worst p99", "received", "missing")
	var first float64
	for i, name := range names {
		r, err := b.run(ctx, name, dir)
		if err = errors.Join(err, os.RemoveAll(dir)); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if i == 0 {
			first = r.AllCPU
		}
		fmt.Printf("%-17s %7.1f %7.1f %6.3f %7.0f %7.0f %7.0f %10.0f %9.2f %8d  %s\n",
			name, r.CPU, r.AllCPU, first/r.AllCPU, r.Disk, r.Latency.P50, r.Latency.P99, r.WorstP99, r.Received, r.Missing, r.Note)
	}
	return nil
}

func (b *bench) run(ctx context.Context, system, dir string) (row, error) {
	opts := b.load
	switch system {
	case echomem:
		return b.runEchomem(ctx, cluster.Launch{Binary: b.binary}, opts)
	case echomemLibrary:
		return b.runEchomem(ctx, cluster.Launch{Binary: b.binary, Env: []string{libraryOnly}}, opts)
	case echomemBefore:
		opts.Findings = 0 // it may count findings by other rules; each claim's count is still checked
		return b.runEchomem(ctx, cluster.Launch{Binary: b.before}, opts)
	}
	return b.runOther(ctx, system, dir)
}
