// Command catchup measures how fast a wiped node refills from its peers, pinned
// to a given number of cores, and what a refill does to the peers' latency.
//
//	go build -o bin/ ./cmd/echomem && go run ./bench/catchup
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/load"
)

var (
	binary   = flag.String("echomem", "bin/echomem", "the echomem program")
	nodes    = flag.Int("nodes", 3, "nodes in the lab")
	agents   = flag.Int("agents", 4000, "agents in the lab")
	claims   = flag.Int("claims", 1_000_000, "claims to refill")
	seed     = flag.Uint64("seed", 1, "seed of the traffic")
	cores    = flag.String("cores", "1,8", "the refilling node's cores, for each refill")
	findings = flag.Int("findings", 500, "findings whose counts to check; 0 for 9f18561, which counted no derivations")
	profile  = flag.String("profile", "", "write each node's last CPU profile to this folder")
)

// wiped is the node that refills.
const wiped = 0

// A child inherits the cores of the thread that starts it.
func init() { runtime.LockOSThread() }

func main() {
	log.SetFlags(0)
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal("catchup: ", err)
	}
}

func run() (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	lab := &load.Lab{Launch: cluster.Launch{Binary: *binary}, ProfileDir: *profile}
	defer func() { err = errors.Join(err, lab.Close()) }()
	if err := lab.Start(ctx, cluster.Plan{Nodes: *nodes, AgentsPerNode: *agents / max(1, *nodes)}); err != nil {
		return err
	}
	opts := load.Defaults()
	opts.Seed, opts.Preload, opts.Duration, opts.Findings = *seed, *claims, 5*time.Second, *findings
	if err := underLoad(ctx, lab, opts, "no refill"); err != nil {
		return err
	}
	n := 0
	for field := range strings.SplitSeq(*cores, ",") {
		if n, err = strconv.Atoi(field); err != nil {
			return err
		}
		if err := refillAlone(ctx, lab, n); err != nil {
			return err
		}
	}

	opts.Preload, opts.Warmup, opts.Faulty = 0, 0, []string{lab.Nodes[wiped].Name}
	var group errgroup.Group
	group.Go(func() error { return underLoad(ctx, lab, opts, "during a refill") })
	_, err = refill(ctx, lab, n)
	return errors.Join(err, group.Wait())
}

func underLoad(ctx context.Context, lab *load.Lab, opts load.Options, label string) error {
	report, err := load.Run(ctx, lab.Nodes, opts)
	if err != nil {
		return err
	}
	if report.Wrong > 0 {
		return errors.New(report.String())
	}
	fmt.Printf("%s: p99 %.0f ms to counted and %.1f ms to a 201, at %g claims a second\n",
		label, report.Counted.NodeP99.Worst, report.Stored().P99, opts.Rate)
	return nil
}

// refillAlone times a refill in a quiet lab, and checks what the node then holds.
func refillAlone(ctx context.Context, lab *load.Lab, cores int) error {
	took, err := refill(ctx, lab, cores)
	if err != nil {
		return err
	}
	got, err := lab.Nodes[wiped].Client(0).Status(ctx)
	if err != nil {
		return err
	}
	want, err := lab.Nodes[wiped+1].Client(0).Status(ctx)
	if err != nil {
		return err
	}
	if got.Digest != want.Digest {
		return fmt.Errorf("the node is ready with %d claims, and its peer holds %d", got.Claims, want.Claims)
	}
	fmt.Printf("%d cores: %d claims in %.2f s, %.0f a second, %.0f bytes received for each\n", cores, got.Claims,
		took.Seconds(), float64(got.Claims)/took.Seconds(), float64(got.PeerBytesReceived)/float64(got.Claims))
	return nil
}

// refill wipes a node, and returns the time from its start until it is ready.
func refill(ctx context.Context, lab *load.Lab, cores int) (took time.Duration, err error) {
	if err := lab.Processes[wiped].Stop(); err != nil {
		return 0, err
	}
	if err := os.RemoveAll(filepath.Join(lab.NodeDir(lab.Nodes[wiped]), "data")); err != nil {
		return 0, err
	}
	var all, few unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return 0, err
	}
	for cpu := 0; few.Count() < min(cores, all.Count()); cpu++ {
		if all.IsSet(cpu) {
			few.Set(cpu)
		}
	}
	if err := unix.SchedSetaffinity(0, &few); err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, unix.SchedSetaffinity(0, &all)) }()
	lab.Launch.Env = []string{"GOMAXPROCS=" + strconv.Itoa(cores)}
	began := time.Now()
	err = lab.Restart(ctx, wiped)
	return time.Since(began), err
}
