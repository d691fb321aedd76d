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
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/internal/tools/load"
)

var (
	binary   = flag.String("echomem", "bin/echomem", "the echomem program")
	nodes    = flag.Int("nodes", 3, "nodes in the lab")
	agents   = flag.Int("agents", 4000, "agents in the lab")
	claims   = flag.Int("claims", 1_000_000, "claims to refill")
	seed     = flag.Uint64("seed", 1, "seed of the traffic")
	text     = flag.String("text", load.Defaults().Text, load.TextUsage)
	cores    = flag.String("cores", "1,8", "the refilling node's cores, for each refill")
	together = flag.Int("together", 1, "nodes that refill at once under load, each on the last of -cores")
	compress = flag.Bool("compress", false, "turn on the compress setting of the node that refills alone")
	findings = flag.Int("findings", 500, "findings whose counts to check; 0 for 9f18561, which counted no derivations")
	profile  = flag.String("profile", "", "write each node's last CPU profile to this folder")
)

// wiped is the node that refills alone.
const wiped = 0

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
	opts.Text = *text
	opts.Seed, opts.Preload, opts.Duration, opts.Findings = *seed, *claims, 5*time.Second, *findings
	if err := underLoad(ctx, lab, opts, "no refill"); err != nil {
		return err
	}
	if *compress {
		if err := turnOnCompress(lab); err != nil {
			return err
		}
	}
	n := 0
	for field := range strings.SplitSeq(*cores, ",") {
		if n, err = strconv.Atoi(field); err != nil {
			return err
		}
		lab.Launch.Env = []string{"GOMAXPROCS=" + field}
		if err := refillAlone(ctx, lab, n); err != nil {
			return err
		}
	}

	opts.Preload, opts.Warmup = 0, 0
	if err := underLoad(ctx, lab, opts, "no refill, again"); err != nil {
		return err
	}
	var group errgroup.Group
	for i, member := range lab.Nodes[:*together] {
		opts.Faulty = append(opts.Faulty, member.Name)
		group.Go(func() error {
			took, err := refill(ctx, lab, i, n)
			fmt.Printf("%s refilled under load in %.1f s\n", member.Name, took.Seconds())
			return err
		})
	}
	return errors.Join(underLoad(ctx, lab, opts, "during a refill"), group.Wait())
}

func turnOnCompress(lab *load.Lab) error {
	path := filepath.Join(lab.NodeDir(lab.Nodes[wiped]), node.SettingsFile)
	settings, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append([]byte("compress = true\n"), settings...), 0o600)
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
	took, err := refill(ctx, lab, wiped, cores)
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

// refill wipes a node, and returns the time from its start, on cores that no other refill has, until it is ready.
func refill(ctx context.Context, lab *load.Lab, index, cores int) (took time.Duration, err error) {
	if err := lab.Processes[index].Stop(); err != nil {
		return 0, err
	}
	if err := os.RemoveAll(filepath.Join(lab.NodeDir(lab.Nodes[index]), "data")); err != nil {
		return 0, err
	}
	runtime.LockOSThread() // a child inherits the cores of the thread that starts it
	defer runtime.UnlockOSThread()
	var all, few unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return 0, err
	} else if (index+1)*cores > all.Count() {
		return 0, fmt.Errorf("%d cores are too few", all.Count())
	}
	for cpu, skip := 0, index*cores; few.Count() < cores; cpu++ {
		if all.IsSet(cpu) {
			skip--
			if skip < 0 {
				few.Set(cpu)
			}
		}
	}
	if err := unix.SchedSetaffinity(0, &few); err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, unix.SchedSetaffinity(0, &all)) }()
	began := time.Now()
	err = lab.Restart(ctx, index)
	return time.Since(began), err
}
