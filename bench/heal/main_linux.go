// Command heal splits a lab in half, gives each half the claims of a long split, and times the heal on few cores while
// the lab's peak load goes on. It needs nftables and a network namespace of its own.
//
//	go build -o bin/ ./cmd/echomem ./bench/heal && unshare -rn bin/heal
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/tools/load"
)

var (
	binary   = flag.String("echomem", "bin/echomem", "the echomem program")
	nodes    = flag.Int("nodes", 4, "nodes in the lab, an even number")
	agents   = flag.Int("agents", 4000, "agents in the lab")
	minutes  = flag.Float64("minutes", 60, "how long the split lasted, at the lab's peak")
	fill     = flag.Float64("fill", 20_000, "claims a second at which each half is given its claims")
	cores    = flag.Float64("cores", 0.5, "cores for each node in the heal; with less than 1, nodes share a core")
	live     = flag.Duration("live", time.Minute, "how long the load goes on after the split has ended")
	rate     = flag.Float64("rate", load.Defaults().Rate, "claims a second of that load; 0 for none")
	seed     = flag.Uint64("seed", 1, "seed of the traffic")
	text     = flag.String("text", load.Defaults().Text, load.TextUsage)
	findings = flag.Int("findings", 500, "findings whose counts to check; 0 for 9f18561, which counted no derivations")
	save     = flag.String("save", "", "leave the split lab in this folder, and do not heal it")
	from     = flag.String("from", "", "heal a copy of the lab that was saved in this folder")
	profile  = flag.String("profile", "", "write each node's CPU profile to this folder")
	logs     = flag.String("logs", "", "copy each node's log to this folder")
	verbose  = flag.Bool("v", false, "print the fewest, median and most claims as the heal goes on")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal("heal: ", err)
	}
}

