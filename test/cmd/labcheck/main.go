// Labcheck loads a running lab, records what its clients sent and got, audits
// what the nodes hold, and checks the record against the promises. Faults come
// from outside; it only needs to reach every node's API. docs/internals/checking.md says
// how to use it.
//
// It exits with 0 if every promise was kept, 1 if one was broken, and 2 if it could not tell.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"tallowreach.example/echomem/test/checker"
	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/workload"
)

var (
	cluster  = flag.String("cluster", "", "the lab's cluster.json; without it, only check an existing -history")
	path     = flag.String("history", "history.jsonl.gz", "the recorded history")
	duration = flag.Duration("for", time.Minute, "how long to publish; SIGINT or SIGTERM ends it early. End all faults by then")
	seed     = flag.Uint64("seed", 1, "seed of the workload")
	rate     = flag.Float64("rate", 1333, "claims a second, over the whole lab")
	reads    = flag.Float64("reads", 200, "rounds of reads a second, over the whole lab")
	hearsay  = flag.Float64("hearsay", 0.1, "share of relays and derivations that cite any node's claims, across a split too")
	feeds    = flag.Int("feeds", 8, "nodes whose feed is followed, for order and delays")
	watches  = flag.Int("watches", 4, "nodes whose watch is followed, for rises and falls")
	steady   = flag.Bool("steady", false, "publish without bursts and long bodies")
	plain    = flag.Bool("plain", false, "publish no retractions, runs or resolves")
	resolves = flag.Bool("resolves", true, "publish resolves, which a lab takes from feature level 2")
	timeout  = flag.Duration("timeout", 5*time.Second, "how long a call waits before its outcome is unknown")
	whole    = flag.Int("whole", 2, "nodes that list all their claims in the audit; the rest are sampled")
	patience = flag.Duration("patience", 5*time.Minute, "how long to wait for agreement before auditing all the same")
	within   = flag.Duration("agree-within", time.Minute, "how soon after the load ends all nodes must agree")
	notes    = flag.String("notes", "", "a file of JSON lines that says what you did to the lab, and when")
	clocks   = flag.Duration("clock-error", 100*time.Millisecond, "how far the nodes' clocks may be from this machine's")
	untimed  = flag.String("untimed", "", "nodes that are not followed, and whose claims are left out of the delays, separated by commas")
	refusals = flag.String("refusals", "", "also write every call that was refused or not answered to this file")
	window   = flag.Duration("window", 10*time.Second, "length of each line of the timeline; each noted fault starts a new one")
	stay     = flag.Duration("stay", 0, "how long to go on comparing the nodes once they agree")
	retries  = flag.Int("retries", 5, "how often the audit asks again for an answer that does not come; the report counts those")
	restarts = flag.Bool("restarts", false, "poll each node, and leave it out of the timeline from when it stops until it is ready again")
	await    = flag.Bool("await", false, "only wait until every node is ready and reaches all, and name the trees' roots")
	progress = flag.Duration("progress", 10*time.Second, "how often to log how the lab stands")
	others   = flag.Bool("others", false, "allow claims from other writers and earlier runs")
	jsonPath = flag.String("json", "", "also write the report to this file as JSON")
)

func main() {
	flag.Parse()
	debug.SetGCPercent(300) // collections would count as the nodes' delays
	log.SetFlags(log.Ltime | log.LUTC)
	if *await {
		if err := awaitWhole(); err != nil {
			log.Print(err)
			os.Exit(2)
		}
		return
	}
	report, err := run()
	if err != nil {
		log.Print(err)
		os.Exit(2)
	}
	fmt.Printf("%s\n\n%s\n%v\n", checker.Table(report.Timeline), checker.Table(report.Phases), report)
	if len(report.Violations) > 0 {
		os.Exit(1)
	}
}

func run() (*checker.Report, error) {
	options := checker.Options{
		AgreeWithin: *within, Others: *others, ClockError: *clocks, Untimed: untimedNodes(), Window: *window,
	}
	if *cluster != "" {
		if err := record(); err != nil {
			return nil, err
		}
	}
	log.Printf("checking %s", *path)
	report, err := checker.Check(func(visit func(*history.Event)) error {
		return errors.Join(history.Notes(*notes)(visit), history.File(*path)(visit))
	}, options)
	if err != nil {
		return nil, err
	}
	if report.Held == 0 && len(report.Violations) == 0 {
		return nil, errors.New("the lab took no claim, so nothing was checked")
	}
	if *refusals != "" {
		var lines strings.Builder
		for _, refusal := range report.Refusals {
			fmt.Fprintln(&lines, refusal)
		}
		if err := os.WriteFile(*refusals, []byte(lines.String()), 0o644); err != nil {
			return nil, err
		}
	}
	if *jsonPath == "" {
		return report, nil
	}
	text, err := json.MarshalIndent(report, "", " ")
	return report, errors.Join(err, os.WriteFile(*jsonPath, text, 0o644))
}

func untimedNodes() map[string]bool {
	nodes := map[string]bool{}
	for name := range strings.SplitSeq(*untimed, ",") {
		nodes[name] = true
	}
	return nodes
}

func record() error {
	nodes, err := httpapi.LoadCluster(*cluster)
	if err != nil {
		return err
	}
	recorder, err := history.Create(*path)
	if err != nil {
		return err
	}
	log.Printf("publishing %v claims a second on %d nodes for %v", *rate, len(nodes), *duration)
	load := workload.Start(workload.Config{
		Nodes: nodes, Seed: *seed, Rate: *rate, Reads: *reads, Hearsay: *hearsay, Timeout: *timeout,
		Withdrawals: !*plain, Resolves: !*plain && *resolves, Bursts: !*steady, Feeds: *feeds, Watches: *watches, Unfollowed: untimedNodes(),
		Restarts: *restarts,
	}, recorder)
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	go logProgress(ctx, nodes)
	awaitEndOfLoad()
	ended := history.Now()
	log.Printf("load ended; %d turns were skipped on nodes that did not answer; auditing", load.Stop())
	gone, err := nodesThatLeft()
	load.Audit(workload.Audit{Since: ended, Patience: *patience, Stay: *stay, Retries: *retries, Whole: *whole, Gone: gone})
	return errors.Join(err, recorder.Close())
}

func nodesThatLeft() (map[string]bool, error) {
	gone := map[string]bool{}
	return gone, history.Notes(*notes)(func(e *history.Event) {
		if e.Op == history.Left {
			gone[e.Node] = true
		}
	})
}

func awaitEndOfLoad() {
	ctx, release := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer release()
	select {
	case <-ctx.Done():
	case <-time.After(*duration):
	}
}
