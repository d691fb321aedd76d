package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/terminal"
	"tallowreach.example/echomem/internal/tools/load"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

func init() { commands = append(commands, newLoadCommand) }

type loadFlags struct {
	load.Options
	dir        string
	plan       cluster.Plan
	program    string
	profileDir string
	floods     []float64
	json       bool
}

func newLoadCommand() *cobra.Command {
	f := loadFlags{Options: load.Defaults()}
	cmd := &cobra.Command{
		Use:   "load (--nodes N | --dir D)",
		Short: "Load a lab with seeded traffic, check every count, and report the cost",
		Long: `Load a lab with seeded traffic, check every count, and report the cost.

Requests leave on schedule however slow the lab is, and every latency counts from
the scheduled time. The right counts are worked out here, and held against each
reply, each feed event and a sample of findings. The exit status is 0 if all were
right and the nodes ended with equal digests. Refusals for load are reported, and
are no failure; nor, with --dir, are nodes that die.

--flood adds plain observations from agents of their own, which are cheap enough to
overload a lab. The seeded traffic then shows how quiet agents fare. Each of several
rates gets a run, and the last lines give goodput and delay against offered load.

Claims cannot be deleted: do not load a lab whose content matters.`,
		Example: `  echomem load --nodes 32 --duration 2m
  echomem load --nodes 16 --rate 13333 --burst 1 --batch 20
  echomem load --nodes 4 --rate 100 --flood 10000,100000 --flood-batch 100
  echomem load --dir lab --faulty n0003,n0007 --window 1s --json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.IntVar(&f.plan.Nodes, "nodes", 0, "start this many nodes in $TMPDIR, and delete them afterwards")
	flags.IntVar(&f.plan.AgentsPerNode, "agents-per-node", cluster.DefaultAgentsPerNode, "with --nodes, the agents on each")
	flags.StringVar(&f.program, "echomem", "", "with --nodes, the program that they run (default this one)")
	flags.StringVar(&f.dir, "dir", "", "load the running lab that this folder's cluster.json describes")
	flags.Float64Var(&f.Rate, "rate", f.Rate, "claims a second, over the whole lab")
	flags.Float64Var(&f.Burst, "burst", f.Burst, "the rate for 1 to 3 s in every 20, as a multiple of --rate; 1 is steady")
	flags.DurationVar(&f.Duration, "duration", f.Duration, "length of the timed traffic")
	flags.Uint64Var(&f.Seed, "seed", f.Seed, "seed of the traffic")
	flags.StringVar(&f.Shape, "shape", f.Shape, "one of "+strings.Join(traffic.Shapes(), ", "))
	flags.StringVar(&f.Text, "text", f.Text, load.TextUsage)
	flags.Float64Var(&f.Retractions, "retractions", 0, "the share of claims that are retractions, such as 0.02")
	flags.Float64Var(&f.Runs, "runs", 0, "the share of observations that name a run, some of them another agent's")
	flags.IntVar(&f.Batch, "batch", f.Batch, "claims in each request")
	flags.Float64SliceVar(&f.floods, "flood", nil, "claims a second to offer as well, steadily; one run for each rate")
	flags.IntVar(&f.FloodBatch, "flood-batch", f.FloodBatch, "claims in each request of the flood")
	flags.IntVar(&f.FloodAgents, "flood-agents", f.FloodAgents, "the agents on each node that send the flood, and nothing else")
	flags.IntVar(&f.FloodNodes, "flood-nodes", 0, "flood only the first so many nodes (default all)")
	flags.IntVar(&f.Preload, "preload", f.Preload, "claims to publish first, untimed")
	flags.Float64Var(&f.Reads, "reads", f.Reads, "reads a second, over the whole lab")
	flags.DurationVar(&f.Warmup, "warmup", f.Warmup, "untimed traffic first, rising to the full rate")
	flags.DurationVar(&f.Window, "window", f.Window, "give latency for each span of this length")
	flags.DurationVar(&f.Idle, "idle", f.Idle, "afterwards, measure CPU at rest for this long")
	flags.DurationVar(&f.Settle, "settle", f.Settle, "how long the nodes may take to agree at the end")
	flags.IntVar(&f.Watch, "watch", f.Watch, "feeds to read (default: all of up to 128 nodes, else 64 spread evenly)")
	flags.IntVar(&f.Findings, "findings", f.Findings, "findings to check at the end, half of them the busiest")
	flags.StringSliceVar(&f.Faulty, "faulty", nil, "nodes that you will kill, freeze or cut off: loaded and checked, but not timed")
	flags.StringVar(&f.profileDir, "profile", "", "with --nodes, write each node's CPU profile to this folder")
	flags.BoolVar(&f.json, "json", false, "print the report as JSON")
	cmd.MarkFlagsOneRequired("nodes", "dir")
	for _, name := range []string{"nodes", "agents-per-node", "echomem", "profile"} {
		cmd.MarkFlagsMutuallyExclusive(name, "dir")
	}
	return cmd
}

func (f *loadFlags) run(cmd *cobra.Command) error {
	rates := f.floods
	if len(rates) == 0 {
		rates = []float64{0}
	}
	for _, f.Flood = range rates {
		if err := f.Validate(); err != nil {
			return err
		}
	}
	f.Progress = cmd.ErrOrStderr()
	var curve []*load.Report
	var failures error
	for _, f.Flood = range rates {
		report, err := f.runOnce(cmd)
		failures = errors.Join(failures, err)
		if report == nil {
			return failures
		}
		if report.Flood != nil && !f.json {
			curve = append(curve, report)
		}
	}
	if len(curve) == 0 {
		return failures
	}
	_, err := fmt.Fprint(cmd.OutOrStdout(), "\n", load.Curve(curve))
	return errors.Join(failures, err)
}

// runOnce prints the report that it returns. That is nil if the run could not be made.
func (f *loadFlags) runOnce(cmd *cobra.Command) (*load.Report, error) {
	measure := f.onNewLab
	if f.dir != "" {
		measure = f.onRunningLab
	}
	report, err := measure(cmd.Context())
	if report == nil {
		return nil, err
	}
	if report.Wrong > 0 {
		err = errors.Join(err, fmt.Errorf("%d checks failed", report.Wrong))
	}
	if f.json {
		return report, errors.Join(err, terminal.JSON(cmd.OutOrStdout(), report))
	}
	_, printErr := fmt.Fprint(cmd.OutOrStdout(), report)
	return report, errors.Join(err, printErr)
}

func (f *loadFlags) onRunningLab(ctx context.Context) (*load.Report, error) {
	lab, err := cluster.Load(f.dir)
	if err != nil {
		return nil, err
	}
	f.AllowDown = true
	return load.Run(ctx, lab.Nodes, f.Options)
}

func (f *loadFlags) onNewLab(ctx context.Context) (*load.Report, error) {
	if f.profileDir != "" {
		if err := os.MkdirAll(f.profileDir, 0o755); err != nil {
			return nil, err
		}
	}
	lab := load.Lab{Launch: cluster.Launch{Binary: f.program}, ProfileDir: f.profileDir}
	return lab.Measure(ctx, f.plan, f.Options)
}
