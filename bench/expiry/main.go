// Command expiry loads a lab that retains a little with many times as much. It reports
// how the disk and memory go, and what a claim costs. A wiped node then fills
// again, which shows how much disk the kept claims need.
//
//	go build -o bin/ ./cmd/echomem && go run ./bench/expiry
//
// With -all the lab has no policy, for comparing the CPU. With -runaway one agent floods it meanwhile.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"syscall"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/internal/tools/load"
)

var topics = flag.Int("topics", 1, "how many sets of subjects the traffic goes through; with one, the hottest findings never end")

var rest = flag.Duration("rest", 20*time.Second, "with -total, how long the lab is left to make its last drops")

func main() {
	log.SetFlags(0)
	opts, policy, lab := load.Defaults(), client.Retention{}, load.Lab{}
	flag.StringVar(&lab.Launch.Binary, "echomem", "bin/echomem", "the echomem program")
	flag.StringVar(&lab.ProfileDir, "profile", "", "write each node's CPU profile to this folder")
	flag.IntVar(&policy.Claims, "claims", 20_000, "claims to retain")
	flag.IntVar(&policy.KeepCount, "keep-count", 2, "the count from which a finding stays")
	flag.IntVar(&policy.Total, "total", 0, "claims to retain in all")
	flag.BoolVar(&policy.Reach, "reach", false, "refuse what rests on a claim from before the horizon")
	flag.Float64Var(&opts.Retractions, "retractions", opts.Retractions, "the share of claims that are retractions")
	flag.Float64Var(&opts.Runs, "runs", opts.Runs, "the share of observations that have a run")
	flag.DurationVar(&policy.Step, "step", time.Second, "the policy's step")
	flag.Float64Var(&opts.Rate, "rate", opts.Rate, "claims a second")
	flag.IntVar(&opts.Batch, "batch", opts.Batch, "claims in each request")
	flag.StringVar(&opts.Text, "text", opts.Text, load.TextUsage)
	flag.Uint64Var(&opts.Seed, "seed", opts.Seed, "seed of the traffic")
	nodes := flag.Int("nodes", 16, "nodes in the lab")
	times := flag.Int("times", 11, "how many times as many claims to take in as are retained")
	episode := flag.Float64("episode", 0.5, "claims cite only those of their own episode, which is this share of the retained")
	all := flag.Bool("all", false, "set no policy")
	flag.Parse()
	opts.Burst, opts.Episode = 1, int(*episode*float64(policy.Claims))
	opts.Window = time.Duration(float64(policy.Claims) / opts.Rate * float64(time.Second))
	opts.Duration = time.Duration(*times) * opts.Window
	if *all {
		policy = client.Retention{}
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := lab.Start(ctx, cluster.Plan{Nodes: *nodes})
	if err == nil {
		err = measure(ctx, &lab, policy, opts)
	}
	stop()
	if err = errors.Join(err, lab.Close()); err != nil {
		log.Fatal("expiry: ", err)
	}
}

func measure(ctx context.Context, lab *load.Lab, policy client.Retention, opts load.Options) error {
	if policy.Claims > 0 {
		admin, err := cluster.NewAdmin(filepath.Join(lab.Dir, cluster.AuthorityFile), lab.Nodes[0].Client(0))
		if err == nil {
			_, err = admin.Retain(ctx, policy)
		}
		if err != nil {
			return err
		}
	}
	loading, loaded := context.WithCancel(ctx)
	var watching sync.WaitGroup
	var last peaks
	watching.Go(func() { last = watch(loading, lab, opts.Window) })
	report, err := loadTopics(ctx, lab, opts)
	loaded()
	watching.Wait()
	if err != nil {
		return err
	}
	if policy.Claims > 0 {
		if err := refill(ctx, lab, policy, last); err != nil {
			return err
		}
	}
	fmt.Printf("%d counts and %d findings were right; %d of %d publishes got 201, at p99 %.0f ms; worst node's p99 %.0f ms; %.1f µs of CPU a claim a node\n",
		report.CountsChecked, report.FindingsChecked, report.Stored().N, report.Offered(), report.Stored().P99, report.Counted.NodeP99.Worst, report.CPU.Mean)
	return nil
}

// loadTopics makes one run for each topic, since each run has subjects of its own. It returns the report with the worst p99.
func loadTopics(ctx context.Context, lab *load.Lab, opts load.Options) (worst *load.Report, err error) {
	var report *load.Report
	opts.Duration /= time.Duration(*topics)
	for i := 0; i < *topics && err == nil; i++ {
		// The nodes cannot agree while the runaway goes on.
		nodes, stop := startRunaway(ctx, lab.Nodes)
		stop = sync.OnceFunc(stop)
		timer := time.AfterFunc(opts.Warmup+opts.Duration, stop)
		if report, err = load.Run(ctx, nodes, opts); err == nil && report.Wrong > 0 {
			err = errors.New(report.String())
		} else if err == nil && (worst == nil || report.Counted.NodeP99.Worst > worst.Counted.NodeP99.Worst) {
			worst = report
		}
		timer.Stop()
		stop()
	}
	return worst, err
}

// peaks is the most that any node had in a span of time.
type peaks struct {
	from                                  time.Time
	taken, held, disk, log, index, memory float64
}

// watch prints the peaks of each window, and returns those of the last.
func watch(ctx context.Context, lab *load.Lab, window time.Duration) (last peaks) {
	const looks = 16
	fmt.Println("taken in    held  disk MB  log MB  index MB  memory MiB   (the most on any node, in each span)")
	for {
		p := peaks{from: time.Now()}
		for i := range looks {
			select {
			case <-ctx.Done():
				return last
			case <-time.After(window / looks):
			}
			for _, n := range lab.Nodes {
				p.disk = max(p.disk, diskOf(lab, n))
				p.log, p.index = max(p.log, sizeOf(dataOf(lab, n), "log")), max(p.index, sizeOf(dataOf(lab, n), "index"))
			}
			// A scrape costs a node more than a claim does, so they take turns.
			if r, err := load.Scrape(ctx, http.DefaultClient, lab.Nodes[i%len(lab.Nodes)]); err == nil {
				p.taken, p.held, p.memory = max(p.taken, r.Claims), max(p.held, r.Held), max(p.memory, r.Memory)
			}
		}
		fmt.Printf("%8.0f %7.0f %8.1f %7.1f %9.1f %11.0f\n", p.taken, p.held, p.disk/1e6, p.log/1e6, p.index/1e6, p.memory/(1<<20))
		last = p
	}
}

func dataOf(lab *load.Lab, n cluster.Node) string { return filepath.Join(lab.NodeDir(n), node.DataDir) }

func diskOf(lab *load.Lab, n cluster.Node) float64 { return sizeOf(dataOf(lab, n)) }

// sizeOf passes over the files that go while it looks.
func sizeOf(path ...string) (bytes float64) {
	_ = filepath.WalkDir(filepath.Join(path...), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				bytes += float64(info.Size())
			}
		}
		return nil
	})
	return bytes
}

