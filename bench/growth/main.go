// Command growth measures what a claim costs each node as the lab grows, and
// draws it. Measuring prints CSV; drawing reads it.
//
//	go build -o bin/ ./cmd/echomem && go run ./bench/growth > journal/measurements/growth.csv
//	go run ./bench/growth --draw < journal/measurements/growth.csv > journal/measurements/growth.svg
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/tools/load"
)

func main() {
	log.SetFlags(0)
	opts := load.Defaults()
	flag.Float64Var(&opts.Rate, "rate", 500, "claims a second, at every size")
	flag.DurationVar(&opts.Duration, "duration", opts.Duration, "timed traffic at each size")
	flag.DurationVar(&opts.Warmup, "warmup", 30*time.Second, "untimed traffic first, rising to the full rate")
	flag.StringVar(&opts.Text, "text", opts.Text, load.TextUsage)
	flag.Uint64Var(&opts.Seed, "seed", opts.Seed, "seed of the traffic")
	sizes := flag.String("nodes", "10,100,400,1000", "the sizes")
	binary := flag.String("echomem", "bin/echomem", "the echomem program")
	drawing := flag.Bool("draw", false, "turn CSV on standard input into SVG")
	flag.Parse()

	var err error
	if *drawing {
		err = draw(os.Stdout, os.Stdin)
	} else {
		err = measureAll(*binary, *sizes, opts)
	}
	if err != nil {
		log.Fatal("growth: ", err)
	}
}

func measureAll(binary, sizes string, opts load.Options) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	fmt.Println("nodes,rate,cpu_mean,cpu_worst,received_mean,received_worst,p99_mean,p99_worst,mib_mean,mib_worst,link_changes")
	for field := range strings.SplitSeq(sizes, ",") {
		nodes, err := strconv.Atoi(field)
		if err != nil {
			return err
		}
		r, err := measure(ctx, binary, nodes, opts)
		if err != nil {
			return fmt.Errorf("%d nodes: %w", nodes, err)
		}
		fmt.Printf("%d,%g,%.1f,%.1f,%.3f,%.3f,%.0f,%.0f,%.0f,%.0f,%d\n", nodes, opts.Rate, r.CPU.Mean, r.CPU.Worst,
			r.Received.Mean, r.Received.Worst, r.Counted.NodeP99.Mean, r.Counted.NodeP99.Worst, r.Memory.Mean, r.Memory.Worst, r.LinkChanges)
	}
	return nil
}

func measure(ctx context.Context, binary string, nodes int, opts load.Options) (*load.Report, error) {
	lab := load.Lab{Launch: cluster.Launch{Binary: binary}}
	report, err := lab.Measure(ctx, cluster.Plan{Nodes: nodes}, opts)
	if err == nil && report.Wrong > 0 {
		err = errors.New(report.String())
	}
	return report, err
}
