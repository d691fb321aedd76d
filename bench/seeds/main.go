// Command seeds runs the mesh's simulated tests on many seeds. It lists the runs that fail, and the checks whose worst seed
// is near its limit, since those are the next to fail. Ctrl-C ends it early, with the results so far. Run it at the top of the checkout:
//
//	go run ./bench/seeds -run 'Overload|Heal' -first 101 -count 100
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"
)

var (
	pattern = flag.String("run", ".", "the tests to run, as for go test")
	skip    = flag.String("skip", "^$", "the tests to leave out")
	first   = flag.Int("first", 101, "the first seed")
	count   = flag.Int("count", 30, "how many seeds")
	workers = flag.Int("workers", runtime.NumCPU(), "how many tests run at once")
	near    = flag.Float64("near", 0.9, "list the checks that use over this share of their limit")
)

var (
	// marginLine is what the simulation's -margins prints: the check, and the share of its limit that was used.
	marginLine = regexp.MustCompile(`(?m)^margin: (.*): (\S+)$`)
	complaint  = regexp.MustCompile(`(?m)^\s+\w+_test\.go:\d+: (not .* within |.*, over ).*|^panic: .*`)
)

// use is how much of a check's limit one seed has used.
type use struct {
	seed  int
	share float64
}

// sweep is the results so far.
type sweep struct {
	mu           sync.Mutex
	runs, failed int
	uses         map[string][]use
}

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	dir, err := os.MkdirTemp("", "seeds")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	program := filepath.Join(dir, "simulation.test")
	if output, err := exec.Command("go", "test", "-c", "-o", program, "./internal/mesh/simulation").CombinedOutput(); err != nil {
		return fmt.Errorf("building the simulation: %w\n%s", err, output)
	}
	tests, err := list(program)
	if err != nil {
		return err
	}
	s := &sweep{uses: map[string][]use{}}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var group errgroup.Group
	group.SetLimit(*workers)
	for seed := *first; seed < *first+*count && ctx.Err() == nil; seed++ {
		for _, test := range tests {
			group.Go(func() error {
				s.try(ctx, program, test, seed)
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	s.printMargins()
	if s.failed > 0 {
		return fmt.Errorf("%d of %d runs failed", s.failed, s.runs)
	}
	fmt.Printf("all %d runs passed\n", s.runs)
	return nil
}

// list returns the tests that the flags pick.
func list(program string) ([]string, error) {
	skipped, err := regexp.Compile(*skip)
	if err != nil {
		return nil, err
	}
	names, err := exec.Command(program, "-test.list", *pattern).Output()
	if err != nil {
		return nil, fmt.Errorf("listing the tests: %w", err)
	}
	tests := slices.DeleteFunc(strings.Fields(string(names)), func(name string) bool {
		return !strings.HasPrefix(name, "Test") || skipped.MatchString(name)
	})
	if len(tests) == 0 {
		return nil, fmt.Errorf("no test matches %q", *pattern)
	}
	return tests, nil
}

// try runs one test on one seed, and says at once if it fails.
func (s *sweep) try(ctx context.Context, program, test string, seed int) {
	command := exec.CommandContext(ctx, program, "-test.run", "^"+test+"$", "-test.timeout", "30m", "-seed", strconv.Itoa(seed), "-margins")
	command.Dir, command.Env = "internal/mesh/simulation", append(os.Environ(), "GOMAXPROCS=1")
	output, err := command.CombinedOutput()
	if ctx.Err() != nil {
		return
	}
	most := map[string]float64{}
	for _, line := range marginLine.FindAllStringSubmatch(string(output), -1) {
		if share, err := strconv.ParseFloat(line[2], 64); err == nil {
			most[line[1]] = max(most[line[1]], share)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for check, share := range most {
		s.uses[check] = append(s.uses[check], use{seed, share})
	}
	s.runs++
	if err != nil {
		s.failed++
		fmt.Printf("FAIL -run %s -seed %d: %.200s\n", test, seed, strings.TrimSpace(string(complaint.Find(output))))
	}
}

// printMargins leaves out the checks that come to the same on every seed.
func (s *sweep) printMargins() {
	fmt.Println("median  worst  its seed  check")
	for _, check := range slices.Sorted(maps.Keys(s.uses)) {
		uses := slices.SortedFunc(slices.Values(s.uses[check]), func(a, b use) int { return cmp.Compare(a.share, b.share) })
		if worst := uses[len(uses)-1]; worst.share > *near && worst.share > uses[0].share {
			fmt.Printf("%5.0f%% %5.0f%% %9d  %s\n", 100*uses[len(uses)/2].share, 100*worst.share, worst.seed, check)
		}
	}
}