func run() (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if devices, err := net.Interfaces(); err != nil || len(devices) > 1 || devices[0].Flags&net.FlagUp != 0 {
		return errors.Join(errors.New("it changes packet filters, so start it with unshare -rn"), err)
	}
	if err := command("ip", "link", "set", "lo", "up"); err != nil {
		return err
	}
	dir := *save
	if dir == "" {
		if dir, err = os.MkdirTemp("", "echomem-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	}
	lab, processes, err := start(ctx, dir)
	defer func() { err = errors.Join(err, cluster.StopAll(processes)) }()
	if err == nil && *from == "" {
		err = fillHalves(ctx, lab.Nodes)
	}
	if err != nil || *save != "" {
		return err
	}
	if *retain > 0 {
		if err := setPolicy(ctx, dir, lab.Nodes); err != nil {
			return err
		}
	}
	if err := pin(processes); err != nil {
		return err
	}
	err = measure(ctx, lab.Nodes)
	for _, node := range lab.Nodes {
		if *logs != "" {
			err = errors.Join(err, command("cp", filepath.Join(lab.NodeDir(node), cluster.LogFile), filepath.Join(*logs, node.Name+".log")))
		}
	}
	return err
}

func command(name string, args ...string) error {
	if output, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", name, err, output)
	}
	return nil
}

// split drops the packets between the halves, whose hosts are 127.0.1.x and 127.0.2.x.
func split() error {
	return command("nft", `flush ruleset; table ip split { chain input { type filter hook input priority 0;
		ip saddr 127.0.1.0/24 ip daddr 127.0.2.0/24 drop; ip saddr 127.0.2.0/24 ip daddr 127.0.1.0/24 drop; }; }`)
}

func heal() error { return command("nft", "flush ruleset") }

// start returns a lab that is split, and whose halves are both ready.
func start(ctx context.Context, dir string) (lab *cluster.Cluster, processes []*cluster.Process, err error) {
	// Under a quota of less than two cores, Go runs on two processors.
	launch := cluster.Launch{Binary: *binary, Env: []string{fmt.Sprint("GOMAXPROCS=", max(2, int(*cores)))}}
	if *from != "" {
		launch.Args = []string{"--assume-ready"} // half a lab is no majority
		err = errors.Join(command("cp", "-a", *from+"/.", dir), split())
	} else {
		err = found(dir)
	}
	if err != nil {
		return nil, nil, err
	}
	if lab, err = cluster.Load(dir); err != nil {
		return nil, nil, err
	}
	for _, node := range lab.Nodes {
		launch := launch
		if *profile != "" {
			launch.Args = append([]string{"--cpu-profile", filepath.Join(*profile, node.Name+".prof")}, launch.Args...)
		}
		p, err := lab.Start(node, launch)
		if err != nil {
			return nil, processes, err
		}
		processes = append(processes, p)
	}
	if err = errors.Join(cluster.WaitReady(ctx, processes...), split()); err == nil {
		time.Sleep(6 * time.Second) // for each half to make its own tree
	}
	return lab, processes, err
}

func found(dir string) error {
	var hosts []string
	for i := range *nodes {
		hosts = append(hosts, fmt.Sprintf("127.0.%d.%d", 1 + 2*i / *nodes, 1+i))
	}
	return command(*binary, "cluster", "init", "--dir", dir, fmt.Sprint("--nodes=", *nodes),
		fmt.Sprint("--agents-per-node=", *agents / *nodes), "--hosts", strings.Join(hosts, ","))
}

// eachHalf runs a load on both halves at once.
func eachHalf(all []cluster.Node, seed uint64, run func(half []cluster.Node, opts load.Options) error) error {
	var group errgroup.Group
	for i, half := range [][]cluster.Node{all[:len(all)/2], all[len(all)/2:]} {
		opts := load.Defaults()
		opts.Text = *text
		opts.Seed, opts.Rate, opts.Burst, opts.Reads, opts.Warmup, opts.NoFeeds = 2*seed+uint64(i), opts.Rate/2, 1, 0, 0, true
		group.Go(func() error { return run(half, opts) })
		time.Sleep(10 * time.Millisecond) // a run's subjects name the millisecond at which it began
	}
	return group.Wait()
}

func fillHalves(ctx context.Context, all []cluster.Node) error {
	want := *minutes * 60 * load.Defaults().Rate / 2
	var group errgroup.Group
	group.Go(func() error {
		return publishOrphans(ctx, all, int(*orphans*want), time.Duration(want / *fill * float64(time.Second)))
	})
	group.Go(func() error {
		return eachHalf(all, *seed, func(half []cluster.Node, opts load.Options) error { return fillHalf(ctx, half, want, opts) })
	})
	return group.Wait()
}

// fillHalf publishes until a half holds its share of the split, making up for any claims that it has refused.
func fillHalf(ctx context.Context, half []cluster.Node, want float64, opts load.Options) error {
	opts.Rate, opts.Batch, opts.Findings = *fill, 20, 0
	for held := 0.0; held < want; opts.Seed += 1000 {
		opts.Duration = time.Duration((want - held + 1000) / opts.Rate * float64(time.Second))
		report, err := load.Run(ctx, half, opts)
		if err != nil {
			return err
		} else if !report.Agreement.Agreed || report.Wrong > 0 {
			return errors.New(report.String())
		}
		held = float64(report.Agreement.Claims)
	}
	return nil
}

// pin gives each node its cores. Nodes that share one are of the same half.
func pin(processes []*cluster.Process) error {
	var all unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return err
	}
	var free []string
	for cpu := 0; len(free) < all.Count(); cpu++ {
		if all.IsSet(cpu) {
			free = append(free, strconv.Itoa(cpu))
		}
	}
	for i, p := range processes {
		first := int(float64(i) * *cores)
		last := first + max(1, int(*cores))
		if last > len(free) {
			return fmt.Errorf("%d cores are too few for %d nodes", len(free), len(processes))
		}
		if err := command("taskset", "-apc", strings.Join(free[first:last], ","), strconv.Itoa(p.PID())); err != nil {
			return err
		}
	}
	return nil
}