// refill wipes a node, lets it fill, and has it verify what it holds.
func refill(ctx context.Context, lab *load.Lab, policy client.Retention, last peaks) error {
	n := lab.Nodes[0]
	if policy.Total > 0 {
		time.Sleep(*rest)
	}
	atRest := diskOf(lab, n)
	if err := errors.Join(lab.Processes[0].Stop(), os.RemoveAll(dataOf(lab, n)), lab.Restart(ctx, 0)); err != nil {
		return err
	}
	var own, other client.Status
	for began := time.Now(); own.Digest == "" || own.Digest != other.Digest; time.Sleep(100 * time.Millisecond) {
		var err, otherErr error
		own, err = n.Client(0).Status(ctx)
		other, otherErr = lab.Nodes[1].Client(0).Status(ctx)
		if err = errors.Join(err, otherErr); err != nil {
			return err
		} else if time.Since(began) > time.Minute {
			return fmt.Errorf("the wiped node has %d claims, and its peer %d", own.Claims, other.Claims)
		}
	}
	if err := lab.Processes[0].Stop(); err != nil {
		return err
	}
	needed := diskOf(lab, n)
	fmt.Printf("a wiped node took the %d kept claims, in %.1f MB; the last span's peak is %.2f times that, and the disk at rest %.2f\n",
		own.Claims, needed/1e6, last.disk/needed, atRest/needed)
	// What the policy keeps swings with the episodes, and the run may end at any point of one.
	older, err := mostOlderKept(lab, last.from)
	if err != nil {
		return err
	}
	kept := float64(policy.Claims + older)
	fmt.Printf("from that span on the policy kept up to %.0f claims; scaled up to those, the peak is %.2f times what they need\n", kept, last.disk/(needed*kept/float64(own.Claims)))
	verified, err := node.Verify(ctx, lab.NodeDir(n), nil, func(_, _ uint64) {})
	if err == nil && len(verified.Problems) > 0 {
		err = fmt.Errorf("it does not verify: %v", verified.Problems)
	}
	return err
}

var collectedLine = regexp.MustCompile(`(?m)^time=(\S+) .*msg=collected .*older_kept=(\d+)`)

// mostOlderKept returns the most claims from before its horizon that a collection on the last node has left, since a time.
func mostOlderKept(lab *load.Lab, since time.Time) (most int, err error) {
	text, err := os.ReadFile(filepath.Join(lab.NodeDir(lab.Nodes[len(lab.Nodes)-1]), cluster.LogFile))
	for _, line := range collectedLine.FindAllStringSubmatch(string(text), -1) {
		at, timeErr := time.Parse(time.RFC3339, line[1])
		older, numberErr := strconv.Atoi(line[2])
		err = errors.Join(err, timeErr, numberErr)
		if at.After(since) {
			most = max(most, older)
		}
	}
	return most, err
}
