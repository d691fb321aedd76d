//go:build linux

// Command store fills one node's store through the verifying path, in stages. At
// each it reports what a claim cost, kills the store, times its restart and its
// reads, and checks the answers.
//
//	go run ./bench/store -dir /tmp/full -millions 1,10,100,200
//
// With -keep it collects as a node does, and -millions counts all that it has taken in.
// With -serve it ends by running a node on a small machine, under ingest and skewed reads.
// With -retain too, that node cuts its store meanwhile.
// With -leaf it ends by measuring what live claims cost a real leaf that holds the store.
// With -cut it ends by measuring a drop on three real nodes.
//
// A later run with the same folder and workload carries on from the last stage.
// A small claim takes about 300 bytes of disk, and 40 more in the ledger.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tallowreach.example/echomem/internal/tools/load/traffic"
)

var (
	dir         = flag.String("dir", "", "the lab's folder, made if it is missing")
	ledgerPath  = flag.String("ledger", "", "the file that keeps the claims' ids (default DIR/ledger)")
	millions    = flag.String("millions", "1,2,5", "the store's size after each stage, in millions of claims")
	seed        = flag.Uint64("seed", 1, "seed of the workload")
	agents      = flag.Int("agents", 4000, "agents on each node")
	large       = flag.Bool("large", false, "add bodies and evidence, for about 700 bytes a claim")
	summaries   = flag.Int("summaries", 1, "derivations with 32 to 255 parents in 10,000 claims")
	reach       = flag.Float64("reach", 0, "cite no claim that is over so many millions of claims old, so that a policy may drop those")
	cores       = flag.Int("cores", 8, "cores for the store; GOMAXPROCS limits the signing")
	batch       = flag.Int("batch", traffic.WaveSize, "claims in each call of Ingest; a live wave has about 200")
	sweep       = flag.Int("sweep", 0, "MiB of other memory to touch between calls, as a busy machine does; its time is not counted")
	trusted     = flag.Bool("trusted", false, "skip the signature checks, to see the rest more clearly")
	samples     = flag.Int("samples", 1000, "claims and subjects to read and check at each stage; 0 skips the reads")
	differences = flag.Int("differences", 10, "claims to reconcile at each stage; 0 skips that")
	profile     = flag.String("profile", "", "write the CPU profile of the last stage's ingest to this file")
	child       = flag.Bool("child", false, "be the store's process (set by the command itself)")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal("store: ", err)
	}
}

func run() error {
	stages, err := parseStages(*millions)
	if err != nil {
		return err
	}
	if *dir == "" {
		return errors.New("-dir is required")
	}
	l, err := openLab(*dir, *agents)
	if err != nil {
		return err
	}
	defer releasePorts()
	if *child {
		return runChild(l)
	}
	ids, err := openLedger(cmp.Or(*ledgerPath, filepath.Join(*dir, "ledger")), slices.Max(stages)+servedRoom())
	if err != nil {
		return err
	}
	a, err := newAuthor(l, traffic.Archive{Seed: *seed, Agents: len(l.keyFiles), Large: *large, Summaries: *summaries, Kept: cmp.Or(kept(), int(*reach*1e6))}, ids)
	for _, upTo := range stages {
		if err == nil && upTo >= ids.claims() {
			err = runStage(l, a, upTo, upTo == slices.Max(stages))
		}
	}
	if err == nil && *readRates != "" {
		return runServed(l, a)
	}
	if err == nil && *leafRate > 0 {
		return runLeaf(l, a)
	}
	if err == nil && *cutShare > 0 {
		return runCut(l, ids.claims())
	}
	return err
}

func parseStages(list string) (stages []int, err error) {
	for field := range strings.SplitSeq(list, ",") {
		size, err := strconv.ParseFloat(field, 64)
		if err != nil || size*1e6 < traffic.WaveSize {
			return nil, fmt.Errorf("-millions: %q is not a number of at least 0.01", field)
		}
		stages = append(stages, int(size*1e6))
	}
	return stages, nil
}

func runStage(l *lab, a *author, upTo int, last bool) error {
	if added := float64(upTo - a.ledger.claims()); added > 0 {
		r, err := a.fill(upTo)
		if err != nil {
			return err
		}
		held := float64(r.Stats.Claims)
		fmt.Printf("%d claims, %d findings: a claim took %.2f µs of CPU and %.2f in Ingest; it has %.1f bytes of index and %.1f of log; private memory peaked at %d MiB\n",
			r.Stats.Claims, r.Stats.Findings, 1e6*r.CPU.Seconds()/added, 1e6*r.Ingesting.Seconds()/added,
			float64(r.Stats.IndexBytes)/held, float64(r.Stats.LogBytes)/held, r.PeakPrivate>>20)
		r.Keeping.print(added)
	}
	if kept() > 0 {
		return probeKept(l, a, last)
	}
	if *samples == 0 {
		return nil
	}
	if err := runProbes(l, a); err != nil || *differences == 0 {
		return err
	}
	return errors.Join(probeReconcile(l, a, "reconcile recent", 1000), probeReconcile(l, a, "reconcile scattered", upTo))
}
