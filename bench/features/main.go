// Command features times each feature through each interface: plain HTTP, the Go
// client, the Python client, the commands and MCP.
//
// It uses the node that ECHOMEM_API and ECHOMEM_TOKEN name, whatever that holds,
// publishes a few thousand claims there, and resolves some of its findings. Every
// call gets a claim of its own, drawn from the whole span of the store, and every
// answer is checked. Run it from the repository's root:
//
//	go build -o /tmp/echomem ./cmd/echomem && go run ./bench/features --echomem /tmp/echomem
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/terminal"
)

// A door is one interface to the node.
type door struct {
	name string
	// call uses a feature and returns the answer as text, or errNotOffered.
	call  func(ctx context.Context, feature string, in input) (string, error)
	close func() error
}

var errNotOffered = errors.New("not offered by this interface")

func main() {
	binary := flag.String("echomem", "echomem", "the echomem program")
	python := flag.String("python", "python3", "the Python interpreter")
	runs := flag.Int("runs", 21, "calls of each feature through each interface")
	seed := flag.Uint64("seed", 1, "chooses the claims to read")
	only := flag.String("only", "", "time only the features whose names hold this text")
	flag.Parse()
	if err := run(context.Background(), *binary, *python, *only, *runs, *seed); err != nil {
		fmt.Fprintln(os.Stderr, "features:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, binary, python, only string, runs int, seed uint64) (err error) {
	node, err := client.FromEnv()
	if err != nil {
		return err
	}
	store, err := newSampler(ctx, node, seed)
	if err != nil {
		return err
	}
	doors := []door{httpDoor(node), goDoor(node), commandDoor(binary)}
	for _, open := range []func() (door, error){
		func() (door, error) { return pythonDoor(python) },
		func() (door, error) { return mcpDoor(ctx, binary) },
	} {
		opened, openErr := open()
		if openErr != nil {
			return openErr
		}
		defer func() { err = errors.Join(err, opened.close()) }()
		doors = append(doors, opened)
	}

	fmt.Printf("%d claims; the hottest finding has count %d. Median / slowest of %d calls, in ms.\n\n", store.claims, store.hot.Count, runs)
	var table terminal.Table
	defer table.Print(os.Stdout)
	heading := []any{"feature"}
	for _, d := range doors {
		heading = append(heading, d.name)
	}
	table.Row(heading...)
	for _, f := range features {
		if !strings.Contains(f.name, only) {
			continue
		}
		cells, err := timeFeature(ctx, f, doors, store, runs)
		if err != nil {
			return err
		}
		table.Row(append([]any{f.name}, cells...)...)
	}
	return nil
}

// timeFeature takes the doors in turn, so that a busy moment slows them all alike.
func timeFeature(ctx context.Context, f feature, doors []door, store *sampler, runs int) ([]any, error) {
	times := make([][]time.Duration, len(doors))
	for range runs {
		for i, d := range doors {
			in, err := store.draw(ctx, f)
			if err != nil {
				return nil, err
			}
			start := time.Now()
			answer, err := d.call(ctx, f.call, in)
			elapsed := time.Since(start)
			switch {
			case errors.Is(err, errNotOffered):
				continue
			case err != nil:
				return nil, fmt.Errorf("%s through %s: %w", f.name, d.name, err)
			case !strings.Contains(answer, in.want):
				return nil, fmt.Errorf("%s through %s: %q is not in the answer %.500s", f.name, d.name, in.want, answer)
			}
			times[i] = append(times[i], elapsed)
		}
	}
	cells := make([]any, len(doors))
	for i, taken := range times {
		cells[i] = "-"
		slices.Sort(taken)
		if len(taken) > 0 {
			cells[i] = fmt.Sprintf("%.2f / %.1f", 1e3*taken[len(taken)/2].Seconds(), 1e3*taken[len(taken)-1].Seconds())
		}
	}
	return cells, nil
}
